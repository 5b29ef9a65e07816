//! Allocations for the forecast of a cell, and for the demand of a match.

use xorcast_control::{AnonymousReport, CellForecast, Command, CommandError, Phase, Response, VenueState};
use xorcast_placement::count_cache_bytes;
use xorcast_proto::*;

use crate::cluster::Cluster;
use crate::venue::{create_filled_state, create_publication};

const CLIP_COUNT: u32 = 60;
/// The least popular clip of the venue's forecast.
const AWAY_CLIP: ContentId = ContentId(CLIP_COUNT - 1);

fn create_parameters(phones_per_cell: u32) -> VenueParameters {
    let reference = VenueParameters::reference(50);
    let (bus_mbit_s, origin_mbit_s) = (reference.bus_mbit_s / 4.0, reference.origin_mbit_s / 40.0);
    VenueParameters {
        cell_count: 3,
        phones_per_cell,
        typical_quota_bytes: 6_000_000,
        bus_mbit_s,
        origin_mbit_s,
        ..reference
    }
}

fn create_forecast(cell: u32, content: ContentId, forecast_weight: f64) -> CellForecast {
    CellForecast { cell: CellId(cell), clip_id: format!("clip-{}", content.0), forecast_weight }
}

fn commit_allocation(state: &mut VenueState, parameters: &VenueParameters) {
    assert_eq!(state.apply(&state.compute_allocation(parameters)), Response::Done);
    assert!(state.is_allocation_current());
}

fn find_entry(state: &VenueState, phone: u64, content: ContentId) -> AssignmentEntry {
    let entries = state.get_assignment(PhoneId(phone)).unwrap().entries;
    *entries.iter().find(|entry| entry.layout.content == content).unwrap()
}

fn report_viewers(state: &mut VenueState, tags: std::ops::Range<u64>, clip_id: &str, now: Timestamp) {
    let create_report = |tag| AnonymousReport {
        report_tag: tag,
        viewer_tag: tag,
        clip_id: Some(clip_id.to_owned()),
        cell: CellId(1),
        stage: RequestStage::Accepted(Rendition::Original),
        requested_at: now,
    };
    state.apply(&Command::RecordRequests { replica: ReplicaIndex(0), now, reports: tags.map(create_report).collect() });
}

#[test]
fn cell_stores_its_own_forecast_in_the_venue_s_layouts_until_it_is_removed() {
    let parameters = create_parameters(250);
    let mut state = create_filled_state(&parameters, CLIP_COUNT);
    let initial = state.get_assignment(PhoneId(500)).unwrap().entries;
    let forecasts = vec![create_forecast(2, AWAY_CLIP, 2.0)];
    assert_eq!(state.apply(&Command::SetCellForecasts(forecasts.clone())), Response::Done);
    assert_eq!(state.list_cell_forecasts(), forecasts);
    assert!(!state.is_allocation_current());
    commit_allocation(&mut state, &parameters);
    let check_entries = |state: &VenueState| {
        let [home, away] = [0, 500].map(|phone| find_entry(state, phone, AWAY_CLIP));
        assert!(home.layout == away.layout && away.piece_count > 5 * home.piece_count, "{home:?}, {away:?}");
        let entries = state.get_assignment(PhoneId(500)).unwrap().entries;
        assert!(count_cache_bytes(parameters.geometry.piece_bytes(), &entries) <= parameters.typical_quota_bytes);
    };
    check_entries(&state);
    assert_eq!(state.get_placement_progress().complete_phone_count, 500);

    // A highlight reaches every cell, and keeps the difference.
    let mut live_state = state.clone();
    live_state.apply(&Command::SetPhase(Phase::Live));
    live_state.apply(&Command::Publish(vec![create_publication("goal", 1000, Some(0.0))]));
    commit_allocation(&mut live_state, &parameters);
    check_entries(&live_state);
    assert!([0, 500].iter().all(|&phone| find_entry(&live_state, phone, ContentId(CLIP_COUNT)).min_piece_count > 0));

    state.apply(&Command::SetCellForecasts(Vec::new()));
    commit_allocation(&mut state, &parameters);
    assert_eq!(state.get_assignment(PhoneId(500)).unwrap().entries, initial);
}

