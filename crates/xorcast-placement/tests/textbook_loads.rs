//! Reproduces published D2D coded caching loads with real bytes.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_coding::xor_into;
use xorcast_placement::{CompleteFamily, list_pieces};
use xorcast_proto::{ContentId, PieceIndex, Role};

const PIECE_BYTES: usize = 48;

type Term = (ContentId, PieceIndex);

/// Linear equations over GF(2) in echelon form, indexed by their first term.
#[derive(Default)]
struct Decoder(BTreeMap<Term, (BTreeSet<Term>, Vec<u8>)>);

impl Decoder {
    fn reduce_equation(&self, terms: &[Term], mut payload: Vec<u8>) -> (BTreeSet<Term>, Vec<u8>) {
        let mut terms: BTreeSet<_> = terms.iter().copied().collect();
        while let Some((known_terms, known_payload)) = terms.first().and_then(|first| self.0.get(first)) {
            terms = &terms ^ known_terms;
            xor_into(&mut payload, known_payload);
        }
        (terms, payload)
    }

    fn insert_equation(&mut self, terms: &[Term], payload: &[u8]) {
        let (terms, payload) = self.reduce_equation(terms, payload.to_vec());
        if let Some(&first) = terms.first() {
            self.0.insert(first, (terms, payload));
        }
    }

    fn compute_xor(&self, terms: &[Term]) -> Option<Vec<u8>> {
        let (unknown_terms, payload) = self.reduce_equation(terms, vec![0; PIECE_BYTES]);
        unknown_terms.is_empty().then_some(payload)
    }
}

/// Delivers `demands` (one letter per role), and checks each decoded clip and the load in clips.
#[track_caller]
fn assert_load(demands: &str, subset_size: u32, expected_piece_count: u32, expected_load: (usize, usize)) {
    let demands: Vec<_> = demands.bytes().map(|letter| ContentId(letter.into())).collect();
    let role_count = demands.len() as u32;
    let family = CompleteFamily::new(role_count, subset_size).unwrap();
    let piece_count = family.build_layout(ContentId(0)).unwrap().source_piece_count;
    assert_eq!(piece_count, expected_piece_count);
    let clip_bytes = piece_count as usize * PIECE_BYTES;
    let generate_clip = |content: ContentId| {
        let mut clip = vec![0; clip_bytes];
        fastrand::Rng::with_seed(content.0.into()).fill(&mut clip);
        clip
    };
    let fill_cache = |role| {
        let (mut cache, mut pieces) = (Decoder::default(), Vec::new());
        for &content in &demands {
            list_pieces(&family.build_layout(content).unwrap(), Role(role), piece_count, &mut pieces);
            assert_eq!(pieces.len() as u32 * role_count, piece_count * subset_size, "a role stores t/K of each clip");
            let clip = generate_clip(content);
            for &piece in &pieces {
                cache.insert_equation(&[(content, piece)], &clip[usize::from(piece) * PIECE_BYTES..][..PIECE_BYTES]);
            }
        }
        cache
    };
    let mut phones: Vec<_> = (0..role_count).map(fill_cache).collect();

    let mut frames = Vec::new();
    for transmission in family.plan_delivery(&demands).unwrap() {
        let payload = phones[transmission.sender.0 as usize].compute_xor(&transmission.terms);
        frames.push((transmission.terms, payload.expect("the sender holds every term")));
    }
    for (phone, &content) in phones.iter_mut().zip(&demands) {
        frames.iter().for_each(|(terms, payload)| phone.insert_equation(terms, payload));
        let decode_piece = |piece| phone.compute_xor(&[(content, piece)]).expect("every piece decodes");
        assert!((0..piece_count as PieceIndex).flat_map(decode_piece).eq(generate_clip(content)));
    }
    let sent_bytes: usize = frames.iter().map(|(_, payload)| payload.len()).sum();
    assert_eq!(sent_bytes * expected_load.1, clip_bytes * expected_load.0);
}

#[test]
fn distinct_demands_have_the_ji_caire_molisch_load() {
    // The load is (K - t) / t with t * C(K, t) pieces.
    assert_load("ABC", 2, 6, (1, 2));
    assert_load("ABCD", 2, 12, (1, 1));
    assert_load("ABCD", 1, 4, (3, 1));
    assert_load("ABCDEF", 3, 60, (1, 1));
    assert_load("ABCDEFGHI", 4, 504, (5, 4));
    assert_load("ABC", 3, 3, (0, 1));
}

#[test]
fn repeated_demands_have_the_yapar_load() {
    assert_load("AABB", 2, 12, (1, 1));
    assert_load("ABAA", 2, 12, (11, 12));
    assert_load("AAAA", 2, 12, (2, 3));
}

#[test]
fn invalid_and_oversized_families_are_refused() {
    assert_eq!([(4, 0), (4, 5), (65, 2)].map(|(roles, size)| CompleteFamily::new(roles, size)), [None; 3]);
    assert_eq!(CompleteFamily::new(64, 32).unwrap().build_layout(ContentId(0)), None);
    assert_eq!(CompleteFamily::new(3, 2).unwrap().plan_delivery(&[ContentId(0)]), None);
}
