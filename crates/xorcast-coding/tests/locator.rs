use xorcast_coding::{Coder, ErrorLocator, build_manifest, generate_clip};
use xorcast_proto::{Geometry, Manifest, PieceIndex};

struct Stripe {
    manifest: Manifest,
    /// One for each piece of the code.
    symbols: Vec<Vec<u8>>,
}

impl Stripe {
    fn new(source_count: usize, symbol_bytes: usize) -> Self {
        let clip = generate_clip(0, "clip", 1, source_count * symbol_bytes - 1);
        let manifest =
            build_manifest(&clip, Geometry { symbol_bytes: symbol_bytes as u32, stripe_count: 1 }, None).unwrap();
        let pieces = Coder::default().encode_pieces(&manifest, &clip, 0..manifest.code_piece_count);
        Self { manifest, symbols: pieces.chunks(symbol_bytes).map(Vec::from).collect() }
    }

    fn locate_errors(&self, pieces: &[usize]) -> Option<Vec<usize>> {
        let symbols = self.symbols.iter().enumerate().map(|(piece, symbol)| (piece as PieceIndex, &symbol[..]));
        ErrorLocator::new(&self.manifest, &[7; 32], symbols).locate_errors(pieces)
    }

    /// Returns `piece_count` random pieces, and flips one random bit in each of the first `error_count`.
    fn draw_pieces(&mut self, piece_count: usize, error_count: usize, rng: &mut fastrand::Rng) -> Vec<usize> {
        let mut pieces = Vec::from_iter(0..self.symbols.len());
        rng.shuffle(&mut pieces);
        pieces.truncate(piece_count);
        for &piece in &pieces[..error_count] {
            *rng.choice(&mut self.symbols[piece]).unwrap() ^= 1 << rng.u8(..8);
        }
        pieces
    }
}

#[test]
fn errors_up_to_half_of_the_surplus_are_located() {
    let mut rng = fastrand::Rng::with_seed(1);
    let shapes = [(1, 2, 9), (2, 4, 2), (16, 64, 0), (37, 70, 41), (64, 130, 256), (2233, 1344, 280), (32_768, 4, 64)];
    for (source_count, symbol_bytes, surplus_count) in shapes {
        for error_count in [0, surplus_count / 5, surplus_count / 2] {
            let mut stripe = Stripe::new(source_count, symbol_bytes);
            let pieces = stripe.draw_pieces(source_count + surplus_count, error_count, &mut rng);
            let actual = stripe.locate_errors(&pieces);
            assert_eq!(actual.as_deref(), Some(&pieces[..error_count]), "k = {source_count}, {error_count} errors");
        }
    }
}

#[test]
fn equal_errors_are_located_at_every_pair_of_pieces_including_point_zero() {
    let pieces = Vec::from_iter(0..9);
    for expected in (0..9).flat_map(|second| (0..second).map(move |first| vec![first, second])) {
        let mut stripe = Stripe::new(5, 4);
        expected.iter().for_each(|&piece| stripe.symbols[piece].iter_mut().for_each(|byte| *byte = !*byte));
        assert_eq!(stripe.locate_errors(&pieces), Some(expected));
    }
}

#[test]
fn too_many_errors_or_too_few_symbols_give_no_result() {
    let mut rng = fastrand::Rng::with_seed(2);
    for (piece_count, error_count) in [(99, 0), (101, 1), (120, 11), (121, 11), (120, 120)] {
        let mut stripe = Stripe::new(100, 64);
        let pieces = stripe.draw_pieces(piece_count, error_count, &mut rng);
        assert_eq!(stripe.locate_errors(&pieces), None, "{piece_count} pieces, {error_count} errors");
    }
}

#[test]
fn omitted_error_costs_one_surplus_symbol_instead_of_two() {
    let mut stripe = Stripe::new(100, 64);
    let pieces = stripe.draw_pieces(120, 16, &mut fastrand::Rng::with_seed(3));
    assert_eq!(stripe.locate_errors(&pieces[11..]), None);
    assert_eq!(stripe.locate_errors(&pieces[12..]).as_deref(), Some(&pieces[12..16]));
}
