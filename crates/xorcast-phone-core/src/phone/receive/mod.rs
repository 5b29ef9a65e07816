//! The receive path: from a frame to a symbol of a download. Frames are untrusted; a malformed one is ignored.

mod known_pieces;

use xorcast_coding::xor_into;
use xorcast_proto::{FrameHeader, PhoneId, PieceIndex, StripeIndex, Term, Timestamp};

use self::known_pieces::{KnownPiece, KnownPieces};
use super::Phone;
use crate::Output;
use crate::download::Download;
use crate::symbol_store::{Entry, Source, Validity};

/// Buffers of the receive path.
#[derive(Default)]
pub(super) struct SideInformation {
    symbol: Vec<u8>,
    pieces: KnownPieces,
}

impl Phone {
    /// Returns how many of `terms` a download accepts in any stripe. A frame is decoded if it has exactly one.
    pub fn count_needed_terms(&self, terms: &[Term]) -> usize {
        let stripes = 0..self.config.geometry.stripe_count;
        terms
            .iter()
            .filter(|&&term| stripes.clone().any(|stripe| self.locate_needed_symbol(term, stripe).is_some()))
            .count()
    }

    /// Returns the indexes of the download, of its segment and of the piece in it, if the segment accepts the symbol.
    fn locate_needed_symbol(&self, term: Term, stripe: StripeIndex) -> Option<(usize, usize, PieceIndex)> {
        let index = self.find_download(term.content)?;
        let download = &self.downloads[index];
        let (segment, piece) = download.map.locate_piece(term.piece);
        download.segments[segment].accepts_symbol(stripe, piece).then_some((index, segment, piece))
    }

    pub(super) fn receive_frame(&mut self, now: Timestamp, sender: PhoneId, frame: &[u8], outputs: &mut Vec<Output>) {
        let Ok((header, payload)) = FrameHeader::parse(frame) else { return };
        // An excluded sender's frames count as lost, so the planner allows for them until it quarantines the sender.
        if payload.len() != self.config.geometry.symbol_bytes as usize
            || self.downloads.iter().any(|download| download.auditor.is_excluded(sender))
        {
            return;
        }
        for request in &mut self.accepted_requests {
            if header.terms.iter().any(|term| term.content == request.content) {
                request.progress.frames.count_frame(header.round);
            }
        }
        let mut needed_terms = header.terms.iter().filter_map(|&term| {
            let (index, segment, piece) = self.locate_needed_symbol(term, header.stripe)?;
            Some((term, index, segment, piece))
        });
        let (Some((target, index, segment, piece)), None) = (needed_terms.next(), needed_terms.next()) else { return };
        if self.downloads[index].segments[segment].is_sender_withheld(sender) {
            return;
        }

        let (validity, symbol) = if header.terms.len() == 1 {
            (Validity::Unverified, payload)
        } else {
            let mut buffers = std::mem::take(&mut self.side_information);
            let validity = self.cancel_known_terms(&header, target, payload, &mut buffers, outputs);
            self.side_information = buffers;
            let Some(validity) = validity else { return };
            (validity, &self.side_information.symbol[..])
        };
        let entry = Entry { piece, source: self.classify_source(sender, &header, target), validity, sender };
        let Download { segments, auditor, .. } = &mut self.downloads[index];
        segments[segment].audit.has_unchecked_suspects |= auditor.is_suspect(sender);
        let store = &mut segments[segment].store;
        if let Err(error) = store.append_symbol(header.stripe, entry, symbol) {
            self.fail_requests(now, target.content, error.into(), outputs);
        } else if store.get_stripe_deficit(header.stripe) == 0 {
            if store.get_deficit() == 0 {
                self.report_progress(now, target.content, outputs);
            }
            self.advance_downloads(now, outputs);
        }
    }

    /// A phone also receives its own frames. They are no peer traffic: their `target` is a piece that the phone has
    /// fetched as a relay before the download started, or has stored since.
    fn classify_source(&self, sender: PhoneId, header: &FrameHeader, target: Term) -> Source {
        if sender == self.config.phone {
            if self.retained.has_fetched_as_relay(target) { Source::Relayed } else { Source::Cache }
        } else if header.terms.iter().any(|term| term.content != target.content) {
            Source::Xor
        } else {
            Source::Plain
        }
    }

    /// Computes the symbol of `target` in `buffers.symbol`. Returns `None` if another term is unknown.
    fn cancel_known_terms(
        &self,
        header: &FrameHeader,
        target: Term,
        payload: &[u8],
        buffers: &mut SideInformation,
        outputs: &mut Vec<Output>,
    ) -> Option<Validity> {
        payload.clone_into(&mut buffers.symbol);
        let mut validity = Validity::Unverified;
        for &term in header.terms.iter().filter(|&&term| term != target) {
            let known = buffers.pieces.select_slot(term, header.stripe, self.config.geometry);
            let (symbol, is_verified) = self.read_known_symbol(term, header.stripe, known, outputs)?;
            xor_into(&mut buffers.symbol, symbol);
            if !is_verified {
                validity = Validity::Unattributable;
            }
        }
        Some(validity)
    }

    /// Returns a symbol of `term` and whether it is verified.
    fn read_known_symbol<'a>(
        &self,
        term: Term,
        stripe: StripeIndex,
        known: &'a mut KnownPiece,
        outputs: &mut Vec<Output>,
    ) -> Option<(&'a [u8], bool)> {
        if known.term != Some(term) {
            known.term = self.read_verified_piece(term, &mut known.data, outputs).then_some(term);
        }
        let symbol_bytes = self.config.geometry.symbol_bytes as usize;
        let symbol = &mut known.data[usize::from(stripe) * symbol_bytes..][..symbol_bytes];
        if known.term.is_some() {
            return Some((symbol, true));
        }
        let (store, local_piece) = self.downloads[self.find_download(term.content)?].locate_store(term.piece);
        let validity = store.read_symbol(stripe, local_piece, symbol)?;
        Some((symbol, validity == Validity::Verified))
    }
}
