//! A failed write of the settings. The file size limit applies to the whole process, so this file has only one test.

use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use xorcast_cluster::{ClusterSetup, Topology};
use xorcast_net::Scope;
use xorcast_phone::{CellId, Phone, PhoneOptions};
use xorcast_proto::{PhoneId, VenueParameters};

/// journal/bugs/failed-opt-out-write-not-retried.md
#[tokio::test]
async fn opt_out_whose_write_has_failed_is_written_again() {
    let venue = VenueParameters::reference(50);
    let topology = Topology::allocate_loopback(3, 1, venue.cell_count).unwrap();
    let (setup, directory) = (ClusterSetup::generate(venue, topology).unwrap(), tempfile::tempdir().unwrap());
    let token = setup.issue_token(Scope::Phone(PhoneId(1)));
    let options = PhoneOptions::new(setup.config, token, directory.path().to_owned(), CellId(0), 1 << 20);
    let phone = Phone::start(options).await.unwrap();
    let read_record = || std::fs::read(directory.path().join("settings")).unwrap();
    phone.set_consent(false).await.unwrap();
    let expected = read_record();
    phone.set_consent(true).await.unwrap();

    // With a handler for SIGXFSZ, a write beyond the limit fails with EFBIG.
    let _handler = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    let limit = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(0), ..limit }).unwrap();
    let (result, record) = (phone.set_consent(false).await, read_record());
    setrlimit(Resource::Fsize, limit).unwrap();
    assert!(result.is_err() && record != expected, "the write has not failed");

    let wait_until_stored = async {
        while read_record() != expected {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait_until_stored).await.expect("the file still has the consent");
}
