//! Parallel hashing agrees with sequential hashing.

use xorcast_coding::{PieceInput, digest_piece, digest_pieces, hash_bytes};

fn assert_digests_agree(lengths: &[usize]) {
    let encoding_hashes: Vec<_> = (0..lengths.len()).map(|index| hash_bytes(&index.to_le_bytes())).collect();
    let mut data = vec![0; lengths.len() + lengths.iter().max().unwrap_or(&0)];
    blake3::Hasher::new().finalize_xof().fill(&mut data);
    let build_input = |(index, &length): (usize, &usize)| PieceInput {
        encoding_hash: &encoding_hashes[index],
        piece: index as u16 * 1001,
        bytes: &data[index..][..length],
    };
    let inputs: Vec<_> = lengths.iter().enumerate().map(build_input).collect();
    let expected: Vec<_> =
        inputs.iter().map(|input| digest_piece(input.encoding_hash, input.piece, input.bytes)).collect();
    assert!(digest_pieces(&inputs) == expected, "lengths {lengths:?}");
}

#[test]
fn digests_agree_for_every_padding_and_piece_count() {
    for piece_bytes in (0..=130).chain([1344, 67_200]) {
        for piece_count in 0..=41 {
            assert_digests_agree(&vec![piece_bytes; piece_count]);
        }
    }
}

#[test]
fn digests_agree_for_unequal_lengths() {
    assert_digests_agree(&[[64; 20], [65; 20], [1; 20]].concat());
}
