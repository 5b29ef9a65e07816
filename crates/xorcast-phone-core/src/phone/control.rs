//! The connections to the replicas: epochs, status reports, and detection of an unresponsive planner.

use std::time::Duration;

use xorcast_proto::timing::{FALLBACK_TIMEOUT, PLANNER_TIMEOUT, PROGRESS_INTERVAL};
use xorcast_proto::{
    CellId, CoordinatorMessage, Epoch, MAX_OPEN_REQUESTS_PER_PHONE, PhoneMessage, PhoneStatus, ProgressPace,
    ReplicaIndex, RequestSerial, Timestamp,
};

use super::Phone;
use crate::Output;
use crate::planner_clock::{MAX_CLOCK_DRIFT, PlannerClock};

/// A request has been waiting for a reply of the planner.
#[derive(Clone, Copy)]
struct Silence {
    started_at: Timestamp,
    next_report_at: Timestamp,
}

/// A `Close` that no planner may have received.
struct RecentClose {
    serial: RequestSerial,
    sent_at: Option<Timestamp>,
}

#[derive(Default)]
pub(super) struct PlannerLink {
    connected_replicas: Vec<ReplicaIndex>,
    /// The highest epoch seen for the phone's cell.
    epoch: Option<Epoch>,
    /// The planner's time in its last `Announce`, and the phone's time when it arrived.
    announcement_times: Option<(Timestamp, Timestamp)>,
    pub planner_clock: PlannerClock,
    pub progress_pace: ProgressPace,
    /// From the planner's last `ProgressAck`. While it is 0, the phone omits no report and no acknowledgment.
    pub ack_interval: Duration,
    /// The measured round trip beyond the venue's. No reply is expected within it.
    pub extra_delay: Duration,
    silence: Option<Silence>,
    recent_closes: Vec<RecentClose>,
}

impl PlannerLink {
    pub fn get_timeout(&self) -> Option<Timestamp> {
        self.silence.map(|silence| silence.next_report_at)
    }

    pub fn get_planner(&self) -> Option<ReplicaIndex> {
        self.epoch.map(|epoch| epoch.replica)
    }

    /// Returns the latest time on the phone's clock that can correspond to `time`, a future time of the planner.
    pub fn convert_planner_time(&self, now: Timestamp, time: Timestamp) -> Option<Timestamp> {
        let (sent_at, received_at) = self.announcement_times?;
        Some(received_at + (time - sent_at) + (now - received_at).mul_f64(MAX_CLOCK_DRIFT))
    }

    /// Returns whether `replica` is connected; otherwise the message is dropped.
    pub fn send_to_replica(&self, replica: ReplicaIndex, message: PhoneMessage, outputs: &mut Vec<Output>) -> bool {
        let is_connected = self.connected_replicas.contains(&replica);
        if is_connected {
            outputs.push(Output::SendToReplica { replica, message });
        }
        is_connected
    }

    pub fn send_to_planner(&self, message: PhoneMessage, outputs: &mut Vec<Output>) -> bool {
        self.get_planner().is_some_and(|planner| self.send_to_replica(planner, message, outputs))
    }

    pub fn send_to_all_replicas(&self, message: &PhoneMessage, outputs: &mut Vec<Output>) {
        self.connected_replicas.iter().for_each(|&replica| _ = self.send_to_replica(replica, message.clone(), outputs));
    }

    /// Sends `Close`, and repeats it on the next connection or to the next planner, unless the current one outlives it.
    pub fn send_close(&mut self, now: Timestamp, serial: RequestSerial, outputs: &mut Vec<Output>) {
        let is_sent = self.send_to_planner(PhoneMessage::Close { serial }, outputs);
        if self.recent_closes.len() == MAX_OPEN_REQUESTS_PER_PHONE {
            self.recent_closes.remove(0);
        }
        self.recent_closes.push(RecentClose { serial, sent_at: is_sent.then_some(now) });
    }

    fn repeat_closes(&mut self, outputs: &mut Vec<Output>) {
        for RecentClose { serial, .. } in std::mem::take(&mut self.recent_closes) {
            self.send_to_planner(PhoneMessage::Close { serial }, outputs);
        }
    }

    /// The planner has just replied, so it has committed each `Close` that is older than [`FALLBACK_TIMEOUT`].
    /// The age alone shows nothing, because a partition can last any time.
    fn remove_delivered_closes(&mut self, now: Timestamp) {
        self.recent_closes.retain(|close| close.sent_at.is_none_or(|sent_at| now - sent_at <= FALLBACK_TIMEOUT));
    }

    pub fn stop_expecting_reply(&mut self) {
        self.silence = None;
    }

    /// Returns how long a request has been waiting for a reply of any planner.
    pub fn get_silence_duration(&self, now: Timestamp) -> Duration {
        self.silence.map_or(Duration::ZERO, |silence| now - silence.started_at)
    }
}

impl Phone {
    pub(super) fn expect_reply(&mut self, now: Timestamp) {
        self.expect_deferred_reply(now, Duration::ZERO);
    }

