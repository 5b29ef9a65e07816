//! The exit status and the summary of `xorcast workload stress`.

use std::process::Command;

use crate::XORCAST;

#[test]
fn exit_status_tells_late_requests_outside_the_envelope_from_a_pass() {
    for (options, expected_status, expected_line) in [
        ("--preset demo", 0, "All 2 schedules passed"),
        ("--preset demo --fault total-outage@10+40", 3, "0 passed, 2 OUTSIDE, 0 FAILED"),
    ] {
        let line = format!("workload stress --count 2 --cell-size 60 --burst-s 20 {options}");
        let output = Command::new(XORCAST).args(line.split(' ')).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert_eq!((output.status.code(), text.lines().last()), (Some(expected_status), Some(expected_line)), "{text}");
    }
}
