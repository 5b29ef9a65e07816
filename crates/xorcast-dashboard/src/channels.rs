//! The table of the worst Wi-Fi channels.

use maud::{Markup, html};

use crate::format::{format_count, format_percentage, format_value};
use crate::search::{render_search, select_rows};
use crate::{Alert, ChannelView, Severity};

const MAX_ROW_COUNT: usize = 20;

impl ChannelView {
    fn get_capacity_mbit_s(&self) -> f64 {
        self.measured_mbit_s.unwrap_or(self.configured_mbit_s)
    }

    /// Above 1, accepted requests will be late.
    fn get_booked_share(&self) -> f64 {
        self.booked_mbit_s / self.get_capacity_mbit_s().max(1e-3)
    }

    fn is_overbooked(&self) -> bool {
        self.get_booked_share() > 1.0
    }

    fn find_fault(&self) -> Option<&'static str> {
        match self.measured_mbit_s {
            _ if self.is_overbooked() => Some("overbooked"),
            Some(_) => Some("other traffic"),
            None => (self.refused_count > 0).then_some("has been full"),
        }
    }
}

pub(crate) fn find_channel_alert(channels: &[ChannelView]) -> Option<Alert> {
    let count = channels.iter().filter(|channel| channel.is_overbooked()).count() as u64;
    let remedy = "Accepted requests need more than these channels carry now, and can be late. Check their access points \
                  for other traffic and interference.";
    (count > 0)
        .then(|| Alert::new(Severity::Warning, format!("Overbooked Wi-Fi channels: {}", format_count(count)), remedy))
}

/// Overbooked channels come first, then those with the most refusals, then the most booked ones.
pub(crate) fn render_channel_table(channels: &[ChannelView], query: Option<&str>) -> Markup {
    let mut rows = Vec::from_iter(channels.iter().map(|channel| (channel.channel, channel)));
    rows.sort_by(|(_, first), (_, second)| {
        let get_key = |channel: &ChannelView| (channel.is_overbooked(), channel.refused_count);
        get_key(second).cmp(&get_key(first)).then(second.get_booked_share().total_cmp(&first.get_booked_share()))
    });
    let is_found = select_rows(&mut rows, query, MAX_ROW_COUNT);
    let format_mbit_s = |rate: f64| format_value((rate * 10.0).round() / 10.0);
    html! {
        div #channels.scroll {
            table.entries.plain {
                thead {
                    tr { th { "Channel" } th { "Booked" } th { "Mbit/s" } th.wide { "Open requests" } th { "Refused" } }
                }
                @for (number, channel) in rows {
                    tbody id={ "channel-" (number) } {
                        tr {
                            th scope="row" {
                                "Channel " (number)
                                @if let Some(fault) = channel.find_fault() {
                                    small.failed[channel.is_overbooked()] { (fault) }
                                }
                            }
                            td.failed[channel.is_overbooked()] {
                                (format_percentage(channel.get_booked_share().min(9.99), 0))
                                progress.wide value=(format!("{:.2}", channel.get_booked_share().min(1.0))) aria-label="Booked" {}
                            }
                            td {
                                (format_mbit_s(channel.get_capacity_mbit_s()))
                                @if channel.measured_mbit_s.is_some() {
                                    small { "of " (format_mbit_s(channel.configured_mbit_s)) }
                                }
                            }
                            td.wide { (format_count(channel.open_request_count)) }
                            td { (format_count(channel.refused_count)) }
                        }
                    }
                }
            }
        }
        @if channels.is_empty() { small { "No phone has needed the origin on a channel in this match." } }
        (render_search("channel", query, is_found, channels.len(), MAX_ROW_COUNT))
    }
}
