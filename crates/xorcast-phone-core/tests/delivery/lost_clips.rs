//! Accepted requests whose version the origins lack.

use std::time::Duration;

use xorcast_phone_core::{DownloadError, RequestEvent};
use xorcast_proto::*;

use crate::fixture::*;

/// Rejects each fetch with the reason of its origin, until the request ends or `duration_s` has passed.
fn reject_fetches(fixture: &mut Fixture, reasons: [FetchRejection; 2], duration_s: u64) {
    let end = fixture.now + Duration::from_secs(duration_s);
    while fixture.phone.count_open_requests() > 0 && fixture.now < end {
        for fetch in std::mem::take(&mut fixture.log.fetches) {
            fixture
                .send_response(fetch.origin, OriginResponse::Rejected { id: fetch.id, reason: reasons[fetch.origin] });
        }
        fixture.advance_time(Duration::from_millis(50));
    }
}

#[test]
fn request_fails_once_every_origin_has_lacked_its_version_for_30_s() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 20));
    fixture.start_download(1, &clip);
    reject_fetches(&mut fixture, [FetchRejection::UnknownClip; 2], 60);
    let event = fixture.get_last_event(1);
    assert!(matches!(event, Some(RequestEvent::Failed(DownloadError::ClipLost))), "{event:?}");
    assert!(fixture.has_sent_close(0, 1));
}

#[test]
fn request_outlasts_an_origin_that_may_have_its_version() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 20));
    fixture.start_download(1, &clip);
    reject_fetches(&mut fixture, [FetchRejection::UnknownClip, FetchRejection::Unavailable], 120);
    fixture.deliver_pieces(PhoneId(9), &clip, 0..20);
    fixture.verify_completion(1, &clip);
}

#[test]
fn request_continues_while_peers_send_pieces() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
    fixture.start_download(1, &clip);
    for piece in 0..8 {
        reject_fetches(&mut fixture, [FetchRejection::UnknownClip; 2], 25);
        fixture.deliver_pieces(PhoneId(9), &clip, [piece]);
    }
    fixture.verify_completion(1, &clip);
}

#[test]
fn request_fails_when_its_planner_rejects_the_renewal_of_its_current_acceptance() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 20));
    fixture.start_download(1, &clip);
    let payload = clip.build_accepted(1).acceptance.payload;
    let [earlier, current] = [(); 2].map(|()| Box::new(xorcast_coding::SigningKey::generate().sign(payload.clone())));
    fixture.send_message(0, CoordinatorMessage::Rescheduled(current.clone()));
    fixture.send_message(0, CoordinatorMessage::RenewalRejected(earlier));
    fixture.send_message(1, CoordinatorMessage::RenewalRejected(current.clone()));
    assert_eq!(fixture.phone.count_open_requests(), 1);
    fixture.send_message(0, CoordinatorMessage::RenewalRejected(current));
    let event = fixture.get_last_event(1);
    assert!(matches!(event, Some(RequestEvent::Failed(DownloadError::AcceptanceLost))), "{event:?}");
    assert!(fixture.has_sent_close(0, 1));
}
