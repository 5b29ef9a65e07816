//! Runs the commands of docs/match-week.md in one shell, and compares their output with the page.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use xorcast_net::{CONFIG_FILE, ClusterConfig, Topology};

const TUTORIAL: &str = include_str!("../../../../docs/match-week.md");
/// Kills the shell's process group when the test closes the shell's standard input, or after a timeout in seconds.
const WATCHDOG: &str = "{ read -rt 150 || kill -KILL 0; } <&0 & disown; exec < /dev/null";

fn list_code_blocks(language: &str) -> impl Iterator<Item = &'static str> {
    TUTORIAL.split("```").skip(1).step_by(2).filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

/// Returns the standard output and the standard error of `script`, which must succeed.
fn run_script(directory: &Path, script: &str) -> String {
    let executable_directory = Path::new(crate::XORCAST).parent().unwrap();
    let output_path = directory.join("output");
    let output_file = File::create(&output_path).unwrap();
    let mut shell = Command::new("bash")
        .args(["-evc", &format!("{WATCHDOG}\n{script}")])
        .current_dir(directory)
        .env_clear()
        .env("PATH", format!("{}:{}", executable_directory.display(), std::env::var("PATH").unwrap()))
        .process_group(0)
        .stdin(Stdio::piped())
        .stdout(output_file.try_clone().unwrap())
        .stderr(output_file)
        .spawn()
        .unwrap();
    let _watchdog_input = shell.stdin.take();
    let status = shell.wait().unwrap();
    let output = fs::read_to_string(output_path).unwrap();
    assert!(status.success(), "{output}\nthe last command failed or timed out: {status}");
    output
}

/// Ignores the width of spaces. In `expected`, `…` matches any text.
fn matches_line(expected: &str, actual: &str) -> bool {
    let [expected, actual] =
        [expected, actual].map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ") + "\n");
    let mut parts = expected.split('…');
    let remainder = actual.strip_prefix(parts.next().unwrap());
    remainder.and_then(|remainder| parts.try_fold(remainder, |text, part| Some(text.split_once(part)?.1))).is_some()
}

#[tokio::test]
async fn tutorial_commands_succeed_with_the_documented_output() {
    let _permit = crate::acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let mut scripts = list_code_blocks("sh");
    run_script(directory.path(), scripts.next().unwrap());

    // The only departure from the page: free ports replace the default ones.
    let config_path = directory.path().join(CONFIG_FILE);
    let config = ClusterConfig::load(&config_path).unwrap();
    let Topology { coordinators, origins, radios } =
        Topology::allocate_loopback(config.coordinators.len(), config.origins.len(), config.venue.cell_count).unwrap();
    ClusterConfig { coordinators, origins, radios, ..config }.save(&config_path).unwrap();

    let output = run_script(directory.path(), &scripts.collect::<String>());
    let mut actual_lines = output.lines();
    for expected in list_code_blocks("text").flat_map(str::lines) {
        assert!(actual_lines.any(|actual| matches_line(expected, actual)), "{output}\nhas no line {expected:?}");
    }
}
