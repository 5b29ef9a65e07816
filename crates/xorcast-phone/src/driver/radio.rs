//! The link between the radio and the state machines.

use std::io;
use std::sync::Arc;

use tokio::sync::mpsc;
use xorcast_proto::PhoneId;
use xorcast_radio::{EventBatch, MulticastConfig, Radio, RadioCommand, RadioEvent};

use super::Driver;
use super::configuration::Credentials;
use crate::{PhoneOptions, RadioBackEnd};

impl RadioBackEnd {
    fn is_affected(self, previous: &Credentials, next: &Credentials) -> bool {
        match self {
            Self::Multicast { .. } => next.cluster.venue.bus_mbit_s != previous.cluster.venue.bus_mbit_s,
            _ => {
                (&next.cluster.radios, &next.cluster.trust, &next.token)
                    != (&previous.cluster.radios, &previous.cluster.trust, &previous.token)
            }
        }
    }
}

impl Driver {
    pub(super) fn open_radio(&self, options: &PhoneOptions, phone: PhoneId) -> io::Result<Option<Radio>> {
        let Credentials { cluster, token, .. } = &*self.get_credentials();
        Ok(match options.radio {
            RadioBackEnd::None => None,
            RadioBackEnd::Bus => {
                let radio = Radio::connect_to_bus(cluster, token.clone(), options.ticket_cell);
                Some(radio.map_err(io::Error::other)?)
            }
            RadioBackEnd::Multicast { group, interface } => {
                let config = MulticastConfig { phone, group, interface, mbit_s: cluster.venue.bus_mbit_s };
                Some(Radio::open_multicast(config, self.access_point_cell.subscribe())?)
            }
        })
    }

    pub(super) async fn run_radio(
        self: Arc<Self>,
        mut radio: Radio,
        options: PhoneOptions,
        phone: PhoneId,
        mut current: Arc<Credentials>,
        mut commands: mpsc::UnboundedReceiver<RadioCommand>,
    ) {
        let (mut updates, mut network_changes) = (self.credentials.subscribe(), self.network_changes.subscribe());
        updates.mark_changed();
        loop {
            tokio::select! {
                biased;
                Ok(()) = updates.changed() => {
                    let previous = std::mem::replace(&mut current, self.get_credentials());
                    if options.radio.is_affected(&previous, &current) {
                        self.reopen_radio(&mut radio, &options, phone);
                    }
                }
                // The multicast back end polls its interface itself.
                Ok(()) = network_changes.changed(), if matches!(options.radio, RadioBackEnd::Bus) => {
                    self.reopen_radio(&mut radio, &options, phone);
                }
                Some(command) = commands.recv() => {
                    if matches!(command, RadioCommand::Transmit { .. }) {
                        self.write_upload_count();
                    }
                    radio.send_command(command);
                }
                events = radio.receive_events() => self.handle_radio_events(&events),
            }
        }
    }

    fn reopen_radio(&self, radio: &mut Radio, options: &PhoneOptions, phone: PhoneId) {
        match self.open_radio(options, phone) {
            Ok(new_radio) => {
                *radio = new_radio.expect("the back end has opened a radio before");
                self.handle_radio_events(&EventBatch::from_event(RadioEvent::Cell(None)));
            }
            Err(error) => tracing::warn!(%error, "cannot open the radio with the new configuration"),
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
