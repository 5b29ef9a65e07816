//! The allocation is a function of the catalog, the forecast, the frozen layouts and the quota.

use proptest::prelude::*;
use xorcast_control::{Command, Phase, Response, VenueState};
use xorcast_placement::count_cache_bytes;
use xorcast_proto::*;

use crate::venue::{create_filled_state, create_publication};

const CLIP_COUNT: u32 = 30;

/// An excursion from the initial catalog, forecast and quota.
#[derive(Clone, Debug)]
enum Excursion {
    /// Clips with these weights are published, in a match if the flag is set, and taken down.
    Highlights(Vec<f64>, bool),
    /// The typical quota is this percentage for one allocation.
    Quota(u64),
    /// One clip has this weight for one allocation.
    Forecast(u32, f64),
}

fn commit_allocation(state: &mut VenueState, parameters: &VenueParameters) {
    assert_eq!(state.apply(&state.compute_allocation(parameters)), Response::Done);
    let allocation = state.get_allocation();
    let millipiece_count: u64 = allocation.clips.iter().map(|clip| u64::from(clip.millipiece_count)).sum();
    assert!(millipiece_count / 1000 * allocation.piece_bytes <= parameters.typical_quota_bytes);
}

fn apply_excursion(state: &mut VenueState, parameters: &VenueParameters, excursion: &Excursion) {
    match *excursion {
        Excursion::Highlights(ref weights, is_live) => {
            state.apply(&Command::SetPhase(if is_live { Phase::Live } else { Phase::Placement }));
            let mut clip_ids = Vec::new();
            for &weight in weights {
                let seed = state.get_next_content().0;
                clip_ids.push(format!("highlight-{seed}"));
                state.apply(&Command::Publish(vec![create_publication(clip_ids.last().unwrap(), seed, Some(weight))]));
                commit_allocation(state, parameters);
            }
            assert_eq!(state.apply(&Command::TakeDown { clip_ids }), Response::Done);
            commit_allocation(state, parameters);
            state.apply(&Command::SetPhase(Phase::Placement));
        }
        Excursion::Quota(percent) => {
            let typical_quota_bytes = parameters.typical_quota_bytes * percent / 100;
            commit_allocation(state, &VenueParameters { typical_quota_bytes, ..parameters.clone() });
        }
        Excursion::Forecast(index, weight) => {
            for weight in [weight, f64::from(index + 1).powf(-0.8)] {
                let publication = create_publication(&format!("clip-{index}"), index, Some(weight));
                state.apply(&Command::Publish(vec![publication]));
                commit_allocation(state, parameters);
            }
        }
    }
}

fn generate_excursion() -> impl Strategy<Value = Excursion> {
    prop_oneof![
        (prop::collection::vec(0.0..10.0, 1..4), any::<bool>())
            .prop_map(|(weights, is_live)| Excursion::Highlights(weights, is_live)),
        (10..1000_u64).prop_map(Excursion::Quota),
        (0..CLIP_COUNT, 0.0..100.0).prop_map(|(index, weight)| Excursion::Forecast(index, weight)),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn allocation_does_not_depend_on_earlier_allocations(
        scheme in prop::sample::select(&Scheme::ALL),
        phones_per_cell in 10..200_u32,
        typical_quota_bytes in 1_000_000..30_000_000_u64,
        excursions in prop::collection::vec(generate_excursion(), 1..4),
    ) {
        let parameters =
            VenueParameters { scheme, cell_count: 1, phones_per_cell, typical_quota_bytes, ..VenueParameters::reference(50) };
        let mut fresh = create_filled_state(&parameters, CLIP_COUNT);
        let mut aged = fresh.clone();
        excursions.iter().for_each(|excursion| apply_excursion(&mut aged, &parameters, excursion));
        commit_allocation(&mut aged, &parameters);
        prop_assert_eq!(aged.get_allocation(), fresh.get_allocation());

        // A top-up does not depend on the earlier ones of its match either.
        let publications = [100, 101].map(|seed| create_publication(&format!("goal-{seed}"), seed, Some(1.0)));
        fresh.apply(&Command::SetPhase(Phase::Live));
        fresh.apply(&Command::Publish(publications.to_vec()));
        commit_allocation(&mut fresh, &parameters);
        let expected = fresh.get_allocation().clone();
        fresh.apply(&Command::Publish(vec![create_publication("mistake", 102, Some(100.0))]));
        commit_allocation(&mut fresh, &parameters);
        fresh.apply(&Command::TakeDown { clip_ids: vec!["mistake".into()] });
        commit_allocation(&mut fresh, &parameters);
        prop_assert_eq!(fresh.get_allocation(), &expected);
    }
}

/// journal/bugs/limited-allocation-not-continued.md
#[test]
fn first_allocation_after_a_takedown_fills_the_quota() {
    let parameters = VenueParameters { cell_count: 1, phones_per_cell: 200, ..VenueParameters::reference(50) };
    let mut state = create_filled_state(&parameters, 100);
    state.apply(&Command::TakeDown { clip_ids: (0..40).map(|index| format!("clip-{index}")).collect() });
    commit_allocation(&mut state, &parameters);
    let used_bytes =
        count_cache_bytes(parameters.geometry.piece_bytes(), &state.get_assignment(PhoneId(0)).unwrap().entries);
    assert!(used_bytes > parameters.typical_quota_bytes / 1000 * 999, "used_bytes = {used_bytes}");
}
