//! Three replicas, a log and scripted phones on a virtual clock. Every message takes one step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use xorcast_coding::SigningKey;
use xorcast_control::*;
use xorcast_proto::*;

use crate::venue::create_filled_state;

const STEP_MS: u64 = 10;
pub const PHONES_PER_CELL: usize = 20;

pub struct Node {
    pub replica: Replica,
    pub cells: Vec<CellController>,
    pub sessions: BTreeMap<usize, Session>,
    pub is_paused: bool,
    /// Whether its messages to phones are lost.
    pub drops_phone_output: bool,
    pub drops_proposals: bool,
    /// Replaces the committed state, to model a replica whose log lags.
    pub lagging_state: Option<VenueState>,
}

pub struct Phone {
    pub cell: CellId,
    pub epoch: Option<Epoch>,
    pub is_sharing: bool,
    pub has_placement_budget: bool,
    pub has_ignored_lease_request: bool,
    pub offers: Vec<ClipOffer>,
    pub inbox: Vec<CoordinatorMessage>,
    /// While the phone is suspended, the messages that wait for it, each with its replica.
    pub backlog: Option<Vec<(usize, CoordinatorMessage)>>,
    pub acceptances: Vec<Signed<Acceptance>>,
}

pub struct Cluster {
    pub parameters: VenueParameters,
    pub now: Timestamp,
    pub state: VenueState,
    pub nodes: Vec<Node>,
    pub phones: Vec<Phone>,
    /// Pairs of sender and receiver whose heartbeats are lost.
    pub cut_links: BTreeSet<(usize, usize)>,
    /// While it is false, proposals are lost.
    pub is_log_available: bool,
    /// Whether phones report sampled orders as sent.
    pub confirms_orders: bool,
    /// Whether new requests stay queued.
    pub defers_admissions: bool,
    /// The wait in the driver's queue that each input of a cell reports.
    pub input_wait: Duration,
    outputs: [Vec<Output>; 3],
}

pub fn create_retired_key() -> SigningKey {
    SigningKey::from_secret_bytes([0xfd; 32])
}

pub fn create_previous_key() -> SigningKey {
    SigningKey::from_secret_bytes([0xfe; 32])
}

pub fn create_signing_key() -> SigningKey {
    SigningKey::from_secret_bytes([7; 32])
}

impl Cluster {
    /// Starts six cells, and runs until each has its default planner. Phone `i` is in cell `i / PHONES_PER_CELL`.
    pub fn start() -> Self {
        let parameters = VenueParameters {
            cell_count: 6,
            phones_per_cell: PHONES_PER_CELL as u32,
            tolerated_cell_outages: 0,
            ..VenueParameters::reference(50)
        };
        let create_phone = |index| Phone {
            cell: CellId((index / PHONES_PER_CELL) as u32),
            epoch: None,
            is_sharing: true,
            has_placement_budget: true,
            has_ignored_lease_request: false,
            offers: Vec::new(),
            inbox: Vec::new(),
            backlog: None,
            acceptances: Vec::new(),
        };
        let mut cluster = Self {
            now: Timestamp(1_000_000_000),
            state: create_filled_state(&parameters, 30),
            parameters,
            nodes: Vec::new(),
            phones: (0..6 * PHONES_PER_CELL).map(create_phone).collect(),
            cut_links: BTreeSet::new(),
            is_log_available: true,
            confirms_orders: false,
            defers_admissions: false,
            input_wait: Duration::ZERO,
            outputs: Default::default(),
        };
        cluster.nodes = (0..3).map(|index| cluster.create_node(index)).collect();
        (0..3).for_each(|index| cluster.connect_all_phones(index));
        cluster.advance_ms(1000);
        cluster
    }

    pub fn create_config(&self, index: usize) -> Arc<ControlConfig> {
        let (parameters, replica) = (self.parameters.clone(), ReplicaIndex(index as u8));
        Arc::new(ControlConfig {
            parameters,
            replica,
            replica_count: 3,
            signing_key: create_signing_key(),
            report_key: create_signing_key(),
            retired_keys: vec![create_retired_key().verifying_key()],
            verifying_key: create_signing_key()
                .verifying_key()
                .with_previous_key(create_previous_key().verifying_key()),
        })
    }

    pub fn create_node(&self, index: usize) -> Node {
        let config = self.create_config(index);
        let cells = (0..6).map(|cell| CellController::new(config.clone(), CellId(cell), self.now)).collect();
        let mut replica = Replica::new(config, self.now);
        replica.set_leader(index == 2);
        Node {
            replica,
            cells,
            sessions: BTreeMap::new(),
            is_paused: false,
            drops_phone_output: false,
            drops_proposals: false,
            lagging_state: None,
        }
    }

