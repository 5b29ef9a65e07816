//! A retired key, or a revoked token, obtains nothing that the cluster has not already granted.

use std::time::Duration;

use xorcast_control::{Command, Response, VenueState};
use xorcast_proto::{Acceptance, ContentId, CoordinatorMessage, PhoneMessage, RequestId, RequestSerial};

use crate::cluster::{Cluster, create_resume, create_retired_key};
use crate::venue::create_publication;

/// Presents `payload` with the retired key's signature, and returns the renewal.
fn renew_acceptance(cluster: &mut Cluster, payload: &Acceptance) -> Option<Acceptance> {
    cluster.phones[0].inbox.clear();
    cluster.send_to_planner(0, create_resume(create_retired_key().sign(payload.clone())));
    cluster.advance_ms(100);
    let mut renewal = None;
    cluster.has_received(|message| {
        if let CoordinatorMessage::Rescheduled(renewed) = message {
            renewal = Some(renewed.payload.clone());
        }
        false
    });
    let is_rejected = cluster.has_received(|message| matches!(message, CoordinatorMessage::RenewalRejected(_)));
    assert_eq!(is_rejected, renewal.is_none(), "the phone must get a renewal or a rejection");
    renewal
}

#[test]
fn retired_key_renews_only_an_unfinished_request_for_its_own_file() {
    let mut cluster = Cluster::start();
    let publication = create_publication("removed", 101, None);
    let Response::Published(versions) = cluster.state.apply(&Command::Publish(vec![publication])) else { panic!() };
    cluster.state.apply(&Command::TakeDown { clip_ids: vec!["removed".into()] });
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(100);
    let accepted = cluster.list_decisions(0).pop().unwrap().unwrap().payload;

    let (content, encoding_hash) = (versions[0].content, versions[0].manifest.payload.clip_hash);
    for forged in [
        Acceptance { request: RequestId { serial: RequestSerial(2), ..accepted.request }, ..accepted },
        Acceptance { content, encoding_hash, ..accepted },
        Acceptance { content: ContentId(u32::MAX), encoding_hash, ..accepted },
    ] {
        assert_eq!(renew_acceptance(&mut cluster, &forged), None);
    }
    let far_deadline = accepted.deadline + Duration::from_hours(1000);
    let renewed = renew_acceptance(&mut cluster, &Acceptance { deadline: far_deadline, ..accepted }).unwrap();
    assert!(renewed.deadline < cluster.now + Duration::from_hours(1));

    cluster.send_to_planner(0, PhoneMessage::Close { serial: accepted.request.serial });
    cluster.advance_ms(2000);
    assert_eq!(renew_acceptance(&mut cluster, &accepted), None);
}

#[test]
fn revocation_reaches_the_phone_tokens_of_an_expired_issuer() {
    use xorcast_api::{StaffToken, TokenScope, get_phone_group_id};

    let mut state = VenueState::default();
    for (token_id, issuer_token_id, issued_at_unix_s) in [(2, 1, 0), (4, 3, 1000)] {
        let (scope, expires_at_unix_s) = (TokenScope::PhoneIssuer, issued_at_unix_s + 1);
        let token = StaffToken { token_id, scope, issuer_token_id, issued_at_unix_s, expires_at_unix_s };
        state.apply(&Command::RecordToken { token, signer: [0; 32] });
    }
    state.apply(&Command::RevokeToken { token_id: 1, kept_token_ids: Vec::new(), keeps_phone_tokens: false });
    assert_eq!([2, 4].map(|id| state.get_revoked_token_ids().contains(&get_phone_group_id(id))), [true, false]);
}
