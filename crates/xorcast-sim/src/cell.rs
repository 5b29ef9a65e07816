//! One radio cell, the unit of parallel work: its bus, the phones in it, and each replica's controller for it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_control::CellController;
use xorcast_phone_core::JobWorkspace;
use xorcast_proto::{CellId, PhoneId, ReplicaIndex, Timestamp, to_bytes_per_second};
use xorcast_radio::{Bus, BusConfig, BusSink, RadioEvent, Station};
use xorcast_workload::{EventKind, FrameRecord, OrderRecord};

use crate::context::{Context, to_seconds};
use crate::coordinator::ClusterView;
use crate::message::{Mailbox, Message, Outbox, PhoneInput, find_next_time};
use crate::phone::{PhoneNode, select_polling_phones};
use crate::planner_thread::PlannerThread;
use crate::runtime::{Records, Runtime};
use crate::statistics::{Counters, IdleGap};

pub(crate) struct Cell<'a> {
    pub phones: FxHashMap<PhoneId, Box<PhoneNode>>,
    pub runtime: Runtime<'a>,
    bus: Bus,
    bus_mbit_s: f64,
    /// Indexed by replica; `None` while the replica is not ready.
    controllers: Vec<Option<CellController>>,
    /// Parallels `controllers`; `None` if planning takes no time.
    threads: Vec<Option<PlannerThread>>,
    idle_time_s: f64,
}

/// A phone between two cells.
pub(crate) struct MovingPhone {
    node: Box<PhoneNode>,
    station: Option<Station>,
    messages: Outbox,
}

impl<'a> Cell<'a> {
    pub fn new(context: &'a Context<'a>, cell: CellId) -> Self {
        let scenario = &context.workload.scenario;
        let bus = Bus::new(BusConfig {
            mbit_s: scenario.bus_mbit_s,
            loss: scenario.bus_loss,
            loss_burst_frames: scenario.bus_loss_burst_frames,
            turnaround: Duration::from_secs_f64(scenario.bus_turnaround_us / 1e6),
            nominal_payload_bytes: Some(context.parameters.geometry.symbol_bytes),
            seed: context.create_rng("bus", cell.0.into()).u64(..),
        });
        let runtime = Runtime {
            context,
            cell,
            mailbox: Mailbox::default(),
            outbox: Vec::new(),
            timers: BinaryHeap::new(),
            radio_commands: Vec::new(),
            withheld_radio_events: None,
            phone_outputs: Vec::new(),
            control_outputs: Vec::new(),
            workspace: JobWorkspace::default(),
            accepted_request_count: 0,
            window_airtime_s: 0.0,
            records: Records::default(),
            counters: Counters::default(),
        };
        let controllers = (0..scenario.coordinator_count).map(|_| None).collect();
        Self {
            phones: FxHashMap::default(),
            runtime,
            bus,
            bus_mbit_s: scenario.bus_mbit_s,
            controllers,
            threads: (0..scenario.coordinator_count).map(|_| None).collect(),
            idle_time_s: 0.0,
        }
    }

    /// Starts the phone unless it is absent. An absent phone is kept in its ticket's cell.
    pub fn add_phone(&mut self, now: Timestamp, mut node: PhoneNode) {
        if node.get_radio_cell().is_some() {
            node.start_process(now, &mut self.bus, &mut self.runtime);
        }
        self.phones.insert(node.id, Box::new(node));
    }

    pub fn remove_phone(&mut self, now: Timestamp, phone: PhoneId) -> MovingPhone {
        let node = self.phones.remove(&phone).expect("the venue knows each phone's cell");
        self.runtime.accepted_request_count -= node.client.count_accepted_requests();
        let messages = self.runtime.mailbox.take_phone_messages(phone);
        MovingPhone { node, station: self.bus.detach_phone(now, phone), messages }
    }

    pub fn receive_phone(&mut self, now: Timestamp, MovingPhone { mut node, station, messages }: MovingPhone) {
        messages.into_iter().for_each(|(time, message)| self.runtime.mailbox.push(time, message));
        self.runtime.accepted_request_count += node.client.count_accepted_requests();
        node.enter_cell(now, station, &mut self.bus, &mut self.runtime);
        self.phones.insert(node.id, node);
        self.flush_radio_commands(now);
    }

