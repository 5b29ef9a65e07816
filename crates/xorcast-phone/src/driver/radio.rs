//! The link between the radio and the state machines.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use tokio::sync::mpsc;
use xorcast_proto::PhoneId;
use xorcast_radio::{EventBatch, MulticastConfig, Radio, RadioCommand, RadioEvent};

use super::Driver;
use crate::PhoneOptions;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RadioBackEnd {
    /// The origin serves the phone's requests, and the phone never transmits.
    None,
    /// The simulated bus of the cluster configuration. If it lists none, the phone has no radio.
    #[default]
    Bus,
    /// UDP multicast. `interface` is a local address, or `0.0.0.0` for the interface that routes `group`.
    Multicast { group: SocketAddrV4, interface: Ipv4Addr },
}

impl Driver {
    pub(super) fn open_radio(&self, options: &PhoneOptions, phone: PhoneId) -> io::Result<Option<Radio>> {
        Ok(match options.radio {
            RadioBackEnd::None => None,
            RadioBackEnd::Bus => {
                let radio = Radio::connect_to_bus(&options.cluster, options.token.clone(), options.ticket_cell);
                Some(radio.map_err(io::Error::other)?)
            }
            RadioBackEnd::Multicast { group, interface } => {
                let config = MulticastConfig { phone, group, interface, mbit_s: options.cluster.venue.bus_mbit_s };
                Some(Radio::open_multicast(config, self.access_point_cell.subscribe())?)
            }
        })
    }

    pub(super) async fn run_radio(
        self: Arc<Self>,
        mut radio: Radio,
        mut commands: mpsc::UnboundedReceiver<RadioCommand>,
    ) {
        loop {
            tokio::select! {
                biased;
                Some(command) = commands.recv() => radio.send_command(command),
                events = radio.receive_events() => self.handle_radio_events(&events),
            }
        }
    }

    fn handle_radio_events(&self, events: &EventBatch) {
        self.update_delivery(|delivery, now, outputs| {
            for event in events.iter() {
                delivery.handle_radio_event(now, event, outputs);
                if let RadioEvent::Cell(cell) = event {
                    self.update_status(|status| status.radio_cell = cell);
                    self.cell.send_replace(delivery.get_cell());
                }
            }
        });
        self.pass_radio_events_to_placement(events);
    }
}
