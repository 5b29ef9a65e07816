//! The receiving side of placement over the radio.
//!
//! During a live match, a phone with a radio link does not download its missing pieces. It tells the planner which
//! clip versions it lacks, and collects their pieces from the frames that follow each poll. A complete collection
//! becomes a [`PlacementOutput::Store`]. Frames are untrusted, and nothing is durable before that.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use xorcast_proto::timing::FALLBACK_TIMEOUT;
use xorcast_proto::{
    ContentId, FILL_DEMAND_INTERVAL, FillCommand, FillReport, FrameHeader, MAX_COLLECTIONS, PhoneId, PhoneMessage,
    PieceIndex, PieceListRange, PieceSet, ReplicaIndex, Timestamp,
};
use xorcast_radio_core::{RadioCommand, RadioEvent};

use super::collection::Collection;
use super::{Placement, PlacementOutput};
use crate::Buffer;

/// The phone ignores the frames of at most this many senders. It forgets the oldest first.
const MAX_EXCLUDED_SENDERS: usize = 128;
/// A busy cell polls nobody, so the interval between unanswered demands doubles this many times.
const MAX_DOUBLING_COUNT: u32 = 2;
/// Pieces arrive one clip at a time. Their reports, each a Raft entry, are at least this far apart.
const REPORT_INTERVAL: Duration = Duration::from_secs(15);
/// The same for a version that was published during the match.
const LIVE_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// After the loss of its link, a phone waits this long for the radio before it uses the origin.
const OUTAGE_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// Within that period, a demand that has found no sharer is repeated after this long.
const OUTAGE_DEMAND_INTERVAL: Duration = Duration::from_secs(1);
/// A phone with missing pieces that reaches only standbys uses the origin after this long. A takeover takes less.
const PLANNER_GRACE_PERIOD: Duration = FALLBACK_TIMEOUT.saturating_mul(2);
/// For this long after a suspension, the phone ignores polls and sends no demand. The polls that have waited for it can
/// be from before a burst, and it can need a new connection and a new assignment.
const RESUMPTION_DELAY: Duration = Duration::from_secs(1).saturating_add(super::MAX_ENROLMENT_DELAY);

/// Returns a temporary buffer for the given number of bytes, as [`crate::Storage::create_buffer`] does.
pub type BufferFactory = Box<dyn Fn(u64) -> io::Result<Arc<dyn Buffer>> + Send>;

#[derive(Default)]
pub(super) struct RadioFill {
    has_link: bool,
    /// The link has ended since the last poll of the outputs.
    has_lost_link: bool,
    /// The end of the current [`OUTAGE_GRACE_PERIOD`]. A further loss does not extend it.
    pub grace_period_ends_at: Option<Timestamp>,
    /// The planner has answered the demand of the current assignment with [`FillCommand::UseOrigin`].
    pub is_origin_ordered: bool,
    /// The planner while it is connected.
    planner: Option<ReplicaIndex>,
    is_planner_disconnected: bool,
    /// The end of the current [`PLANNER_GRACE_PERIOD`].
    pub planner_timeout_at: Option<Timestamp>,
    /// That period has ended, and the planner is still disconnected.
    has_planner_timed_out: bool,
    /// The sender of the unrequested assignment that is applied next.
    pub announcing_planner: Option<ReplicaIndex>,
    /// The receiver of the last `Missing`.
    polling_planner: Option<ReplicaIndex>,
    /// The phone has answered a poll since the last poll of the outputs.
    pub has_answered_poll: bool,
    /// Least recently polled first.
    collections: Vec<Collection>,
    /// The version that the driver is storing.
    stored_content: Option<ContentId>,
    /// Every demand names them, because the planner may have changed since the previous one.
    excluded_senders: Vec<PhoneId>,
    /// The planner's copy of the demand may lack a version, or the phone may no longer store.
    pub has_demand_changed: bool,
    /// Present while the last demand that was sent is not empty.
    pub repeat_demand_at: Option<Timestamp>,
    /// Demands since the last poll or change.
    repeat_count: u32,
    /// The end of the current [`RESUMPTION_DELAY`].
    pub resumption_ends_at: Option<Timestamp>,
    /// No poll has arrived since the last suspension. Most apps resume in a burst, so the demands are then rare at once.
    is_unpolled_since_resumption: bool,
    outputs: Vec<PlacementOutput>,
}

