//! Segment boundaries and the interleaving of piece indexes.

use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use xorcast_proto::*;

#[test]
fn segments_after_the_first_four_grow_geometrically() {
    let list_later_times_s = |duration_s| {
        let times = list_segment_end_times(Duration::from_secs(duration_s));
        Vec::from_iter(times[SEGMENT_END_TIMES.len()..].iter().map(Duration::as_secs))
    };
    assert_eq!([0, 35, 36, 60, 600].map(list_later_times_s), [&[][..], &[], &[26], &[27, 40], &[44, 104, 250]]);
}

#[test]
fn interleaving_is_pinned_because_stored_pieces_depend_on_it() {
    let map = PieceMap::new(&[1, 2, 4]);
    let segments: Vec<_> = (0..14).map(|piece| map.locate_piece(piece).0).collect();
    assert_eq!(segments, [0, 1, 2, 2, 1, 2, 2, 0, 1, 2, 2, 1, 2, 2]);
}

proptest! {
    #[test]
    fn every_prefix_of_the_indexes_is_a_prefix_of_each_codeword(
        counts in vec(prop_oneof![1..20_u32, 1..6500_u32], 1..=MAX_SEGMENTS),
    ) {
        let (map, source_count) = (PieceMap::new(&counts), counts.iter().sum());
        let mut seen_counts = vec![0; counts.len()];
        for piece in 0..count_code_pieces(source_count) {
            let (segment, local_piece) = map.locate_piece(piece as PieceIndex);
            prop_assert_eq!(&map.divide_prefix(piece)[..], &seen_counts[..]);
            prop_assert_eq!(u32::from(local_piece), seen_counts[segment]);
            prop_assert_eq!(u32::from(map.get_piece(segment, local_piece)), piece);
            prop_assert!(seen_counts[segment] < count_code_pieces(counts[segment]));
            seen_counts[segment] += 1;
        }
        prop_assert_eq!(&map.divide_prefix(source_count)[..], &counts[..]);
    }

    #[test]
    fn each_segment_starts_no_later_than_a_player_needs_it(size_bytes in 1..9_000_000_u64, millis in 1..200_000_u64) {
        let (geometry, duration) = (Geometry::for_clip_size(3_000_000), Duration::from_millis(millis));
        let mut piece_count = 0;
        for segment in Playback::at_constant_rate(geometry, size_bytes, duration).segments {
            let earlier_share = (u64::from(piece_count) * geometry.piece_bytes()) as f64 / size_bytes as f64;
            prop_assert!(segment.start_time <= duration.mul_f64(earlier_share) + Duration::from_micros(1));
            prop_assert!(segment.source_piece_count > 0);
            piece_count += segment.source_piece_count;
        }
        prop_assert_eq!(Some(piece_count), geometry.count_source_pieces(size_bytes));
    }
}
