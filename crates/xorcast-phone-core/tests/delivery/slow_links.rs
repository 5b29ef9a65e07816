//! Origin fetches over links whose responses take longer than the timeouts.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::timing::*;
use xorcast_proto::*;

use crate::fixture::*;

const STEP: Duration = Duration::from_millis(10);

/// Runs the final fetch of a clip until the request ends. Origin 0 answers each fetch with data, also a cancelled one,
/// and origin 1 with `Unavailable`. Returns the elapsed time and the copies of the clip that origin 0 has sent.
fn run_final_fetch(round_trip: Duration, chunk_interval: Duration) -> (Duration, usize) {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 20));
    fixture.start_download(1, &clip);
    fixture.advance_time(DEADLINE - FINAL_FETCH_MARGIN);
    let (started_at, mut sent_piece_count) = (fixture.now, 0);
    let mut links = [VecDeque::new(), VecDeque::new()];
    while fixture.phone.count_open_requests() > 0 && fixture.now - started_at < 3 * DEADLINE {
        for fetch in std::mem::take(&mut fixture.log.fetches) {
            let (link, arrival) = (&mut links[fetch.origin], fixture.now + round_trip);
            if fetch.origin == 1 {
                link.push_back((
                    arrival,
                    OriginResponse::Rejected { id: fetch.id, reason: FetchRejection::Unavailable },
                ));
                continue;
            }
            sent_piece_count += fetch.query.pieces().len();
            for chunk in clip.build_chunks(&fetch) {
                link.push_back((link.back().map_or(arrival, |&(last, _)| arrival.max(last)) + chunk_interval, chunk));
            }
        }
        fixture.advance_time(STEP);
        for (origin, link) in links.iter_mut().enumerate() {
            while let Some((_, response)) = link.pop_front_if(|(arrival, _)| *arrival <= fixture.now) {
                fixture.send_response(origin, response);
            }
        }
    }
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 20.0, 0.0, 0.0]);
    (fixture.now - started_at, sent_piece_count.div_ceil(20))
}

#[test]
fn timeout_discards_no_response_of_a_slow_or_distant_origin() {
    for (round_trip_ms, chunk_interval_ms) in [(600, 0), (1500, 0), (20, 540), (20, 1500), (600, 1000)] {
        let [round_trip, chunk_interval] = [round_trip_ms, chunk_interval_ms].map(Duration::from_millis);
        let (elapsed, copy_count) = run_final_fetch(round_trip, chunk_interval);
        assert!(elapsed <= round_trip + 5 * chunk_interval + STEP, "{elapsed:?} at {round_trip:?}, {chunk_interval:?}");
        assert_eq!(copy_count, 1);
    }
}

#[test]
fn planner_learns_of_each_step_of_the_link() {
    let mut fixture = Fixture::new();
    let mut measure_link = |byte_count, round_trip_ms| {
        fixture.log.messages.clear();
        fixture.apply_input(|phone, now, outputs| {
            phone.record_transfer(now, byte_count, Duration::from_millis(200), outputs);
            phone.record_round_trip(now, Duration::from_millis(round_trip_ms), outputs);
        });
        let PhoneMessage::Status(status) = &fixture.log.messages.last()?.1 else { panic!("expected a status") };
        status.downlink_bytes_per_second.zip(status.round_trip_ms)
    };
    assert_eq!(measure_link(2000, 300), Some((10_000, 300)));
    assert_eq!(measure_link(2200, 280), None);
    assert_eq!(measure_link(2000, 60), Some((10_000, 60)));
}

#[test]
fn distant_phone_tries_no_other_origin_before_its_first_response_can_arrive() {
    let (mut fixture, clip, round_trip) = (Fixture::new(), Clip::new(1, 4), Duration::from_secs(1));
    fixture.apply_input(|phone, now, outputs| phone.record_round_trip(now, round_trip, outputs));
    fixture.set_consent(true);
    fixture.send_message(0, clip.build_fetch(1, Priority::Rescue, vec![1]));
    let list_origins = |fixture: &Fixture| Vec::from_iter(fixture.log.fetches.iter().map(|fetch| fetch.origin));
    fixture.advance_time((1 + HANDSHAKE_ROUND_TRIPS) * round_trip + ORIGIN_KEEPALIVE_INTERVAL);
    assert_eq!(list_origins(&fixture), [0]);
    fixture.advance_time(ORIGIN_KEEPALIVE_INTERVAL);
    assert_eq!(list_origins(&fixture), [0, 1]);
}

