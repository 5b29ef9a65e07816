//! The phones' reports: totals, viewer counts and the estimate of the demand.

use std::ops::Range;
use std::time::Duration;

use xorcast_api::{DemandQuery, ViewerCounts};
use xorcast_control::{AnonymousReport, Command, Phase, VenueState};
use xorcast_planner::PlacementView;
use xorcast_proto::*;

use crate::cluster::Cluster;
use crate::venue::create_publication;

const REFUSED: RequestStage = RequestStage::Refused(RefusalReason::Overloaded);
const ORIGINAL: RequestStage = RequestStage::Accepted(Rendition::Original);
const LOW: RequestStage = RequestStage::Accepted(Rendition::Low);

fn send_report(cluster: &mut Cluster, (phone, serial): (usize, u64), replica: usize, stage: RequestStage) {
    let cell = cluster.phones[phone].cell;
    let reports =
        vec![RequestReport { serial: RequestSerial(serial), clip_id: "clip-3".to_owned(), cell, stage, age_ms: 0 }];
    cluster.send_message(
        phone,
        replica,
        PhoneMessage::ReportRequests { sequence: serial, reports, min_sent_at: cluster.now },
    );
    cluster.advance_ms(1200);
}

fn get_viewers(state: &VenueState, is_previous: bool) -> [u64; 4] {
    let ViewerCounts { requested_count, original_count, low_count, refused_count } =
        state.list_demand(DemandQuery { previous: is_previous, match_number: None }).unwrap()[0].counts;
    [requested_count, original_count, low_count, refused_count]
}

#[test]
fn report_is_acknowledged_after_its_commit_and_counts_once_through_any_replica() {
    let mut cluster = Cluster::start();
    let is_recorded = |message: &_| *message == CoordinatorMessage::RequestsRecorded { sequence: 1 };
    cluster.is_log_available = false;
    send_report(&mut cluster, (0, 1), 0, ORIGINAL);
    assert!(!cluster.has_received(is_recorded));
    cluster.is_log_available = true;
    (0..3).for_each(|replica| send_report(&mut cluster, (0, 1), replica, ORIGINAL));
    send_report(&mut cluster, (0, 1), 1, RequestStage::Late);
    assert!(cluster.has_received(is_recorded));
    let expected = RequestCounts { accepted_count: 1, late_count: 1, ..RequestCounts::default() };
    assert_eq!(cluster.state.list_cell_totals(2), [expected, RequestCounts::default()]);
    let by_replica = [0, 1, 2].map(|replica| cluster.state.get_replica_totals(ReplicaIndex(replica)));
    assert_eq!(by_replica.map(|counts| (counts.accepted_count, counts.late_count)), [(1, 0), (0, 1), (0, 0)]);
}

#[test]
fn report_from_an_unknown_cell_is_acknowledged_and_ignored() {
    let mut cluster = Cluster::start();
    cluster.phones[0].cell = CellId(99);
    send_report(&mut cluster, (0, 1), 0, ORIGINAL);
    assert!(cluster.has_received(|message| *message == CoordinatorMessage::RequestsRecorded { sequence: 1 }));
    assert!(cluster.state.get_clip_totals().is_empty());
}

#[test]
fn reported_bytes_and_times_are_bounded() {
    let mut cluster = Cluster::start();
    let (wait, source_bytes) = (Duration::MAX, SourceBytes { xor: u64::MAX, ..SourceBytes::default() });
    let completion = Completion { rendition: Rendition::Low, wait, startup: Some(wait), source_bytes };
    send_report(&mut cluster, (0, 1), 0, RequestStage::Completed(completion));
    let counts = &cluster.state.list_cell_totals(1)[0];
    assert_eq!((counts.low_count, counts.source_bytes.xor, counts.waits.get_sum().as_secs()), (1, 3_000_000, 1000));
}

#[test]
fn phone_counts_once_per_clip_and_match_under_its_best_outcome() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    for (serial, stage) in (1..).zip([REFUSED, REFUSED, LOW, ORIGINAL, REFUSED]) {
        cluster.move_phone(0, serial as u32);
        send_report(&mut cluster, (0, serial), serial as usize % 3, stage);
    }
    send_report(&mut cluster, (1, 1), 0, REFUSED);
    send_report(&mut cluster, (2, 1), 0, LOW);
    assert_eq!(get_viewers(&cluster.state, false), [3, 1, 1, 1]);
    assert_eq!(cluster.state.get_clip_totals()["clip-3"].refused_count, 4);

    for phase in [Phase::Closed, Phase::Placement] {
        cluster.state.apply(&Command::SetPhase(phase));
        assert_eq!(get_viewers(&cluster.state, false), [3, 1, 1, 1]);
    }
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    send_report(&mut cluster, (0, 6), 0, LOW);
    assert_eq!([false, true].map(|is_previous| get_viewers(&cluster.state, is_previous)), [[1, 0, 1, 0], [3, 1, 1, 1]]);
    assert_eq!(cluster.state.get_clip_totals()["clip-3"].count_settled(), 0);
}

