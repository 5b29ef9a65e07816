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
            *channel = Some(if channel.is_some() {
                *cell = phones[*phone].cell.unwrap_or(*cell);
                ChannelId((previous.0 + if self.rng.bool() { 1 } else { channel_count - 1 }) % channel_count)
            } else {
                // The channel of a random seat of the new cell.
                let find_first_seat = |cell: CellId| seats.partition_point(|&(other, _)| other < cell);
                let (start, end) = (find_first_seat(*cell), find_first_seat(CellId(cell.0 + 1)));
                get_channel(self.rng.usize(start..end.max(start + 1)))
            });
            (phones[*phone].cell, phones[*phone].channel) = (Some(*cell), *channel);
        }
    }

    /// Adds a move to its first cell and channel for each phone that roams. The caller corrects both.
    fn add_roaming_events(&mut self) {
        for phone in 0..self.workload.phones.len() {
            let crate::Phone { cell, channel, .. } = self.workload.phones[phone];
            let (time_s, roams) =
                (self.draw_uniform(0.0, self.options.burst_s), self.draw_bool(self.options.roaming_share));
            if let Some(cell) = cell.filter(|_| roams && channel.is_some()) {
                self.add_event(time_s, EventKind::Move { phone, cell, channel });
            }
        }
    }
}
