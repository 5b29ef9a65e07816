//! An invalid option is named before a command creates a file or waits for a server.

use std::path::Path;
use std::process::{Command, Output};

use crate::XORCAST;

fn run_line(directory: &Path, line: &str) -> Output {
    Command::new(XORCAST).args(line.split(' ')).current_dir(directory).output().unwrap()
}

#[test]
fn new_venue_of_any_size_tolerates_the_outage_of_a_cell() {
    for (cell_count, expected_count) in [(1, 1), (19, 1), (40, 2)] {
        let directory = tempfile::tempdir().unwrap();
        assert!(run_line(directory.path(), &format!("init --cells {cell_count}")).status.success());
        let config = std::fs::read_to_string(directory.path().join("cluster.toml")).unwrap();
        assert!(config.contains(&format!("tolerated_cell_outages = {expected_count}\n")), "{config}");
    }
}

#[test]
fn invalid_options_are_named_before_any_work() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    for line in ["init", "workload generate --preset demo --cell-size 5 --clips 2 --output workload"] {
        assert!(run_line(directory, line).status.success(), "{line}");
    }
    let clips = std::fs::read_to_string(directory.join("workload/clips.csv")).unwrap();
    let many_rows: String = (0..10_000).map(|index| format!("extra-{index},1000,1,\n")).collect();
    for (name, rows) in [("formula", "=1+1,1000,1,\n"), ("call", "@SUM(1),1000,1,\n"), ("many", &many_rows)] {
        std::fs::create_dir(directory.join(name)).unwrap();
        std::fs::copy(directory.join("workload/scenario.toml"), directory.join(name).join("scenario.toml")).unwrap();
        std::fs::write(directory.join(name).join("clips.csv"), clips.clone() + rows).unwrap();
    }
    let phone = "phone --token-file secrets/editor.token --data-directory output --no-radio";
    for (line, expected) in [
        ("init output --typical-clip-bytes 0", "'--typical-clip-bytes <TYPICAL_CLIP_BYTES>': 0 is not in 1..="),
        ("radio --threads 5000", "5000 is not in 1..=1024"),
        (&format!("{phone} --fill-origin 2"), "fill_origin is 2; expected a number below the origin count of 2"),
        (&format!("{phone} --allow-web-origin example"), "expected SCHEME://HOST"),
        ("simulate workload --output output --trace-phone 987654321", "--trace-phone is 987654321"),
        ("simulate formula --output output", "line 4: clip_id is \"=1+1\", which a spreadsheet evaluates"),
        ("simulate call --output output", "which a spreadsheet evaluates"),
        ("run many --output output", "line 10002: the limit is 10000 clips"),
        ("run workload --output output --node-log a=b=c", "invalid value 'a=b=c' for '--node-log"),
        ("plan workload --output output --partial-fill-share 2", "--partial-fill-share is 2"),
        ("plan workload --output output --scale 0", "scale is 0; expected a value from 1 to 5000"),
        ("workload stress --count 0", "0 is not in 1.."),
        ("backup cluster.toml", "the file exists"),
        ("backup output/backup", "its directory does not exist"),
    ] {
        let output = run_line(directory, line);
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && message.contains(expected), "{line}: {message}");
        assert!(!directory.join("output").exists(), "{line}");
    }
}
