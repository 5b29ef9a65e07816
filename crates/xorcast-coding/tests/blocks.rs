use xorcast_coding::{generate_clip, get_block_bytes, hash_block, hash_blocks, hash_bytes, verify_block_hashes};

#[test]
fn block_hashes_merge_to_the_stripe_hash_and_altered_ones_do_not() {
    for stripe_bytes in [1025, 2048, 3 * 1024, 5000, 128 << 10, (128 << 10) + 1, 2_089_920] {
        let stripe = generate_clip(1, "stripe", 1, stripe_bytes);
        let (hashes, stripe_hash) = (hash_blocks(&stripe), hash_bytes(&stripe));
        assert!(verify_block_hashes(&hashes, stripe_bytes, &stripe_hash), "{stripe_bytes} bytes");
        assert!(!verify_block_hashes(&hashes[1..], stripe_bytes, &stripe_hash));
        let mut swapped = hashes.clone();
        swapped.swap(0, hashes.len() - 1);
        assert!(!verify_block_hashes(&swapped, stripe_bytes, &stripe_hash));
        let block_bytes = get_block_bytes(stripe_bytes);
        assert_ne!(hash_block(block_bytes, &stripe[..block_bytes]), hashes[0], "a hash depends on the offset");
    }
}

#[test]
fn stripe_of_one_block_has_no_valid_block_hashes() {
    let stripe_hash = hash_bytes(&[7; 1024]);
    assert!(!verify_block_hashes(&[stripe_hash], 1024, &stripe_hash));
    assert!(!verify_block_hashes(&[], 0, &hash_bytes(&[])));
}
