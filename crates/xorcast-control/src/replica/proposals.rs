//! Proposes the commands of phones, a bounded number at a time, and repeats those that get no response.
//!
//! The bound keeps a fill of the whole venue from delaying admissions, which share the log.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{PhoneId, Timestamp};

use crate::{Command, Output, ProposalId};

const MAX_IN_FLIGHT_COUNT: usize = 512;
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

struct InFlightProposal {
    phone: PhoneId,
    command: Command,
    retry_at: Timestamp,
}

pub(super) struct ProposalQueue {
    /// Each phone's newest command of each kind.
    waiting_commands: FxHashMap<PhoneId, Vec<Command>>,
    /// The keys of `waiting_commands`, oldest first.
    waiting_phones: VecDeque<PhoneId>,
    in_flight: BTreeMap<u64, InFlightProposal>,
    last_serial: u64,
}

impl ProposalQueue {
    /// Serials start at the time, so that no response matches a proposal from before a restart.
    pub(super) fn new(now: Timestamp) -> Self {
        Self {
            waiting_commands: FxHashMap::default(),
            waiting_phones: VecDeque::new(),
            in_flight: BTreeMap::new(),
            last_serial: now.0,
        }
    }

    /// Proposes `command` once, outside the queue, and returns its serial.
    pub(super) fn propose_command(&mut self, command: Command, outputs: &mut Vec<Output>) -> u64 {
        self.last_serial += 1;
        outputs.push(Output::Propose { id: ProposalId { cell: None, serial: self.last_serial }, command });
        self.last_serial
    }

    pub(super) fn enqueue_command(
        &mut self,
        now: Timestamp,
        phone: PhoneId,
        command: Command,
        outputs: &mut Vec<Output>,
    ) {
        if self.in_flight.values().any(|proposal| proposal.phone == phone && proposal.command == command) {
            return;
        }
        let commands = self.waiting_commands.entry(phone).or_insert_with(|| {
            self.waiting_phones.push_back(phone);
            Vec::new()
        });
        commands.retain(|waiting| discriminant(waiting) != discriminant(&command));
        commands.push(command);
        self.fill_window(now, outputs);
    }

    /// Returns the phone and the command of the proposal with `serial`, unless it has already had a response.
    pub(super) fn complete_proposal(
        &mut self,
        now: Timestamp,
        serial: u64,
        outputs: &mut Vec<Output>,
    ) -> Option<(PhoneId, Command)> {
        let proposal = self.in_flight.remove(&serial)?;
        self.fill_window(now, outputs);
        Some((proposal.phone, proposal.command))
    }

    pub(super) fn repeat_proposals(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        for (&serial, proposal) in self.in_flight.iter_mut().filter(|(_, proposal)| now >= proposal.retry_at) {
            proposal.retry_at = now + RETRY_INTERVAL;
            outputs.push(Output::Propose { id: ProposalId { cell: None, serial }, command: proposal.command.clone() });
        }
    }

    fn fill_window(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        while self.in_flight.len() < MAX_IN_FLIGHT_COUNT
            && let Some(phone) = self.waiting_phones.pop_front()
        {
            for command in self.waiting_commands.remove(&phone).unwrap_or_default() {
                let serial = self.propose_command(command.clone(), outputs);
                self.in_flight.insert(serial, InFlightProposal { phone, command, retry_at: now + RETRY_INTERVAL });
            }
        }
    }
}
