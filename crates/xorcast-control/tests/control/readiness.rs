//! The supply that `readiness` requires of a clip.

use xorcast_control::Command;
use xorcast_planner::PlacementView;
use xorcast_proto::*;

use crate::venue::{create_filled_state, create_publication};

#[test]
fn clip_is_rebuildable_only_if_its_supply_covers_the_bus_loss() {
    let parameters = VenueParameters {
        cell_count: 1,
        phones_per_cell: 60,
        typical_quota_bytes: 100_000,
        ..VenueParameters::reference(50)
    };
    let state = create_filled_state(&parameters, 1);
    let layout = state.get_layout(ContentId(0)).unwrap();
    let copy_count = f64::from(layout.placed_piece_count) / f64::from(layout.source_piece_count);
    // A lost piece of one stripe is repeated, so it needs no surplus.
    let cases = [(1.02, 0.0, 50, 1), (1.02, 0.05, 1, 1), (1.02, 0.05, 50, 0), (1.08, 0.05, 50, 1), (1.08, 0.2, 50, 0)];
    for case @ (shared_copy_count, bus_loss, stripe_count, expected_count) in cases {
        let readiness = state.get_readiness(&VenueParameters {
            forecast_refusal_share: 1.0 - shared_copy_count / copy_count,
            bus_loss,
            geometry: Geometry { stripe_count, ..parameters.geometry },
            ..parameters.clone()
        });
        assert_eq!(readiness.cells[0].at_forecast_refusals.rebuildable_clip_count, expected_count, "{case:?}");
    }
}

/// Admission books the origin for such a clip, because its supply depends on whether a few phones share.
#[test]
fn clip_is_not_rebuildable_if_only_the_expected_supply_of_unequal_caches_suffices() {
    let parameters = VenueParameters {
        cell_count: 1,
        phones_per_cell: 60,
        typical_quota_bytes: 100_000,
        ..VenueParameters::reference(50)
    };
    let mut state = create_filled_state(&parameters, 1);
    let layout = state.get_layout(ContentId(0)).unwrap();
    let copy_count = f64::from(layout.placed_piece_count) / f64::from(layout.source_piece_count);
    let parameters = VenueParameters { forecast_refusal_share: 1.0 - 1.02 / copy_count, bus_loss: 0.0, ..parameters };
    assert_eq!(state.get_readiness(&parameters).cells[0].at_forecast_refusals.rebuildable_clip_count, 1);
    // More pieces raise the expected supply, and admission's lower estimate falls.
    let holdings = vec![Holding { content: ContentId(0), prefix_length: 600, retracted: Vec::new() }];
    state.apply(&Command::RecordPlacement { phone: PhoneId(0), sequence: 2, is_full: true, holdings });
    assert_eq!(state.get_readiness(&parameters).cells[0].at_forecast_refusals.rebuildable_clip_count, 0);
}

#[test]
fn progress_counts_the_clips_that_no_phone_has_recorded() {
    let parameters = VenueParameters { cell_count: 1, phones_per_cell: 20, ..VenueParameters::reference(50) };
    let mut state = create_filled_state(&parameters, 20);
    assert_eq!(state.get_placement_progress().unplaced_clip_count, 0);
    state.apply(&Command::Publish(vec![create_publication("new", 100, None)]));
    assert_eq!(state.get_placement_progress().unplaced_clip_count, 1);
}