#[test]
fn invalid_cell_forecasts_change_nothing() {
    let mut state = create_filled_state(&create_parameters(1), CLIP_COUNT);
    let equal_forecasts = Vec::from_iter((0..100).map(|cell| create_forecast(cell, AWAY_CLIP, 1.0)));
    assert_eq!(state.apply(&Command::SetCellForecasts(equal_forecasts.clone())), Response::Done);
    let mut reject_forecasts = |forecasts| {
        let Response::Rejected(error) = state.apply(&Command::SetCellForecasts(forecasts)) else { panic!("accepted") };
        assert_eq!(state.list_cell_forecasts(), equal_forecasts);
        error
    };
    let different_forecasts = (0..17).map(|cell| create_forecast(cell, AWAY_CLIP, cell.into()));
    assert_eq!(reject_forecasts(different_forecasts.collect()), CommandError::TooManyCellForecasts(17));
    let error = reject_forecasts(vec![create_forecast(0, ContentId(999), 1.0)]);
    assert_eq!(error, CommandError::UnknownClips(vec!["clip-999".to_owned()]));
    assert!(matches!(reject_forecasts(vec![create_forecast(0, AWAY_CLIP, -1.0)]), CommandError::InvalidClip { .. }));
    let error = reject_forecasts([1.0, 2.0].map(|weight| create_forecast(0, AWAY_CLIP, weight)).to_vec());
    assert!(matches!(error, CommandError::ConflictingCellWeights { .. }));
}

#[test]
fn leader_allocates_again_each_time_that_the_viewers_double() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    cluster.advance_ms(3000);
    let first_revision = cluster.state.get_allocation_revision();
    for (tags, expected_count) in [(0..999, 0), (999..1000, 1), (1000..1999, 1), (1999..2000, 2)] {
        report_viewers(&mut cluster.state, tags, "clip-3", cluster.now);
        cluster.advance_ms(3000);
        assert_eq!(cluster.state.get_allocation_revision() - first_revision, expected_count);
    }
}

#[test]
fn learned_allocation_makes_phones_complete_a_clip_that_the_forecast_has_missed() {
    let parameters = create_parameters(250);
    let mut state = create_filled_state(&parameters, CLIP_COUNT);
    let stored_count = find_entry(&state, 0, AWAY_CLIP).piece_count;
    state.apply(&Command::SetPhase(Phase::Live));
    for (tags, is_learned) in [(0..999, false), (999..1000, true)] {
        report_viewers(&mut state, tags, "clip-59", Timestamp(1));
        commit_allocation(&mut state, &parameters);
        assert_eq!(find_entry(&state, 0, AWAY_CLIP).min_piece_count > 2 * stored_count, is_learned);
    }
    assert_eq!(state.list_demand(Default::default()).unwrap()[0].cell_counts, [(CellId(1), 1000)]);
}

#[test]
fn cell_without_a_radio_stores_whole_clips_beside_cells_that_store_pieces() {
    let parameters = VenueParameters { cells_without_radio: [CellId(2)].into(), ..create_parameters(250) };
    let state = create_filled_state(&parameters, CLIP_COUNT);
    let [with_radio, without_radio] = [0, 500].map(|phone| state.get_assignment(PhoneId(phone)).unwrap().entries);
    let uniform_state = create_filled_state(&create_parameters(250), CLIP_COUNT);
    assert_eq!(with_radio.len(), uniform_state.get_assignment(PhoneId(0)).unwrap().entries.len());
    assert!(with_radio.len() > 50 && without_radio.len() == 2, "{with_radio:?}\n{without_radio:?}");
    assert_eq!(without_radio[0].piece_count, without_radio[0].layout.source_piece_count);
}
