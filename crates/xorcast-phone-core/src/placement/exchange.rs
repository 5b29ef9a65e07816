//! The one request that a phone's placement has in flight, repeated at other replicas until one answers.

use std::time::Duration;

use xorcast_proto::{EnrolmentOptions, PhoneMessage, ReplicaIndex, Timestamp};

use super::PlacementOutput;

const MIN_RETRY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RETRY_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(super) struct Exchange {
    connected_replicas: Vec<ReplicaIndex>,
    /// Receives the first attempt of the next request.
    replica: Option<ReplicaIndex>,
    request: Option<PhoneMessage>,
    /// The receiver and the expiry of the latest attempt.
    attempt: Option<(ReplicaIndex, Timestamp)>,
    retry_timeout: Duration,
}

impl Exchange {
    pub fn set_replica_connected(&mut self, replica: ReplicaIndex, is_connected: bool) {
        self.connected_replicas.retain(|&connected| connected != replica);
        self.connected_replicas.extend(is_connected.then_some(replica));
        // An attempt does not survive its connection.
        self.attempt.take_if(|(receiver, _)| *receiver == replica);
    }

    pub fn list_connected_replicas(&self) -> &[ReplicaIndex] {
        &self.connected_replicas
    }

    pub fn is_offline(&self) -> bool {
        self.connected_replicas.is_empty()
    }

    pub fn prefer_replica(&mut self, replica: ReplicaIndex) {
        self.replica = Some(replica);
    }

    pub fn is_idle(&self) -> bool {
        self.request.is_none()
    }

    pub fn is_enrolling(&self) -> bool {
        self.get_enrolment().is_some()
    }

    pub fn get_enrolment(&self) -> Option<EnrolmentOptions> {
        match self.request {
            Some(PhoneMessage::Enrol { options, .. } | PhoneMessage::RefreshAssignment { options, .. }) => {
                Some(options)
            }
            _ => None,
        }
    }

    pub fn start_request(&mut self, request: PhoneMessage) {
        (self.request, self.attempt, self.retry_timeout) = (Some(request), None, MIN_RETRY_TIMEOUT);
    }

    /// Makes the later attempts of an enrolment ask for a commit under `serial`, if it has had three without one.
    /// Returns whether it has done so.
    pub fn escalate_enrolment(&mut self, serial: u64) -> bool {
        match &mut self.request {
            Some(PhoneMessage::Enrol { options, .. } | PhoneMessage::RefreshAssignment { options, .. })
                if !options.needs_commit && self.retry_timeout == MAX_RETRY_TIMEOUT =>
            {
                (options.serial, options.needs_commit, self.attempt) = (serial, true, None);
                true
            }
            _ => false,
        }
    }

    pub fn is_reporting(&self, report_sequence: u64) -> bool {
        matches!(self.request, Some(PhoneMessage::ReportPlacement { sequence, .. }) if sequence == report_sequence)
    }

    pub fn take_request(&mut self) -> Option<PhoneMessage> {
        self.request.take()
    }

    pub fn next_timeout(&self) -> Option<Timestamp> {
        self.attempt.map(|(_, expires_at)| expires_at)
    }

    pub fn poll_send(&mut self, now: Timestamp, random: &mut fastrand::Rng) -> Option<PlacementOutput> {
        let message = self.request.as_ref().filter(|_| !self.connected_replicas.is_empty())?;
        let find_index = |replica| self.connected_replicas.iter().position(|&connected| connected == replica);
        let index = match self.attempt {
            Some((_, expires_at)) if now < expires_at => return None,
            Some((receiver, _)) => find_index(receiver).map(|index| index + 1),
            None => self.replica.and_then(find_index),
        };
        let replica_count = self.connected_replicas.len();
        let replica = self.connected_replicas[index.unwrap_or_else(|| random.usize(..replica_count)) % replica_count];
        self.replica = Some(replica);
        self.attempt = Some((replica, now + self.retry_timeout.mul_f64(1.0 + random.f64() / 2.0)));
        self.retry_timeout = (self.retry_timeout * 2).min(MAX_RETRY_TIMEOUT);
        Some(PlacementOutput::Send { replica, message: message.clone() })
    }
}
