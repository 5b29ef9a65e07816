//! Runs Bash scripts that have the `xorcast` executable on their `PATH`.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use xorcast_cluster::Topology;
use xorcast_config::{CONFIG_FILE, ClusterConfig};
use xorcast_net::ConfigFile;

/// Kills the shell's process group when the test closes the shell's standard input, or after a timeout in seconds.
/// It is no child of the shell, whose `wait` can otherwise block on it after a process substitution.
const WATCHDOG: &str = "( { read -rt ${TIMEOUT_S:-150} || kill -KILL 0; } <&0 & ); exec < /dev/null";

/// Returns the standard output and the standard error of `script`, which must succeed.
pub fn run_script(directory: &Path, script: &str) -> String {
    let executable_directory = Path::new(crate::XORCAST).parent().unwrap();
    let output_path = directory.join("output");
    let output_file = File::create(&output_path).unwrap();
    let mut shell = Command::new("bash")
        .args(["-evc", &format!("{WATCHDOG}\n{script}")])
        .current_dir(directory)
        .env_clear()
        .env("PATH", format!("{}:{}", executable_directory.display(), std::env::var("PATH").unwrap()))
        .envs(std::env::var("XORCAST_SCRIPT_TIMEOUT_S").map(|timeout_s| ("TIMEOUT_S", timeout_s)))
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

/// Replaces the ports in the directory's configuration with free ones, and returns the result.
pub fn assign_free_ports(directory: &Path) -> ClusterConfig {
    let config_path = directory.join(CONFIG_FILE);
    let config = ClusterConfig::load(&config_path).unwrap();
    let Topology { coordinators, origins, radios } =
        Topology::allocate_loopback(config.coordinators.len(), config.origins.len(), config.venue.cell_count).unwrap();
    let config = ClusterConfig { coordinators, origins, radios, ..config };
    config.save(&config_path).unwrap();
    config
}