    pub fn connect_all_phones(&mut self, replica: usize) {
        (0..self.phones.len()).for_each(|phone| _ = self.connect_phone(phone, replica));
    }

    /// Returns the phone's previous session, which the replica has not yet seen close.
    pub fn connect_phone(&mut self, phone: usize, replica: usize) -> Option<Session> {
        let session = Session::open(&self.parameters, PhoneId(phone as u64), self.now.0, &mut self.outputs[replica]);
        let previous = self.nodes[replica].sessions.insert(phone, session);
        self.send_status(phone, replica);
        previous
    }

    pub fn close_session(&mut self, session: Session, replica: usize) {
        session.close(&mut self.outputs[replica]);
    }

    pub fn move_phone(&mut self, phone: usize, cell: u32) {
        (self.phones[phone].cell, self.phones[phone].epoch) = (CellId(cell), None);
        (0..3).for_each(|replica| self.send_status(phone, replica));
    }

    pub fn send_message(&mut self, phone: usize, replica: usize, message: PhoneMessage) {
        if let Some(session) = self.nodes[replica].sessions.get_mut(&phone) {
            session.handle_message(message, &mut self.outputs[replica]).unwrap();
        }
    }

    pub fn send_to_planner(&mut self, phone: usize, message: PhoneMessage) {
        self.send_message(phone, self.phones[phone].epoch.unwrap().replica.0.into(), message);
    }

    pub fn send_request(&mut self, phone: usize, serial: u64, clip_id: &str) {
        let (serial, clip_id) = (RequestSerial(serial), clip_id.to_owned());
        self.send_to_planner(
            phone,
            PhoneMessage::Request {
                serial,
                clip_id,
                allows_low_rendition: false,
                age: Duration::ZERO,
                intact_pieces: None,
                play: None,
            },
        );
    }

    pub fn list_decisions(&self, phone: usize) -> Vec<Result<Signed<Acceptance>, RefusalReason>> {
        let get_decision = |message: &CoordinatorMessage| match message {
            CoordinatorMessage::Accepted(accepted) => Some(Ok(accepted.acceptance.clone())),
            CoordinatorMessage::Refused { reason, .. } => Some(Err(*reason)),
            _ => None,
        };
        self.phones[phone].inbox.iter().filter_map(get_decision).collect()
    }

    pub fn has_received(&self, is_match: impl FnMut(&CoordinatorMessage) -> bool) -> bool {
        self.phones.iter().flat_map(|phone| &phone.inbox).any(is_match)
    }

    /// Lists the running replicas that plan `cell`.
    pub fn list_planners(&self, cell: usize) -> Vec<usize> {
        let is_planner = |node: &Node| !node.is_paused && node.cells[cell].get_statistics().planner.is_some();
        (0..3).filter(|&index| is_planner(&self.nodes[index])).collect()
    }

    pub fn count_takeovers(&self, cell: usize) -> u64 {
        self.nodes.iter().map(|node| node.cells[cell].get_statistics().counters.takeover_count).sum()
    }

    pub fn count_planned_requests(&self, replica: usize, cell: usize) -> usize {
        self.nodes[replica].cells[cell].get_statistics().planner.map_or(0, |(_, planner)| planner.open_request_count)
    }