    pub fn run_window(&mut self, window: &Range<Timestamp>, cluster: &ClusterView) {
        self.update_replicas(window.start, cluster);
        let mut earliest = window.start;
        while let Some(now) = find_next_time(self.list_timeouts(cluster), earliest, window.end) {
            self.advance_bus(now);
            self.handle_controller_timeouts(now, cluster);
            while let Some(message) = self.runtime.mailbox.pop(now) {
                self.deliver_message(now, message, cluster);
                self.flush_radio_commands(now);
            }
            while let Some(&Reverse((time, phone))) = self.runtime.timers.peek().filter(|timer| timer.0.0 <= now) {
                self.runtime.timers.pop();
                if let Some(node) = self.phones.get_mut(&phone) {
                    node.handle_timer(now, time, &mut self.runtime);
                }
            }
            self.flush_radio_commands(now);
            earliest = Timestamp(now.0 + 1);
        }
        self.advance_bus(window.end);
        self.measure_airtime(window);
        if let Some(is_polling) = select_polling_phones(window) {
            for (_, node) in self.phones.iter_mut().filter(|(phone, _)| is_polling(**phone)) {
                node.poll_connections(window.end, &mut self.runtime);
            }
        }
        if window.start.0 / 1_000_000 < window.end.0 / 1_000_000 && tracing::enabled!(tracing::Level::DEBUG) {
            for (epoch, planner) in
                self.controllers.iter().flatten().filter_map(|controller| controller.get_statistics().planner)
            {
                tracing::debug!(
                    "{:.0} s: cell {}, replica {}: {planner:.2?}",
                    to_seconds(window.end),
                    self.runtime.cell,
                    epoch.replica
                );
            }
        }
    }

    pub fn take_counters(&mut self) -> Counters {
        let mut counters = std::mem::take(&mut self.runtime.counters);
        self.controllers.iter().flatten().for_each(|controller| counters.add_controller(&controller.get_statistics()));
        counters
    }

    fn list_timeouts(&self, cluster: &ClusterView) -> impl Iterator<Item = Option<Timestamp>> {
        let timeouts = (0..self.controllers.len()).map(|index| self.get_controller_timeout(index, cluster));
        timeouts.chain([self.runtime.mailbox.get_next_time(), self.runtime.timers.peek().map(|timer| timer.0.0)])
    }

    fn get_controller_timeout(&self, index: usize, cluster: &ClusterView) -> Option<Timestamp> {
        let controller = self.controllers[index].as_ref().filter(|_| !cluster.statuses[index].is_paused)?;
        self.threads[index]
            .as_ref()
            .map_or_else(|| controller.next_timeout(), |thread| thread.get_next_turn(controller))
    }

    fn update_replicas(&mut self, now: Timestamp, cluster: &ClusterView) {
        self.runtime.mailbox.update_statuses(&cluster.statuses);
        for ((controller, status), config) in self.controllers.iter_mut().zip(&cluster.statuses).zip(&cluster.configs) {
            let thread = &mut self.threads[usize::from(config.replica.0)];
            thread.iter_mut().filter(|_| status.is_paused).for_each(|thread| thread.running_since = now);
            if controller.is_some() == status.is_ready {
                continue;
            }
            *thread = self.runtime.context.options.planner_cores.map(|cores| PlannerThread::new(cores, now));
            match controller.take() {
                Some(crashed) => self.runtime.counters.add_controller(&crashed.get_statistics()),
                None => *controller = Some(CellController::new(config.clone(), self.runtime.cell, now)),
            }
            for node in self.phones.values_mut() {
                node.handle_readiness(now, config.replica, status.is_ready, &mut self.runtime);
            }
        }
    }

    /// Runs before the messages of the same time, so a resumed replica first acts on its obsolete state.
    fn handle_controller_timeouts(&mut self, now: Timestamp, cluster: &ClusterView) {
        for index in 0..self.controllers.len() {
            if self.get_controller_timeout(index, cluster).is_some_and(|time| time <= now)
                && let Some(controller) = &mut self.controllers[index]
            {
                let replica = ReplicaIndex(index as u8);
                let (state, outputs) = (cluster.get_state(replica), &mut self.runtime.control_outputs);
                match &mut self.threads[index] {
                    Some(thread) => thread.run_turn(now, controller, state, outputs),
                    None => controller.handle_timeout(now, state, outputs),
                }
                self.send_controller_outputs(now, replica);
            }
        }
    }

    fn deliver_message(&mut self, now: Timestamp, message: Message, cluster: &ClusterView) {
        match message {
            Message::Phone(phone, input) => {
                let node = self.phones.get_mut(&phone).expect("messages move with their phone");
                node.handle_input(now, input, &cluster.statuses, &mut self.bus, &mut self.runtime);
            }
            Message::Controller(_, replica, input) => {
                if let Some(thread) = &mut self.threads[usize::from(replica.0)] {
                    thread.push_input(input);
                } else if let Some(controller) = &mut self.controllers[usize::from(replica.0)] {
                    controller.handle_input(now, cluster.get_state(replica), input, &mut self.runtime.control_outputs);
                    self.send_controller_outputs(now, replica);
                }
            }
            Message::Bus(_, EventKind::BusLoss { loss, .. }) => self.bus.set_loss(loss),
            Message::Bus(_, EventKind::BusRate { mbit_s, .. }) => {
                self.bus_mbit_s = mbit_s;
                self.update_bus_rate(now);
            }
            Message::Bus(_, EventKind::BusPause { .. }) => {
                self.runtime.withheld_radio_events.get_or_insert_default();
                self.update_bus_rate(now);
            }
            Message::Bus(_, EventKind::BusResume { .. }) => {
                for (phone, event) in self.runtime.withheld_radio_events.take().unwrap_or_default() {
                    if let Some(node) = self.phones.get_mut(&phone) {
                        node.handle_radio_event(now, event, &mut self.runtime);
                    }
                }
                self.update_bus_rate(now);
            }
            _ => unreachable!("the venue routes no other message to a cell"),
        }
    }