/// Returns a live match with the clips `0` to `99`, of equal weight.
fn start_match() -> VenueState {
    let mut state = VenueState::default();
    let clips = (0..100).map(|index| create_publication(&index.to_string(), index, Some(1.0)));
    state.apply(&Command::Publish(clips.collect()));
    state.apply(&Command::SetPhase(Phase::Live));
    state
}

/// Adds a refused viewer for each of `tags`. Every tenth names `clip_id`, and the others one of the clips 10 to 99.
fn add_viewers(state: &mut VenueState, time_s: u64, tags: Range<u64>, clip_id: &str) {
    let create_report = |tag: u64| AnonymousReport {
        requested_at: Timestamp::default(),
        report_tag: tag,
        viewer_tag: tag,
        clip_id: Some(if tag % 100 < 10 { clip_id.to_owned() } else { (tag % 100).to_string() }),
        cell: CellId(0),
        stage: REFUSED,
    };
    let (now, reports) = (Timestamp(time_s * 1_000_000), tags.map(create_report).collect());
    state.apply(&Command::RecordRequests { replica: ReplicaIndex(0), now, reports });
}

#[track_caller]
fn assert_share(state: &VenueState, clip_id: &str, expected: Range<f64>) {
    let share = state.get_forecast_share(state.get_current_version(clip_id).unwrap().content);
    assert!(expected.contains(&share), "clip {clip_id} has the share {share}; expected {expected:?}");
}

#[test]
fn refusals_correct_the_forecast_and_recent_ones_weigh_more() {
    let mut state = start_match();
    assert_share(&state, "0", 0.0099..0.0101);
    add_viewers(&mut state, 1000, 0..300, "0");
    assert_share(&state, "0", 0.07..0.1);
    assert_share(&state, "1", 0.002..0.005);
    assert_share(&state, "50", 0.0099..0.0101);
    add_viewers(&mut state, 1000, 300..3000, "0");
    add_viewers(&mut state, 1300, 3000..3300, "1");
    assert_share(&state, "0", 0.0..0.01);
    assert_share(&state, "1", 0.07..0.1);
    state.apply(&Command::SetPhase(Phase::Placement));
    assert_share(&state, "1", 0.0099..0.0101);
}

#[test]
fn cell_that_can_rebuild_every_clip_is_ready_for_all_requests_during_a_match() {
    let parameters = VenueParameters { cell_count: 1, phones_per_cell: 200, ..VenueParameters::reference(50) };
    let mut state = crate::venue::create_filled_state(&parameters, 3);
    state.apply(&Command::SetPhase(Phase::Live));
    let clip_id = state.list_demand(DemandQuery::default()).unwrap().remove(0).clip_id;
    add_viewers(&mut state, 1000, 0..100, &clip_id);
    let coverage = state.get_readiness(&parameters).cells.remove(0).at_forecast_refusals;
    assert_eq!(coverage.rebuildable_clip_count, 3);
    assert!((coverage.rebuildable_request_share - 1.0).abs() < 1e-9, "{coverage:?}");
}

#[test]
fn clip_published_during_a_match_is_popular_until_requests_disprove_it() {
    let mut state = start_match();
    add_viewers(&mut state, 1000, 0..3000, "0");
    let publications = [("goal", 100), ("advert", 101), ("1", 102)];
    state.apply(&Command::Publish(publications.map(|(id, seed)| create_publication(id, seed, Some(0.0))).into()));
    assert_share(&state, "advert", 0.049..0.051);
    assert_share(&state, "1", 0.0..1e-9);
    add_viewers(&mut state, 1000, 3000..3500, "goal");
    assert_share(&state, "goal", 0.09..0.1);
    assert_share(&state, "advert", 0.0..0.005);
}

/// Returns the viewers and the `sample_count` of each of `clip_ids`.
fn get_samples<const N: usize>(state: &VenueState, match_number: u64, clip_ids: [&str; N]) -> [[u64; 2]; N] {
    let clips = state.list_demand(DemandQuery { previous: false, match_number: Some(match_number) }).unwrap();
    let find_clip = |clip_id| clips.iter().find(|clip| clip.clip_id == clip_id).unwrap();
    clip_ids.map(find_clip).map(|clip| [clip.counts.requested_count, clip.sample_count])
}