    /// The phone has not asked for `deferral`. That time counts toward its own fetches, but not against the planner.
    pub(super) fn expect_deferred_reply(&mut self, now: Timestamp, deferral: Duration) {
        let expected_at = now + self.link.extra_delay + self.fetcher.get_congestion_delay(now);
        let silence = Silence { started_at: expected_at - deferral, next_report_at: expected_at + PLANNER_TIMEOUT };
        self.link.silence.get_or_insert(silence);
    }

    /// Returns the radio's cell, or the ticket's cell without a radio link.
    pub fn get_cell(&self) -> CellId {
        self.radio_cell.unwrap_or(self.config.ticket_cell)
    }

    /// Returns the highest epoch announced for the phone's cell.
    pub fn get_epoch(&self) -> Option<Epoch> {
        self.link.epoch
    }

    /// Returns whether the phone knows its cell's planner, and has a connection to it.
    pub fn is_planner_connected(&self) -> bool {
        self.link.get_planner().is_some_and(|planner| self.link.connected_replicas.contains(&planner))
    }

    /// Returns whether the driver must drop `message`, because it directs the fill and `replica` is not the planner.
    /// A partitioned planner loses its sharers, and would send every phone to the origin.
    pub fn is_stale_fill_command(&self, replica: ReplicaIndex, message: &CoordinatorMessage) -> bool {
        matches!(message, CoordinatorMessage::Fill(_)) && self.link.get_planner() != Some(replica)
    }

    pub fn get_status(&self) -> PhoneStatus {
        let (cell, has_radio) = (self.get_cell(), self.radio_cell.is_some());
        PhoneStatus {
            cell,
            has_radio,
            planner: self.link.get_planner().filter(|_| self.is_planner_connected()),
            is_sharing: self.is_sharing(),
            decode_mb_s: self.decode_rate.get_mb_s(),
            offers: self.retained.list_offers(),
            downlink_bytes_per_second: self.link_meter.get_bytes_per_second(),
            round_trip_ms: self.link_meter.get_round_trip().map(|time| time.as_millis().try_into().unwrap_or(u32::MAX)),
            channel: self.get_channel(),
        }
    }

    pub fn handle_replica_connected(&mut self, now: Timestamp, replica: ReplicaIndex, outputs: &mut Vec<Output>) {
        self.handle_replica_disconnected(replica);
        self.link.connected_replicas.push(replica);
        self.send_status(replica, outputs);
        self.repeat_suspension_notice(replica, outputs);
        if self.link.get_planner() == Some(replica) {
            self.synchronize_planner(now, outputs);
        }
    }

    pub fn handle_replica_disconnected(&mut self, replica: ReplicaIndex) {
        self.link.connected_replicas.retain(|&connected| connected != replica);
    }

    /// The messages about placement are ignored.
    pub fn handle_coordinator_message(
        &mut self,
        now: Timestamp,
        replica: ReplicaIndex,
        message: CoordinatorMessage,
        outputs: &mut Vec<Output>,
    ) {
        // Orders, grants and probes do not show that the planner hears this phone, so they are not replies.
        match message {
            CoordinatorMessage::Order(order) => return self.handle_order(now, replica, order, Duration::ZERO, outputs),
            CoordinatorMessage::DelayedOrder { order, delay } => {
                return self.handle_order(now, replica, order, delay, outputs);
            }
            CoordinatorMessage::Fetch { grant, pieces } => {
                return self.start_granted_fetch(now, replica, *grant, pieces, outputs);
            }
            CoordinatorMessage::Prefetch(grant) => return self.handle_prefetch_grant(now, *grant, outputs),
            CoordinatorMessage::SuspectSenders { senders } => return self.suspect_senders(now, &senders, outputs),
            CoordinatorMessage::RequestsRecorded { sequence } => return self.reporter.handle_recorded(now, sequence),
            CoordinatorMessage::RepeatReports { sent_at } => return self.reporter.schedule_repetition(now, sent_at),
            CoordinatorMessage::ReleaseCopies { contents } => {
                return self.delete_released_copies(replica, &contents, outputs);
            }
            CoordinatorMessage::Probe => return self.send_status(replica, outputs),
            CoordinatorMessage::CheckConnection { replica } => return self.send_status(replica, outputs),
            CoordinatorMessage::SetProgressPace(pace) => self.link.progress_pace = pace,
            CoordinatorMessage::RequestLease { sent_at, .. } => {
                if self.link.get_planner() == Some(replica) {
                    self.link.planner_clock.record_message(now, sent_at);
                }
                return self.renew_lease(replica, sent_at, outputs);
            }
            CoordinatorMessage::Announce { cell, epoch, sent_at } => {
                if !self.adopt_epoch(now, replica, (cell, epoch), Some(sent_at), outputs) {
                    return;
                }
                self.link.announcement_times = Some((sent_at, now));
                self.reporter.replica_time = Some((sent_at, now));
                self.link.planner_clock.record_message(now, sent_at);
            }
            CoordinatorMessage::Accepted(accepted) => self.handle_accepted(now, replica, *accepted, outputs),
            CoordinatorMessage::Rescheduled(acceptance) => self.handle_rescheduled(now, replica, acceptance, outputs),
            CoordinatorMessage::RenewalRejected(acceptance) => {
                self.handle_renewal_rejected(now, replica, &acceptance, outputs);
            }
            CoordinatorMessage::Refused { serial, reason, retry_after } => {
                self.handle_refused(now, replica, serial, reason, retry_after, outputs);
            }
            CoordinatorMessage::ProgressAck { epoch, serial, is_piece_set_requested, ack_interval } => {
                if Some(epoch) != self.link.epoch {
                    return;
                }
                self.link.ack_interval = ack_interval.unwrap_or(self.link.ack_interval);
                self.handle_progress_ack(now, serial, is_piece_set_requested, outputs);
            }
            _ => return,
        }
        if self.link.get_planner() == Some(replica) {
            self.link.stop_expecting_reply();
            self.link.remove_delivered_closes(now);
            if !self.undecided_requests.is_empty() {
                self.expect_reply(now);
            }
        }
    }