    fn update_bus_rate(&mut self, now: Timestamp) {
        self.bus.set_rate(now, if self.runtime.withheld_radio_events.is_some() { 0.0 } else { self.bus_mbit_s });
    }

    fn send_controller_outputs(&mut self, now: Timestamp, replica: ReplicaIndex) {
        let Runtime { context, cell, mailbox, outbox, control_outputs, records, counters, .. } = &mut self.runtime;
        for message in control_outputs.drain(..).map(|output| Message::from_output(replica, output)) {
            let Message::Phone(phone_id, PhoneInput::Coordinator(_, ref payload)) = message else {
                outbox.push((now, message));
                continue;
            };
            let (node, byte_count) = (self.phones.get(&phone_id), counters.add_control_message(payload));
            if let Some(order) = payload.get_order() {
                counters.order_count += 1;
                counters.order_bytes += byte_count;
                if context.options.is_tracing_frames || node.is_none_or(|node| !node.has_consent) {
                    let transmission_count = order.transmissions.len() as u32;
                    records.orders.push(OrderRecord {
                        time_s: to_seconds(now),
                        cell: *cell,
                        phone_id,
                        transmission_count,
                    });
                }
            }
            let time = now + context.get_delay(phone_id);
            match node {
                Some(_) => mailbox.push(time, message),
                None => outbox.push((time, message)),
            }
        }
    }

    fn advance_bus(&mut self, now: Timestamp) {
        let bytes_per_second = to_bytes_per_second(self.bus_mbit_s);
        self.bus.advance_time(
            now,
            &mut Receivers { phones: &mut self.phones, runtime: &mut self.runtime, bytes_per_second },
        );
        self.flush_radio_commands(now);
    }

    fn flush_radio_commands(&mut self, now: Timestamp) {
        for (phone, command) in self.runtime.radio_commands.drain(..) {
            self.bus.handle_command(now, phone, command);
        }
    }

    fn measure_airtime(&mut self, window: &Range<Timestamp>) {
        let airtime_s = std::mem::take(&mut self.runtime.window_airtime_s);
        let active_time_s =
            if self.runtime.accepted_request_count > 0 { window.end.seconds_since(window.start) } else { 0.0 };
        self.idle_time_s = if active_time_s == 0.0 || airtime_s > 0.0 { 0.0 } else { self.idle_time_s + active_time_s };
        let gap = IdleGap { duration_s: self.idle_time_s, end_s: to_seconds(window.end), cell: self.runtime.cell };
        self.runtime.counters.add_idle_gap(gap);
        self.runtime.counters.active_time_s += active_time_s;
        self.runtime.counters.airtime_s += if active_time_s > 0.0 { airtime_s } else { 0.0 };
    }
}

struct Receivers<'a, 'b> {
    phones: &'b mut FxHashMap<PhoneId, Box<PhoneNode>>,
    runtime: &'b mut Runtime<'a>,
    bytes_per_second: f64,
}

impl BusSink for Receivers<'_, '_> {
    fn deliver_event(&mut self, time: Timestamp, receiver: PhoneId, event: RadioEvent<'_>) {
        if let (Some(events), RadioEvent::Confirmation { id, outcome }) =
            (&mut self.runtime.withheld_radio_events, event)
        {
            events.push((receiver, RadioEvent::Confirmation { id, outcome }));
        } else if let Some(node) = self.phones.get_mut(&receiver) {
            node.handle_radio_event(time, event, self.runtime);
        }
    }

    fn record_frame(&mut self, frame: xorcast_radio::FrameRecord) {
        let xorcast_radio::FrameRecord { started_at, sender, frame_bytes, clip_count, receiver_count } = frame;
        let Runtime { context, cell, records, counters, accepted_request_count, window_airtime_s, .. } = self.runtime;
        counters.frame_count += 1;
        counters.reception_count += u64::from(receiver_count);
        let node = self.phones.get_mut(&sender).expect("a sender is attached");
        node.sent_bytes += u64::from(frame_bytes);
        if *accepted_request_count == 0 && to_seconds(started_at) < 0.0 {
            node.placement_sent_bytes += u64::from(frame_bytes);
        }
        *window_airtime_s += f64::from(frame_bytes) / self.bytes_per_second;
        let (time_s, clip_count) = (to_seconds(started_at), clip_count.into());
        let frame = FrameRecord { time_s, cell: *cell, sender, frame_bytes, clip_count, receiver_count };
        match &mut node.open_traffic {
            _ if context.options.is_tracing_frames => records.frames.push(frame),
            Some(traffic) if traffic.can_include(&frame) => traffic.add_frame(&frame),
            open_traffic => records.traffic.extend(open_traffic.replace((&frame).into())),
        }
    }
}
