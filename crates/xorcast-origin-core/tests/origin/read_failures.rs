//! Reads that fail for a time, as those of a closed clip do while the process has no free file descriptor.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;

use xorcast_origin_core::*;
use xorcast_proto::*;

use crate::fixture::*;

struct FailingClip {
    is_failing: AtomicBool,
}

impl ClipPieces for FailingClip {
    fn get_manifest(&self) -> &Manifest {
        CLIP.get_manifest()
    }

    fn append_piece(&self, piece: PieceIndex, output: &mut Vec<u8>) -> Result<(), DamagedPiece> {
        if self.is_failing.load(Ordering::Relaxed) { Err(DamagedPiece) } else { CLIP.append_piece(piece, output) }
    }
}

struct Source(Arc<FailingClip>);

impl PieceSource for Source {
    type Clip = FailingClip;

    fn poll_clip(&mut self, _: &Hash, _: &[PieceIndex]) -> Poll<Result<Arc<FailingClip>, FetchRejection>> {
        Poll::Ready(Ok(self.0.clone()))
    }
}

/// A phone repeats a fetch that is `Unavailable`, and only `UnknownClip` can fail its request.
#[test]
fn failed_read_is_unavailable_and_leaves_the_grant_usable() {
    let clip = Arc::new(FailingClip { is_failing: true.into() });
    let mut origin = Origin::new(START, create_config(0, 1), Source(clip.clone()));
    let mut now = START;
    let mut fetch_piece = || {
        let (grant, mut outputs) = (create_grant(1, 1, Priority::Rescue, get_time(20_000)), Vec::new());
        origin.handle_request(
            now,
            ConnectionId(1),
            verify_fetch(1, sign_grant(grant), query_pieces(0..1)),
            &mut outputs,
        );
        while origin.count_open_transfers() > 0 || outputs.is_empty() {
            now = origin.next_timeout().unwrap();
            origin.handle_timeout(now, &mut outputs);
        }
        let select_response = |output| match output {
            OriginOutput::Send { response, .. } if response != OriginResponse::Keepalive => Some(response),
            _ => None,
        };
        outputs.into_iter().find_map(select_response).unwrap()
    };
    for _ in 0..10 {
        assert_eq!(fetch_piece(), OriginResponse::Rejected { id: 1, reason: FetchRejection::Unavailable });
    }
    clip.is_failing.store(false, Ordering::Relaxed);
    assert!(matches!(fetch_piece(), OriginResponse::Symbols { .. }));
}