    pub fn advance_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.now += Duration::from_millis(STEP_MS);
            for index in 0..3 {
                if !self.nodes[index].is_paused {
                    std::mem::take(&mut self.outputs[index])
                        .into_iter()
                        .for_each(|output| self.deliver_output(index, output));
                    self.fire_timers(index);
                }
            }
        }
    }

    fn fire_timers(&mut self, index: usize) {
        let (node, outputs) = (&mut self.nodes[index], &mut self.outputs[index]);
        let state = node.lagging_state.as_ref().unwrap_or(&self.state);
        node.replica.handle_timeout(self.now, state, outputs);
        for cell in node.cells.iter_mut().filter(|cell| cell.next_timeout().is_some_and(|timeout| timeout <= self.now))
        {
            cell.handle_timeout(self.now, state, outputs);
        }
    }

    fn deliver_output(&mut self, index: usize, mut output: Output) {
        if let Output::Cell { input, .. } = &mut output {
            input.add_wait(self.input_wait);
        }
        let (node, outputs) = (&mut self.nodes[index], &mut self.outputs[index]);
        let state = node.lagging_state.as_ref().unwrap_or(&self.state);
        match output {
            Output::Phone { .. } if node.drops_phone_output => {}
            Output::Phone { phone, message } => self.handle_phone_input(phone.0 as usize, index, message),
            Output::Cell { cell, input } if self.defers_admissions => {
                node.cells[cell.0 as usize].receive_input(self.now, state, input, outputs)
            }
            Output::Cell { cell, input } => node.cells[cell.0 as usize].handle_input(self.now, state, input, outputs),
            Output::Replica(input) => node.replica.handle_input(self.now, state, input, outputs),
            Output::Heartbeat { replica, heartbeat } => {
                let receiver = usize::from(replica.0);
                if !self.cut_links.contains(&(index, receiver)) && !self.nodes[receiver].is_paused {
                    self.nodes[receiver].replica.handle_heartbeat(self.now, heartbeat, &mut self.outputs[receiver]);
                }
            }
            Output::Propose { .. } if node.drops_proposals => {}
            Output::Propose { id, command } => {
                outputs.extend(self.is_log_available.then(|| id.into_output(self.state.apply(&command))));
            }
            Output::Optimize(job) => outputs.push(job.run()),
        }
    }

    pub fn suspend_phone(&mut self, phone: usize) {
        self.phones[phone].backlog.get_or_insert_default();
    }

    pub fn resume_phone(&mut self, phone: usize) {
        for (replica, message) in self.phones[phone].backlog.take().unwrap_or_default() {
            self.handle_phone_input(phone, replica, message);
        }
    }

    fn handle_phone_input(&mut self, phone: usize, replica: usize, message: CoordinatorMessage) {
        if let Some(backlog) = &mut self.phones[phone].backlog {
            return backlog.push((replica, message));
        }
        if let CoordinatorMessage::Order(Order { round, is_result_requested: true, .. }) = message
            && self.confirms_orders
        {
            self.send_message(phone, replica, PhoneMessage::OrderResult { round, outcome: OrderOutcome::Sent });
        }
        match message {
            CoordinatorMessage::Probe => self.send_status(phone, replica),
            CoordinatorMessage::RequestLease { sent_at, .. }
            | CoordinatorMessage::Order(Order { lease_requested_at: Some(sent_at), .. }) => {
                self.renew_lease(phone, replica, sent_at)
            }
            CoordinatorMessage::Announce { cell, epoch, sent_at } if cell == self.phones[phone].cell => {
                if let Some(epoch) = self.phones[phone].epoch.filter(|&highest| highest > epoch) {
                    return self.send_message(phone, replica, PhoneMessage::Superseded { cell, epoch });
                }
                self.phones[phone].epoch = Some(epoch);
                self.send_status(phone, replica);
                self.renew_lease(phone, replica, sent_at);
                for acceptance in self.phones[phone].acceptances.clone() {
                    self.send_message(phone, replica, create_resume(acceptance));
                }
            }
            CoordinatorMessage::Accepted(ref accepted) => {
                self.phones[phone].acceptances.push(accepted.acceptance.clone());
                self.send_message(phone, replica, PhoneMessage::Progress(create_progress(&accepted.acceptance)));
            }
            _ => {}
        }
        self.phones[phone].inbox.push(message);
    }

    fn renew_lease(&mut self, phone: usize, replica: usize, requested_at: Timestamp) {
        let Phone { is_sharing, has_placement_budget, .. } = self.phones[phone];
        self.phones[phone].has_ignored_lease_request |= !is_sharing;
        if is_sharing {
            self.send_message(phone, replica, PhoneMessage::RenewLease { requested_at, has_placement_budget });
        }
    }

    pub fn send_status(&mut self, phone: usize, replica: usize) {
        self.send_message(phone, replica, PhoneMessage::Status(self.create_status(phone)));
    }

    pub fn create_status(&self, phone: usize) -> PhoneStatus {
        PhoneStatus {
            downlink_bytes_per_second: None,
            round_trip_ms: None,
            channel: None,
            planner: None,
            decode_mb_s: 300,
            cell: self.phones[phone].cell,
            has_radio: true,
            is_sharing: self.phones[phone].is_sharing,
            offers: self.phones[phone].offers.clone(),
        }
    }
}

pub fn create_progress(acceptance: &Signed<Acceptance>) -> Progress {
    let serial = acceptance.payload.request.serial;
    Progress {
        serial,
        segments: [xorcast_proto::SegmentProgress { deficit: 2000, open_fetch_piece_count: 0 }].into_iter().collect(),
        pieces: Some(PieceSet::default()),
        ..Progress::default()
    }
}

pub fn create_resume(acceptance: Signed<Acceptance>) -> PhoneMessage {
    PhoneMessage::Resume {
        progress: create_progress(&acceptance),
        acceptance: Box::new(acceptance),
        was_suspended: false,
        time_left: Duration::MAX,
    }
}
