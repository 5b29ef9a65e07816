//! Properties and test vectors of the piece lists.

use std::collections::BTreeSet;

use proptest::prelude::*;
use xorcast_placement::{estimate_available_pieces, list_pieces};
use xorcast_proto::{ContentId, Layout, PieceIndex, Role, SubsetFamily};

const BALANCED: SubsetFamily = SubsetFamily::Balanced { role_count: 1000 };
const GROUPED: SubsetFamily = SubsetFamily::Grouped { group_size: 125 };

fn build_layout(content: u32, placed_piece_count: u32, family: SubsetFamily) -> Layout {
    Layout { content: ContentId(content), source_piece_count: placed_piece_count * 4 / 5, placed_piece_count, family }
}

fn collect_pieces(layout: &Layout, role: u32, count: u32) -> Vec<PieceIndex> {
    let mut pieces = vec![9];
    list_pieces(layout, Role(role), count, &mut pieces);
    pieces
}

fn collect_holders(layout: &Layout, phone_count: u32, count: u32) -> Vec<Vec<usize>> {
    let mut holders = vec![Vec::new(); layout.placed_piece_count as usize];
    for role in 0..phone_count {
        collect_pieces(layout, role, count)
            .into_iter()
            .for_each(|piece| holders[usize::from(piece)].push(role as usize));
    }
    holders
}

#[test]
fn lists_match_the_stored_format() {
    let complete = SubsetFamily::Complete { role_count: 5, subset_size: 2 };
    let lists = [BALANCED, GROUPED, SubsetFamily::Random, complete]
        .map(|family| collect_pieces(&build_layout(17, 2800, family), 1234, 6));
    assert_eq!(
        lists,
        [
            [223, 900, 879, 1960, 859, 1674],
            [1083, 2479, 2598, 1910, 1756, 1555],
            [608, 2293, 919, 2195, 577, 907],
            [6, 7, 8, 9, 16, 17]
        ]
    );
    assert_eq!(collect_pieces(&build_layout(3, 10, BALANCED), 7, 10), [1, 5, 8, 4, 6, 7, 0, 9, 2, 3]);
}

proptest! {
    #[test]
    fn lists_are_distinct_in_range_and_prefix_stable(
        content: u32,
        role: u32,
        placed_count in prop_oneof![0..40_u32, 0..70_000_u32],
        counts in prop::array::uniform2(prop_oneof![0..40_u32, 0..70_000_u32]),
        family in prop_oneof![
            (0..3000_u32).prop_map(|role_count| SubsetFamily::Balanced { role_count }),
            any::<u32>().prop_map(|group_size| SubsetFamily::Grouped { group_size }),
            Just(SubsetFamily::Random),
        ],
    ) {
        let layout = build_layout(content, placed_count, family);
        let (short_count, long_count) = (counts[0].min(counts[1]), counts[0].max(counts[1]));
        let pieces = collect_pieces(&layout, role, long_count);
        prop_assert_eq!(pieces.len() as u32, long_count.min(placed_count).min(65_536));
        prop_assert_eq!(pieces.iter().collect::<BTreeSet<_>>().len(), pieces.len());
        prop_assert!(pieces.iter().all(|&piece| u32::from(piece) < placed_count));
        prop_assert!(pieces.starts_with(&collect_pieces(&layout, role, short_count)));
    }
}

#[test]
fn balanced_pieces_have_equally_many_holders() {
    assert!(collect_holders(&build_layout(1, 11_000, BALANCED), 1000, 11).iter().all(|holders| holders.len() == 1));
    // Each skipped duplicate moves one holder to another piece.
    let holders = collect_holders(&build_layout(2, 2800, BALANCED), 1000, 28);
    assert!(holders.iter().all(|holders| (7..=11).contains(&holders.len())));
    assert!(holders.iter().filter(|holders| holders.len() == 10).count() > 2500);
}

#[test]
fn co_holders_are_independent_between_pieces_and_clips() {
    let collect_pairs = |content| {
        let mut pairs = BTreeSet::new();
        for holders in collect_holders(&build_layout(content, 2800, BALANCED), 1000, 28) {
            for (index, &first) in holders.iter().enumerate() {
                pairs.extend(holders[..index].iter().map(|&second| (first, second)));
            }
        }
        pairs
    };
    let (first_pairs, second_pairs) = (collect_pairs(1), collect_pairs(2));
    let pair_count = 1000.0 * 999.0 / 2.0;
    let expected_share = 1.0 - f64::exp(-2800.0 * 45.0 / pair_count);
    assert!((first_pairs.len() as f64 / pair_count / expected_share - 1.0).abs() < 0.01);
    let common_share = first_pairs.intersection(&second_pairs).count() as f64 / pair_count;
    assert!((common_share / expected_share.powi(2) - 1.0).abs() < 0.03);
}

#[test]
fn groups_are_copies_and_balanced_blocks_are_not() {
    let [grouped, balanced] = [GROUPED, BALANCED].map(|family| build_layout(1, 2800, family));
    assert_eq!(collect_pieces(&grouped, 3, 30), collect_pieces(&grouped, 1003, 30));
    assert_ne!(collect_pieces(&balanced, 3, 30), collect_pieces(&balanced, 1003, 30));
}

#[test]
fn coverage_estimate_matches_sampled_refusals() {
    const SAMPLE_COUNT: usize = 100;
    let mut rng = fastrand::Rng::with_seed(1);
    for family in [BALANCED, GROUPED, SubsetFamily::Random] {
        for (phone_count, placed_count, count, refusal_share) in
            [(1000, 2800, 10, 0.77), (1000, 11_200, 11, 0.3), (600, 4000, 9, 0.5), (2300, 5000, 7, 0.77)]
        {
            let layout = build_layout(5, placed_count, family);
            let holders = collect_holders(&layout, phone_count, count);
            let count_available = |_| {
                let is_sharing: Vec<_> = (0..phone_count).map(|_| rng.f64() >= refusal_share).collect();
                holders.iter().filter(|holders| holders.iter().any(|&role| is_sharing[role])).count()
            };
            let actual = (0..SAMPLE_COUNT).map(count_available).sum::<usize>() as f64 / SAMPLE_COUNT as f64;
            let expected = estimate_available_pieces(&layout, count.into(), phone_count, refusal_share);
            assert!((actual / expected - 1.0).abs() < 0.025, "{layout:?}: actual {actual}, expected {expected}");
        }
    }
}