/// Returns a phone whose link carries `piece_rate` pieces of `clip` per second, and which downloads `clip`.
fn start_measured_download(clip: &Clip, piece_rate: u64) -> Fixture {
    let (mut fixture, piece_bytes) = (Fixture::new(), clip.manifest.payload.geometry.piece_bytes());
    fixture.apply_input(|phone, now, outputs| {
        phone.record_transfer(now, piece_rate * piece_bytes, Duration::from_secs(1), outputs)
    });
    fixture.start_download(1, clip);
    fixture
}

#[test]
fn stalled_phone_reads_its_backlog_before_it_tries_another_origin() {
    for is_answered in [true, false] {
        let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
        fixture.start_download(1, &clip);
        fixture.send_message(0, clip.build_fetch(1, Priority::Rescue, vec![1]));
        fixture.now += 2 * ORIGIN_TIMEOUT;
        fixture.advance_time(STEP);
        if is_answered {
            fixture.send_response(0, OriginResponse::Keepalive);
        }
        fixture.advance_time(10 * STEP);
        assert_eq!(fixture.log.fetches.iter().any(|fetch| fetch.origin == 1), !is_answered);
    }
}

#[test]
fn slow_link_stops_failing_over_once_its_origin_has_answered_late() {
    for (piece_rate, expected_count) in [(4, 1), (1_000_000, 4)] {
        let clip = Clip::new(1, 20);
        let (mut fixture, mut failover_count) = (start_measured_download(&clip, piece_rate), 0);
        for piece in 0..4 {
            fixture.send_message(0, clip.build_fetch(piece.into(), Priority::Rescue, vec![piece]));
            fixture.advance_time(ORIGIN_TIMEOUT + 20 * STEP);
            failover_count += fixture.log.fetches.iter().filter(|fetch| fetch.origin == 1).count();
            let fetch = fixture.log.fetches.remove(0);
            clip.build_chunks(&fetch).into_iter().for_each(|chunk| fixture.send_response(0, chunk));
        }
        assert_eq!(failover_count, expected_count, "{piece_rate} pieces/s");
    }
}

/// journal/bugs/very-slow-link-receives-duplicates.md
#[test]
fn congested_slow_link_waits_longer_for_its_planner() {
    for (piece_rate, is_reported) in [(4, false), (1_000_000, true)] {
        let clip = Clip::new(1, 20);
        let mut fixture = start_measured_download(&clip, piece_rate);
        fixture.send_message(0, clip.build_fetch(1, Priority::Rescue, (0..20).collect()));
        fixture.advance_time(ORIGIN_TIMEOUT + STEP);
        fixture.send_response(0, OriginResponse::Keepalive);
        fixture.is_planner_responsive = false;
        let mut has_reported_after = |duration: Duration| {
            for _ in 0..duration.as_millis() / STEP.as_millis() {
                fixture.advance_time(STEP);
                fixture.send_response(0, OriginResponse::Keepalive);
            }
            fixture.log.messages.iter().any(|(_, message)| matches!(message, PhoneMessage::PlannerUnresponsive { .. }))
        };
        assert_eq!(
            has_reported_after(PROGRESS_INTERVAL + PLANNER_TIMEOUT + STEP),
            is_reported,
            "{piece_rate} pieces/s"
        );
        assert!(has_reported_after(ORIGIN_TIMEOUT), "{piece_rate} pieces/s");
    }
}

#[test]
fn slow_link_keeps_its_rescue_through_a_takeover() {
    for (piece_rate, is_kept) in [(4, true), (400, false)] {
        let clip = Clip::new(1, 20);
        let mut fixture = start_measured_download(&clip, piece_rate);
        fixture.send_message(0, clip.build_fetch(1, Priority::Rescue, vec![1, 2]));
        fixture.announce_epoch(CELL, NEXT_EPOCH);
        assert_eq!(fixture.log.fetches.len(), usize::from(is_kept));
        let held_pieces = fixture.log.messages.iter().find_map(|(_, message)| match message {
            PhoneMessage::Resume { progress, .. } => progress.pieces.as_ref(),
            _ => None,
        });
        assert_eq!(held_pieces.unwrap().contains(2), is_kept);
    }
}