impl RadioFill {
    fn find_index(&self, content: ContentId) -> Option<usize> {
        self.collections.iter().position(|collection| collection.get_content() == content)
    }

    fn subscribe_to_pieces(&mut self, content: ContentId, pieces: PieceSet) {
        self.outputs.push(PlacementOutput::Radio(RadioCommand::SubscribePieces { content, pieces }));
    }

    fn send_answer(&mut self, content: ContentId, pieces: Vec<PieceIndex>) {
        let message = PhoneMessage::Fill(FillReport::Missing { content, pieces });
        self.outputs.extend(self.polling_planner.map(|replica| PlacementOutput::Send { replica, message }));
    }

    fn remove_collection(&mut self, index: usize) {
        let content = self.collections.remove(index).get_content();
        self.subscribe_to_pieces(content, PieceSet::default());
    }
}

impl Placement {
    /// Returns whether the event requires a call of [`Self::poll_outputs`].
    pub fn handle_radio_event(&mut self, event: RadioEvent<'_>) -> bool {
        match event {
            RadioEvent::Cell(cell) => {
                self.radio.has_lost_link |= self.radio.has_link && cell.is_none();
                (self.radio.has_link, self.radio.has_demand_changed) = (cell.is_some(), true);
                true
            }
            RadioEvent::Frame { sender, frame } if self.is_collecting() => self.receive_frame(sender, frame),
            _ => false,
        }
    }

    /// Call it when the app runs again after a suspension, before passing the messages that have arrived meanwhile.
    pub fn handle_resumption(&mut self, now: Timestamp) {
        let radio = &mut self.radio;
        (radio.resumption_ends_at, radio.is_unpolled_since_resumption) = (Some(now + RESUMPTION_DELAY), true);
        // The planner forgets the demand of a phone that has missed a poll.
        radio.has_demand_changed = true;
    }

    /// While this is `false`, the phone ignores all frames.
    pub fn is_collecting(&self) -> bool {
        !self.radio.collections.is_empty()
    }

    /// Returns the pieces of `content` that the phone lacks, as a [`PlacementOutput::Store`] would have them now.
    pub fn find_missing_range(&self, content: ContentId) -> Option<PieceListRange> {
        let positions = self.plan.find_range(content)?.list_range.clone();
        Some(PieceListRange { content, role: self.plan.role, positions })
    }

    fn receive_frame(&mut self, sender: PhoneId, frame: &[u8]) -> bool {
        let radio = &mut self.radio;
        let Ok((FrameHeader { stripe, terms, .. }, symbol)) = FrameHeader::parse(frame) else { return false };
        let [term] = terms[..] else { return false };
        let Some(index) = radio.find_index(term.content).filter(|_| !radio.excluded_senders.contains(&sender)) else {
            return false;
        };
        let collection = &mut radio.collections[index];
        // After a failed write the symbol is still missing, as if the frame had been lost.
        !collection.is_complete()
            && collection.add_symbol(sender, term.piece, stripe, symbol).is_ok()
            && collection.is_complete()
    }

    /// Returns whether the missing pieces come from the radio instead of the origin.
    pub(super) fn is_filling_by_radio(&self) -> bool {
        let radio = &self.radio;
        self.plan.is_live()
            && (radio.has_link || radio.grace_period_ends_at.is_some())
            && !radio.is_origin_ordered
            && !radio.has_planner_timed_out
    }

    /// The driver passes the phone's planner, or `None` unless that is connected, before each [`Self::poll_outputs`].
    pub fn set_connected_planner(&mut self, planner: Option<ReplicaIndex>) {
        (self.radio.planner, self.radio.is_planner_disconnected) = (planner, planner.is_none());
    }

    /// Only a request causes a takeover, so a demand that cannot reach the planner would otherwise wait without a limit.
    fn update_planner_timeout(&mut self, now: Timestamp) {
        let is_waiting = self.radio.is_planner_disconnected
            && !self.exchange.is_offline()
            && self.is_fill_allowed
            && self.is_filling_by_radio()
            && self.radio.has_link
            && self.plan.list_contents().next().is_some();
        let radio = &mut self.radio;
        radio.planner_timeout_at = is_waiting.then(|| radio.planner_timeout_at.unwrap_or(now + PLANNER_GRACE_PERIOD));
        let has_timed_out = radio.planner_timeout_at.take_if(|time| *time <= now).is_some()
            || (radio.has_planner_timed_out && radio.is_planner_disconnected);
        radio.has_demand_changed |= std::mem::replace(&mut radio.has_planner_timed_out, has_timed_out) != has_timed_out;
    }

