//! While a device sleeps, `CLOCK_MONOTONIC` stops. The test runs itself with a preloaded library that stops it.
#![cfg(target_os = "linux")]

use std::process::Command;
use std::time::{Duration, Instant};

use xorcast_net::{get_timestamp, to_instant};

const CHILD_VARIABLE: &str = "XORCAST_TEST_HAS_FROZEN_CLOCK";
const LIBRARY_SOURCE: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (clock != CLOCK_MONOTONIC) return syscall(SYS_clock_gettime, clock, time);
    *time = (struct timespec){.tv_sec = 1000};
    return 0;
}";

#[test]
fn timestamps_and_timeouts_count_device_sleep() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let (instant, timestamp, sleep_duration) = (Instant::now(), get_timestamp(), Duration::from_millis(200));
        std::thread::sleep(sleep_duration);
        assert_eq!(instant.elapsed(), Duration::ZERO);
        assert!(get_timestamp() - timestamp >= sleep_duration);
        return assert_eq!(to_instant(timestamp + sleep_duration).into_std(), instant);
    }
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("clock.c"), LIBRARY_SOURCE).unwrap();
    let arguments = ["-shared", "-fPIC", "-o", "clock.so", "clock.c"];
    assert!(Command::new("cc").args(arguments).current_dir(&directory).status().unwrap().success());
    let mut child = Command::new(std::env::current_exe().unwrap());
    let output = child.env(CHILD_VARIABLE, "1").env("LD_PRELOAD", directory.path().join("clock.so")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}