#[test]
fn phone_without_a_planner_orders_about_a_second_of_its_link() {
    let clip = Clip::new(1, 300);
    let mut fixture = start_measured_download(&clip, 6);
    fixture.is_planner_responsive = false;
    while fixture.log.fetches.is_empty() {
        fixture.advance_time(STEP);
    }
    assert_eq!(fixture.take_fetch().query.pieces().len(), 6);
}

/// journal/bugs/very-slow-link-receives-duplicates.md
#[test]
fn final_fetch_orders_about_a_second_of_the_link_at_a_time() {
    let clip = Clip::new(1, 60);
    let mut fixture = start_measured_download(&clip, 6);
    fixture.advance_time(DEADLINE - FINAL_FETCH_MARGIN);
    while fixture.phone.count_open_requests() > 0 {
        let fetches = std::mem::take(&mut fixture.log.fetches);
        let piece_count: usize = fetches.iter().map(|fetch| fetch.query.pieces().len()).sum();
        assert!((1..=6).contains(&piece_count), "{piece_count} pieces are on order");
        for chunk in fetches.iter().flat_map(|fetch| clip.build_chunks(fetch)) {
            fixture.send_response(0, chunk);
        }
    }
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 60.0, 0.0, 0.0]);
}

#[test]
fn failover_timeout_grows_to_the_round_trip() {
    let (elapsed, copy_count) = run_final_fetch(Duration::from_secs(5), Duration::ZERO);
    assert!(elapsed < DEADLINE && copy_count <= 4, "{copy_count} copies in {elapsed:?}");
}

#[test]
fn grant_ends_when_every_origin_stays_silent() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.start_download(1, &clip);
    for serial in 1..5 {
        fixture.send_message(0, clip.build_fetch(serial, Priority::Rescue, vec![1]));
        fixture.advance_time(Duration::from_millis(2400));
        assert!(fixture.has_sent(0, PhoneMessage::FetchResult { grant: GrantSerial(serial), fetched_count: 0 }));
        assert!(fixture.log.fetches.is_empty());
    }
}

/// journal/bugs/posters-delay-accepted-request.md
#[test]
fn posters_get_what_the_fetches_for_a_deadline_leave_of_the_measured_link() {
    // The link's pieces per second, the priority of 20 open pieces, and the posters' pieces per second.
    for (link_rate, priority, expected_rate) in
        [(20, Priority::Rescue, 4), (30, Priority::Rescue, 10), (20, Priority::Spare, 20)]
    {
        let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 20));
        let piece_bytes = clip.manifest.payload.geometry.piece_bytes();
        let try_reserve =
            |fixture: &mut Fixture| fixture.apply_input(|phone, now, _| phone.try_reserve_downlink(now, piece_bytes));
        fixture.apply_input(|phone, now, outputs| {
            phone.record_transfer(now, link_rate * piece_bytes, Duration::from_secs(1), outputs)
        });
        fixture.start_download(1, &clip);
        fixture.advance_time(STEP);
        assert!((0..100).all(|_| try_reserve(&mut fixture)), "the request has no fetch");
        fixture.send_message(0, clip.build_fetch(5, priority, (0..20).collect()));
        let reserve_next = |_: &u32| {
            fixture.advance_time(STEP);
            fixture.send_response(0, OriginResponse::Keepalive);
            try_reserve(&mut fixture)
        };
        assert_eq!((0..100).filter(reserve_next).count(), expected_rate, "{link_rate} pieces/s, {priority:?}");
    }
}