#[test]
fn rehearsal_keeps_the_counts_of_earlier_matches() {
    let mut state = start_match();
    for (time_s, tags) in [(1000, 0..300), (2000, 0..0), (3000, 300..301)] {
        add_viewers(&mut state, time_s, tags, "0");
        state.apply(&Command::SetPhase(Phase::Placement));
        state.apply(&Command::SetPhase(Phase::Live));
    }
    let matches =
        state.list_matches().into_iter().map(|entry| (entry.number, entry.viewer_count, entry.last_viewer_at_s));
    assert_eq!(matches.collect::<Vec<_>>(), [(1, 300, Some(1000)), (3, 1, Some(3000)), (4, 0, None)]);
    assert_eq!([1, 3, 4].map(|number| get_samples(&state, number, ["0"])[0]), [[30, 300], [1, 1], [0, 0]]);
    assert_eq!(state.list_demand(DemandQuery { previous: false, match_number: Some(2) }), None);
}

#[test]
fn sample_of_a_clip_is_the_part_of_the_match_in_which_it_was_published() {
    let mut state = start_match();
    let publish_clip = |clip_id| Command::Publish(vec![create_publication(clip_id, 100, None)]);
    add_viewers(&mut state, 1000, 0..300, "0");
    state.apply(&Command::TakeDown { clip_ids: vec!["0".into()] });
    state.apply(&publish_clip("goal"));
    add_viewers(&mut state, 1000, 300..500, "goal");
    for command in [Command::SetPhase(Phase::Closed), publish_clip("0"), publish_clip("derby")] {
        state.apply(&command);
    }
    state.apply(&Command::SetPhase(Phase::Placement));
    assert_eq!(get_samples(&state, 1, ["0", "1", "goal", "derby"]), [[30, 300], [0, 500], [20, 200], [0, 0]]);
}

#[test]
fn report_that_arrives_after_a_takedown_counts_for_its_clip() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::TakeDown { clip_ids: vec!["clip-3".into()] });
    send_report(&mut cluster, (0, 1), 0, ORIGINAL);
    send_report(&mut cluster, (1, 1), 0, RequestStage::Refused(RefusalReason::UnknownClip));
    assert_eq!(get_viewers(&cluster.state, false), [1, 1, 0, 0]);
}

#[test]
fn only_a_new_clip_is_popular_after_a_restore() {
    let (mut state, now) = (start_match(), Timestamp(1_800_000_000_000_000));
    state.apply(&Command::TakeDown { clip_ids: vec!["2".to_owned()] });
    state.apply(&Command::Restore { restored_at: now, now });
    state.apply(&Command::ConfirmRestore);
    state.apply(&Command::SetPhase(Phase::Live));
    let publications = [("goal", 100), ("1", 101), ("2", 102)];
    state.apply(&Command::Publish(publications.map(|(id, seed)| create_publication(id, seed, Some(0.0))).into()));
    assert_share(&state, "goal", 0.049..0.051);
    assert_share(&state, "1", 0.0..1e-9);
    assert_share(&state, "2", 0.0..1e-9);
}

#[test]
fn figures_of_the_latest_matches_survive_a_snapshot_and_a_restore() {
    let mut state = start_match();
    for index in 0..203 {
        add_viewers(&mut state, index, 100 * index..100 * index + 100, "0");
        state.apply(&Command::SetPhase(Phase::Placement));
        state.apply(&Command::SetPhase(Phase::Live));
    }
    add_viewers(&mut state, 300, 30_000..30_001, "1");
    let figures = state.list_match_figures();
    let summarize =
        |index: usize| (figures[index].number, figures[index].has_ended, figures[index].counts.refused_count);
    assert_eq!(
        (figures.len(), [0, 199, 200].map(summarize)),
        (201, [(4, true, 100), (203, true, 100), (204, false, 1)])
    );
    let clips = &figures[0].most_requested_clips;
    assert_eq!((clips.len(), clips[0].clip_id.as_str(), clips[0].outcomes.refused_count), (10, "0", 10));

    let mut restored: VenueState = xorcast_control::decode_stored(&xorcast_control::encode_stored(&state)).unwrap();
    restored.apply(&Command::Restore { restored_at: Timestamp(1), now: Timestamp(1) });
    restored.apply(&Command::ConfirmRestore);
    assert_eq!(restored.list_match_figures(), figures);
}

#[test]
fn figures_name_a_clip_that_was_taken_down_during_their_match_by_its_title() {
    let (mut state, mut publication) = (start_match(), create_publication("goal", 100, Some(1.0)));
    publication.details.title = Some("1:0".into());
    state.apply(&Command::Publish(vec![publication]));
    add_viewers(&mut state, 0, 0..10, "goal");
    state.apply(&Command::TakeDown { clip_ids: vec!["goal".into()] });
    let get_title = |state: &VenueState| state.list_match_figures()[0].most_requested_clips[0].title.clone();
    assert_eq!(get_title(&state).as_deref(), Some("1:0"));
    state.apply(&Command::SetPhase(Phase::Placement));
    assert_eq!((get_title(&state).as_deref(), state.get_clip_title("goal")), (Some("1:0"), None));
}
