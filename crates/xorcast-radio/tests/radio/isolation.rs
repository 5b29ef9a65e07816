//! Gives a test the privileges to create network namespaces, as any user. Requires `unshare` from util-linux.

use std::process::Command;

const ISOLATION_VARIABLE: &str = "XORCAST_TEST_IS_ISOLATED";

/// Runs the current test again as the root of new namespaces, and returns `true` once it has passed there. In that
/// process, it returns `false`. A system that forbids the namespaces fails the test.
pub fn run_in_namespaces() -> bool {
    if std::env::var_os(ISOLATION_VARIABLE).is_some() {
        return false;
    }
    let mut command = Command::new("unshare");
    command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
    // `ip netns` keeps its names in /run.
    command.args([
        "--net",
        "--mount",
        "sh",
        "-ec",
        r#"mount -t tmpfs tmpfs /run; ip link set lo up; exec "$0" --exact --nocapture "$1""#,
    ]);
    command.arg(std::env::current_exe().unwrap()).arg(std::thread::current().name().expect("a test names its thread"));
    let output = command.env(ISOLATION_VARIABLE, "1").output().expect("util-linux is installed");
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && text.contains("1 passed"), "the test failed in its namespaces:\n{text}");
    print!("{text}");
    true
}