    pub(super) fn handle_fill_command(&mut self, now: Timestamp, replica: ReplicaIndex, command: FillCommand) {
        let FillCommand::Poll(content) = command else {
            let radio = &mut self.radio;
            match radio.grace_period_ends_at {
                // The cell's sharers may have lost their links too.
                Some(_) => radio.repeat_demand_at = radio.repeat_demand_at.map(|_| now + OUTAGE_DEMAND_INTERVAL),
                None => (radio.is_origin_ordered, radio.has_demand_changed) = (true, true),
            }
            return;
        };
        // An answer would withdraw pieces for a broadcast that may not follow.
        if self.radio.resumption_ends_at.is_some_and(|time| now < time) {
            return;
        }
        self.radio.is_unpolled_since_resumption = false;
        let pieces = self.open_collection(content).map(Collection::list_missing_pieces).unwrap_or_default();
        let radio = &mut self.radio;
        (radio.repeat_demand_at, radio.repeat_count) = (radio.repeat_demand_at.map(|_| now + FILL_DEMAND_INTERVAL), 0);
        if !pieces.is_empty() {
            radio.subscribe_to_pieces(content, pieces.iter().copied().collect());
        }
        (radio.polling_planner, radio.has_answered_poll) = (Some(replica), true);
        radio.send_answer(content, pieces);
    }

    /// The planner is about to broadcast the new versions of an assignment that it has sent, so the phone saves it the poll.
    pub(super) fn volunteer_answers(&mut self, now: Timestamp) {
        let Some(planner) = self.radio.announcing_planner.take().filter(|_| self.can_collect()) else { return };
        let is_new =
            |&content: &ContentId| self.plan.is_live_content(content) && self.radio.find_index(content).is_none();
        let free_count = MAX_COLLECTIONS - self.radio.collections.len();
        for content in Vec::from_iter(self.plan.list_contents().filter(is_new).take(free_count)) {
            self.handle_fill_command(now, planner, FillCommand::Poll(content));
        }
    }

    fn can_collect(&self) -> bool {
        self.is_fill_allowed && self.is_filling_by_radio() && self.radio.has_link
    }

    /// Returns whether the phone collects pieces, and has none to store yet.
    pub(super) fn is_awaiting_frames(&self) -> bool {
        self.is_collecting() && !self.radio.collections.iter().any(Collection::is_complete)
    }

    /// Returns `None` if the phone lacks no piece of `content`, or cannot collect them now. In that case it lists
    /// `content` in a later demand.
    fn open_collection(&mut self, content: ContentId) -> Option<&Collection> {
        let can_collect = self.can_collect();
        let range = self.plan.find_range(content).filter(|_| can_collect)?.clone();
        let radio = &mut self.radio;
        let collection = match radio.find_index(content) {
            Some(index) => radio.collections.remove(index),
            None => {
                if radio.collections.len() == MAX_COLLECTIONS {
                    radio.remove_collection(radio.collections.iter().position(|other| !other.is_complete())?);
                }
                let geometry = self.config.payload_geometry;
                let buffer = (self.create_buffer)(range.list_range.len() as u64 * geometry.piece_bytes()).ok()?;
                Collection::new(self.plan.role, range, geometry, buffer)
            }
        };
        radio.collections.push(collection);
        self.is_space_needed = true;
        self.radio.collections.last()
    }

