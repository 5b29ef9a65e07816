//! Wi-Fi channels: each phone's first one, roaming, and other traffic. Without channels, the stage changes nothing.

use xorcast_proto::{CellId, ChannelId};

use super::Generator;
use crate::EventKind;

impl Generator<'_> {
    pub(super) fn add_channels(&mut self) {
        let (options, channel_size) = (self.options, self.options.channel_size as usize);
        if channel_size == 0 {
            return;
        }
        let mut seats = Vec::from_iter(self.workload.phones.iter().map(|phone| phone.ticket_cell).zip(0..));
        seats.sort_unstable();
        let channel_count = seats.len().div_ceil(channel_size) as u64;
        let get_channel = |seat_index: usize| ChannelId(((seat_index / channel_size) as u64).min(channel_count - 1));
        for (seat_index, &(_, index)) in seats.iter().enumerate() {
            let channel = (!self.draw_bool(options.cellular_share)).then_some(get_channel(seat_index));
            let reports_channel = !self.draw_bool(options.unknown_channel_share);
            let phone: &mut crate::Phone = &mut self.workload.phones[index];
            (phone.channel, phone.reports_channel) = (channel, reports_channel);
        }
        self.add_roaming_events();
        for channel in (0..channel_count).map(ChannelId) {
            let time_s = self.draw_uniform(0.0, options.burst_s / 2.0);
            if self.draw_bool(options.contended_share) {
                let mbit_s = options.contended_mbit_s;
                self.add_event(time_s, EventKind::ChannelRate { channel: Some(channel), mbit_s });
            }
        }
        self.sort_events();
        let mut phones = self.workload.phones.clone();
        for event in &mut self.workload.events {
            let EventKind::Move { phone, cell, channel } = &mut event.kind else { continue };
            let Some(previous) = phones[*phone].channel else { continue };
            *channel = Some(if phones[*phone].cell.replace(*cell) == Some(*cell) {
                ChannelId((previous.0 + if self.rng.bool() { 1 } else { channel_count - 1 }) % channel_count)
            } else {
                // The channel of a random seat of the new cell.
                let find_first_seat = |cell: CellId| seats.partition_point(|&(other, _)| other < cell);
                let (start, end) = (find_first_seat(*cell), find_first_seat(CellId(cell.0 + 1)));
                get_channel(self.rng.usize(start..end.max(start + 1)))
            });
            phones[*phone].channel = *channel;
        }
    }

    /// Adds moves within a cell, which have no channel yet.
    fn add_roaming_events(&mut self) {
        for index in 0..self.attendees.len() {
            let (phone, time_s) = (self.attendees[index].phone, self.draw_uniform(0.0, self.options.burst_s));
            if self.draw_bool(self.options.roaming_share) && self.workload.phones[phone].channel.is_some() {
                let cell = self.attendees[index].cell.get_value(time_s);
                self.add_event(time_s, EventKind::Move { phone, cell, channel: None });
            }
        }
    }
}
