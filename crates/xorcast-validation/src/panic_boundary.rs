//! Lets a panic end the process, unless it is that of another project's decoder on an editor's file.

use std::cell::Cell;
use std::panic::{self, UnwindSafe};

thread_local! {
    static IS_PANIC_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Makes every panic abort the process, except one in a poster's decoder. No server must continue without a task.
pub fn install_abort_hook() {
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        print_panic(info);
        if !IS_PANIC_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// Returns `None` if `function` panics.
pub(crate) fn contain_panic<T>(function: impl FnOnce() -> T + UnwindSafe) -> Option<T> {
    const { assert!(cfg!(panic = "unwind"), "`panic = \"abort\"` would let a damaged poster end a replica") };
    let was_contained = IS_PANIC_CONTAINED.replace(true);
    let result = panic::catch_unwind(function);
    IS_PANIC_CONTAINED.set(was_contained);
    result.ok()
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const CHILD_VARIABLE: &str = "XORCAST_TEST_PANICS";
    const SIGABRT: i32 = 6;

    /// The test runs itself again in a child process, because the hook is global.
    #[test]
    fn only_a_panic_outside_the_boundary_aborts() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            install_abort_hook();
            assert_eq!(contain_panic(|| panic!("inside the boundary")), None::<()>);
            panic!("outside the boundary");
        }
        let mut command = Command::new("sh");
        command.args(["-c", r#"ulimit -c 0; exec "$0" --nocapture only_a_panic_outside"#]);
        let output = command.arg(std::env::current_exe().unwrap()).env(CHILD_VARIABLE, "1").output().unwrap();
        assert_eq!(output.status.signal(), Some(SIGABRT));
        assert!(String::from_utf8_lossy(&output.stderr).contains("outside the boundary"), "{output:?}");
    }
}
