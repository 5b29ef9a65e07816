//! journal/bugs/takedown-not-purged-under-load.md

use std::time::Duration;

use xorcast_cluster::{ClusterSetup, Topology};
use xorcast_net::{Acceptor, AddressExt, Scope};
use xorcast_phone::{CellId, Phone, PhoneOptions};
use xorcast_proto::{
    Assignment, AssignmentEntry, ContentId, CoordinatorMessage, Layout, PhoneId, PhoneMessage, RetirementNotice, Role,
    SubsetFamily, VenueParameters,
};

#[tokio::test]
async fn retirement_notice_does_not_wait_for_a_stalled_download() {
    let (directory, venue) = (tempfile::tempdir().unwrap(), VenueParameters::reference(50));
    let topology = Topology::allocate_loopback(3, 1, venue.cell_count).unwrap();
    let setup = ClusterSetup::generate(venue, topology).unwrap();
    let listener = setup.config.coordinators[0].phone_address.listen().unwrap();
    let origin_listener = setup.config.origins[0].http_address.listen().unwrap();
    let token = setup.issue_token(Scope::Phone(PhoneId(1)));
    let mut options = PhoneOptions::new(setup.config.clone(), token, directory.path().to_owned(), CellId(0), 1 << 24);
    options.min_free_bytes = 0;
    let phone = Phone::start(options).await.unwrap();
    phone.set_fill_allowed(true);
    let acceptor = Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
    let (_, mut reader, mut writer) = acceptor.accept(listener.accept().await.unwrap().0, 1 << 20, Ok).await.unwrap();
    let enrolment_serial = loop {
        if let PhoneMessage::Enrol { options, .. } = reader.receive().await.unwrap() {
            break options.serial;
        }
    };
    let family = SubsetFamily::Balanced { role_count: 10 };
    let layout = Layout { content: ContentId(0), source_piece_count: 80, placed_piece_count: 100, family };
    let assignment = Assignment {
        role: Role(0),
        revision: 1,
        report_sequence: 0,
        entries: vec![AssignmentEntry { layout, encoding_hash: [0; 32], piece_count: 10, min_piece_count: 0 }],
        kept_lengths: Vec::new(),
        retired_contents: Vec::new(),
        fill_grant: None,
        first_live_content: None,
        enrolment_serial,
    };
    writer.send(&CoordinatorMessage::Assignment(Box::new(assignment))).await.unwrap();
    let mut statuses = phone.watch_status();
    let retire_content = async {
        let _stalled_connection = origin_listener.accept().await.unwrap();
        drop(statuses.wait_for(|status| status.fill.target_bytes > 0).await.unwrap());
        let retired_contents = Vec::from_iter(std::iter::once(ContentId(0)..ContentId(1)));
        let notice = RetirementNotice { retired_contents, revision: 1, max_delay: Duration::ZERO };
        writer.send(&CoordinatorMessage::ContentsRetired(Box::new(notice))).await.unwrap();
        drop(statuses.wait_for(|status| status.fill.target_bytes == 0).await.unwrap());
    };
    // The download's handshake times out after 10 s.
    tokio::time::timeout(Duration::from_secs(8), retire_content).await.expect("the retired version is still planned");
}