    /// Ends a [`PlacementOutput::Store`], as [`Self::finish_download`] ends a download. `wrong_pieces` do not match
    /// the origin's hashes, and are collected again.
    pub fn finish_store(
        &mut self,
        now: Timestamp,
        stored_piece_count: u32,
        wrong_pieces: &[PieceIndex],
        has_failed: bool,
    ) {
        let is_live_content = self.radio.stored_content.is_some_and(|content| self.plan.is_live_content(content));
        let due_at = self.last_growth_report_at + if is_live_content { LIVE_REPORT_INTERVAL } else { REPORT_INTERVAL };
        self.report_at = if self.inventory.has_changes() { self.report_at.min(due_at) } else { due_at };
        self.record_stored(now, stored_piece_count, has_failed);
        let radio = &mut self.radio;
        // It shares the packet of the report, and saves the planner a poll.
        if let Some(content) =
            radio.stored_content.filter(|&content| is_live_content && self.plan.find_range(content).is_none())
        {
            radio.send_answer(content, Vec::new());
            radio.repeat_demand_at.take_if(|_| self.plan.list_contents().next().is_none());
        }
        let Some(index) = radio.stored_content.take().and_then(|content| radio.find_index(content)) else { return };
        for sender in wrong_pieces.iter().filter_map(|&piece| radio.collections[index].discard_piece(piece)) {
            if !radio.excluded_senders.contains(&sender) {
                radio.excluded_senders.push(sender);
            }
        }
        radio.excluded_senders.drain(..radio.excluded_senders.len().saturating_sub(MAX_EXCLUDED_SENDERS));
        radio.has_demand_changed |= !wrong_pieces.is_empty();
    }

    pub(super) fn poll_radio(&mut self, now: Timestamp, outputs: &mut Vec<PlacementOutput>) {
        self.radio.grace_period_ends_at.take_if(|time| *time <= now);
        if std::mem::take(&mut self.radio.has_lost_link) {
            self.radio.grace_period_ends_at.get_or_insert(now + OUTAGE_GRACE_PERIOD);
        }
        self.update_planner_timeout(now);
        let is_active = self.is_fill_allowed && self.is_filling_by_radio();
        for index in (0..self.radio.collections.len()).rev() {
            let collection = &self.radio.collections[index];
            let range = self.plan.find_range(collection.get_content()).filter(|_| is_active);
            if !range.is_some_and(|range| collection.covers_range(self.plan.role, range)) {
                self.radio.remove_collection(index);
            }
        }
        self.is_space_needed |= self.radio.collections.iter().any(Collection::is_complete);
        outputs.append(&mut self.radio.outputs);
        self.radio.resumption_ends_at.take_if(|time| *time <= now);
        let is_demand_due =
            self.radio.has_demand_changed || self.radio.repeat_demand_at.is_some_and(|time| time <= now);
        if is_demand_due && self.radio.resumption_ends_at.is_none() {
            self.send_demand(now, is_active && self.radio.has_link, outputs);
        }
        if !self.is_downloading
            && self.is_download_permitted()
            && let Some(collection) = self.radio.collections.iter().find(|collection| collection.is_complete())
            && let Some(batch) =
                self.plan.build_content_batch(collection.get_content(), self.inventory.measure_free_space(&self.config))
        {
            (self.is_downloading, self.radio.stored_content) = (true, Some(collection.get_content()));
            outputs.push(PlacementOutput::Store(batch, collection.get_received_pieces()));
        }
    }

    fn send_demand(&mut self, now: Timestamp, is_active: bool, outputs: &mut Vec<PlacementOutput>) {
        let radio = &mut self.radio;
        let contents: Vec<_> = self.plan.list_contents().take_while(|_| is_active).collect();
        let has_changed = std::mem::take(&mut radio.has_demand_changed);
        let repeat_count = if has_changed { 0 } else { (radio.repeat_count + 1).min(MAX_DOUBLING_COUNT) };
        radio.repeat_count = if radio.is_unpolled_since_resumption { MAX_DOUBLING_COUNT } else { repeat_count };
        let repeat_at = (!contents.is_empty()).then_some(now + FILL_DEMAND_INTERVAL * (1 << radio.repeat_count));
        if std::mem::replace(&mut radio.repeat_demand_at, repeat_at).or(repeat_at).is_some() {
            let wrong_senders = radio.excluded_senders.clone();
            let message = PhoneMessage::Fill(FillReport::Demand { contents, wrong_senders });
            // A standby keeps no demand. After a move, the planner is unknown until the new cell's `Announce`.
            let planner = radio.planner;
            let replicas = self.exchange.list_connected_replicas().iter();
            let replicas = replicas.filter(|&&replica| planner.is_none_or(|planner| planner == replica));
            outputs.extend(replicas.map(|&replica| PlacementOutput::Send { replica, message: message.clone() }));
        }
    }
}
