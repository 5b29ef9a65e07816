//! Runs the commands of docs/match-week.md in one shell, and compares their output with the page.

use crate::shell::{assign_free_ports, run_script};

fn list_code_blocks<'a>(page: &'a str, language: &str) -> impl Iterator<Item = &'a str> {
    page.split("```").skip(1).step_by(2).filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

/// Ignores the width of spaces. In `expected`, `…` matches any text.
fn matches_line(expected: &str, actual: &str) -> bool {
    let [expected, actual] =
        [expected, actual].map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ") + "\n");
    let mut parts = expected.split('…');
    let remainder = actual.strip_prefix(parts.next().unwrap());
    remainder.and_then(|remainder| parts.try_fold(remainder, |text, part| Some(text.split_once(part)?.1))).is_some()
}

pub async fn check_tutorial(page: &str) {
    let _permit = crate::acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let mut scripts = list_code_blocks(page, "sh");
    run_script(directory.path(), scripts.next().unwrap());
    // The only departure from the page: free ports replace the default ones.
    assign_free_ports(directory.path());

    let output = run_script(directory.path(), &scripts.collect::<String>());
    let mut actual_lines = output.lines();
    for expected in list_code_blocks(page, "text").flat_map(str::lines) {
        assert!(actual_lines.any(|actual| matches_line(expected, actual)), "{output}\nhas no line {expected:?}");
    }
}

#[tokio::test]
async fn tutorial_commands_succeed_with_the_documented_output() {
    check_tutorial(include_str!("../../../../docs/match-week.md")).await;
}