/// journal/bugs/slow-downlink-gets-duplicates.md
#[test]
fn request_needs_the_downlink_only_while_its_fetch_is_behind() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 20));
    let needs_downlink = |fixture: &mut Fixture| fixture.apply_input(|phone, now, _| phone.needs_downlink(now));
    fixture.start_download(1, &clip);
    fixture.advance_time(ORIGIN_KEEPALIVE_INTERVAL);
    assert!(!needs_downlink(&mut fixture), "the request has no fetch");
    fixture.send_message(0, clip.build_fetch(5, Priority::Rescue, (0..20).collect()));
    assert!(needs_downlink(&mut fixture));
    let fetch = fixture.log.fetches[0].clone();
    fixture.send_response(0, clip.build_chunks(&fetch).remove(0));
    assert!(!needs_downlink(&mut fixture), "the request is ahead");

    let is_behind = (0..1000).any(|_| {
        fixture.advance_time(ORIGIN_KEEPALIVE_INTERVAL);
        fixture.send_response(0, OriginResponse::Keepalive);
        needs_downlink(&mut fixture)
    });
    assert!(is_behind);
    fixture.advance_time(Duration::from_secs(5));
    assert!(!needs_downlink(&mut fixture), "no origin is reachable");
}

/// journal/bugs/slow-downlink-gets-duplicates.md
#[test]
fn started_fetch_continues_after_a_standby_rejects_its_expired_grant() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
    fixture.start_download(1, &clip);
    fixture.send_message(0, clip.build_fetch(1, Priority::Spare, (0..8).collect()));
    let mut chunks = clip.build_chunks(&fixture.take_fetch());
    fixture.send_response(0, chunks.remove(0));
    // The second chunk needs longer than `ORIGIN_TIMEOUT`, and an origin starts no fetch after its grant has expired.
    fixture.advance_time(ORIGIN_TIMEOUT);
    let repeated = fixture.take_fetch();
    assert_eq!(repeated.origin, 1);
    fixture.send_response(1, OriginResponse::Rejected { id: repeated.id, reason: FetchRejection::Expired });
    fixture.send_response(0, chunks.remove(0));
    assert_eq!(
        fixture.phone.count_open_requests(),
        0,
        "a standby's rejection discards the pieces that a slow link is carrying"
    );
}

/// journal/bugs/slow-downlink-gets-duplicates.md
#[test]
fn timeout_at_a_standby_is_forgotten_while_the_first_origin_responds() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.start_download(1, &clip);
    fixture.send_message(0, clip.build_fetch(1, Priority::Rescue, (0..4).collect()));
    let chunk = clip.build_chunks(&fixture.take_fetch()).remove(0);
    // Origin 0 responds just after its timeout. The standby's rejection waits in the same link, so it times out too.
    fixture.advance_time(ORIGIN_TIMEOUT);
    for _ in 0..20 {
        fixture.send_response(0, OriginResponse::Keepalive);
        fixture.advance_time(ORIGIN_KEEPALIVE_INTERVAL);
    }
    fixture.advance_time(ORIGIN_TIMEOUT);
    fixture.send_response(0, chunk);
    assert_eq!(
        fixture.phone.count_open_requests(),
        0,
        "one timeout ends a queued fetch after an earlier timeout at the standby"
    );
}

/// journal/bugs/slow-handshake-refuses-forever.md
#[test]
fn echo_corrects_a_slow_handshake_and_never_raises_the_round_trip() {
    let mut fixture = Fixture::new();
    fixture.apply_input(|phone, now, outputs| phone.record_round_trip(now, Duration::from_secs(2), outputs));
    for sample_ms in [40, 8000] {
        fixture.advance_time(Duration::from_secs(60));
        fixture.apply_input(|phone, now, outputs| phone.record_echo(now, Duration::from_millis(sample_ms), outputs));
        let reported_ms = fixture.log.messages.iter().rev().find_map(|(_, message)| match message {
            PhoneMessage::Status(status) => status.round_trip_ms,
            _ => None,
        });
        assert_eq!(reported_ms, Some(40));
    }
}

/// journal/bugs/posters-on-unmeasured-link.md
#[test]
fn posters_start_one_at_a_time_while_a_fetch_has_not_measured_the_link() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 20));
    fixture.start_download(1, &clip);
    fixture.advance_time(STEP);
    fixture.send_message(0, clip.build_fetch(5, Priority::Rescue, (0..20).collect()));
    for _ in 0..2 {
        let reservations = [0; 3].map(|_| fixture.apply_input(|phone, now, _| phone.try_reserve_downlink(now, 1)));
        assert_eq!(reservations, [true, false, false]);
        for _ in 0..Duration::from_secs(1).div_duration_f64(STEP).ceil() as u32 {
            fixture.advance_time(STEP);
            fixture.send_response(0, OriginResponse::Keepalive);
        }
    }
}