    /// Returns whether `epoch` is now the phone's. If so, the planner receives the phone's whole state.
    pub(super) fn adopt_epoch(
        &mut self,
        now: Timestamp,
        replica: ReplicaIndex,
        (cell, epoch): (CellId, Epoch),
        lease_requested_at: Option<Timestamp>,
        outputs: &mut Vec<Output>,
    ) -> bool {
        if cell != self.get_cell() {
            return false;
        }
        // The replicas cannot exceed an epoch from before a large correction of their clocks.
        let is_void = |highest: Epoch| {
            lease_requested_at
                .is_some_and(|sent_at| !highest.is_plausible_at(sent_at) && epoch.is_plausible_at(sent_at))
        };
        if let Some(highest) = self.link.epoch.filter(|&highest| highest > epoch && !is_void(highest)) {
            self.link.send_to_replica(replica, PhoneMessage::Superseded { cell, epoch: highest }, outputs);
            return false;
        }
        let is_new_planner = self.link.epoch != Some(epoch);
        if is_new_planner {
            self.link.planner_clock = PlannerClock::default();
            self.end_former_grants(now, outputs);
        }
        (self.link.epoch, self.link.progress_pace) = (Some(epoch), ProgressPace::Normal);
        self.link.ack_interval = Duration::ZERO;
        self.send_status(replica, outputs);
        lease_requested_at.into_iter().for_each(|requested_at| self.renew_lease(replica, requested_at, outputs));
        self.repeat_suspension_notice(replica, outputs);
        self.synchronize_planner(now, outputs);
        if is_new_planner && self.is_sharing() {
            self.report_fetched_pieces(outputs);
        }
        true
    }

    fn synchronize_planner(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        self.link.repeat_closes(outputs);
        self.repeat_requests(now, outputs);
    }

    pub(super) fn change_cell(&mut self, now: Timestamp, radio_cell: Option<CellId>, outputs: &mut Vec<Output>) {
        let previous_cell = self.get_cell();
        let previous_radio_cell = std::mem::replace(&mut self.radio_cell, radio_cell);
        if previous_radio_cell == radio_cell {
            return;
        }
        if previous_radio_cell.is_none() && !self.downloads.is_empty() {
            self.update_subscriptions(outputs);
        }
        self.decline_unconfirmed_orders(outputs);
        if self.get_cell() != previous_cell {
            self.link.epoch = None;
        }
        if !self.update_sharing(now, outputs) {
            self.broadcast_status(outputs);
        }
    }

    /// The first attempt goes to the planner, and the next ones to the other connected replicas in turn.
    pub(super) fn send_request_reports(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        let Some((message, attempt_index)) = self.reporter.poll_message(now) else { return };
        let replicas = &self.link.connected_replicas;
        let first_index = replicas.iter().position(|&replica| Some(replica) == self.link.get_planner()).unwrap_or(0);
        if let Some(index) = (first_index + attempt_index).checked_rem(replicas.len()) {
            outputs.push(Output::SendToReplica { replica: replicas[index], message });
        }
    }

    /// The status is idempotent, so a driver can send it to test a connection.
    pub fn send_status(&self, replica: ReplicaIndex, outputs: &mut Vec<Output>) {
        self.link.send_to_replica(replica, PhoneMessage::Status(self.get_status()), outputs);
    }

    pub(super) fn broadcast_status(&self, outputs: &mut Vec<Output>) {
        self.link.send_to_all_replicas(&PhoneMessage::Status(self.get_status()), outputs);
    }

    pub(super) fn report_unresponsive_planner(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        let Some(silence) = self.link.silence.as_mut().filter(|silence| silence.next_report_at <= now) else { return };
        // This timer also starts the fallback.
        let fallback_at = Some(silence.started_at + FALLBACK_TIMEOUT).filter(|&time| time > now);
        silence.next_report_at = fallback_at.into_iter().fold(now + PROGRESS_INTERVAL, Ord::min);
        let message = PhoneMessage::PlannerUnresponsive { cell: self.get_cell(), epoch: self.link.epoch };
        for &replica in &self.link.connected_replicas {
            if Some(replica) != self.link.get_planner() {
                self.link.send_to_replica(replica, message.clone(), outputs);
            }
        }
    }
}
