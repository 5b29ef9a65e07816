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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use xorcast_net::{ClusterSetup, Scope, Topology};
    use xorcast_phone_core::Output;
    use xorcast_proto::{CellId, ContentId, FrameHeader, RoundTag, Term, VenueParameters};
    use xorcast_radio::{BusServer, BusServerOptions, FrameBatchBuilder};

    use super::*;
    use crate::{Phone, SharingLimits};

    const CONTENT: ContentId = ContentId(1);
    const TIMEOUT: Duration = Duration::from_secs(20);

    fn build_transmit(stripe: u16) -> RadioCommand {
        let terms = [Term { content: CONTENT, piece: 0 }].into_iter().collect();
        let mut builder = FrameBatchBuilder::default();
        builder.push_frame(None, &FrameHeader { round: RoundTag(0), stripe, terms }, &[0; 100]);
        RadioCommand::Transmit { frames: builder.build(), confirmation: None }
    }

    async fn receive_stripe(radio: &mut Radio) -> u16 {
        loop {
            for event in tokio::time::timeout(TIMEOUT, radio.receive_events()).await.unwrap().iter() {
                if let RadioEvent::Frame { frame, .. } = event {
                    return FrameHeader::parse(frame).unwrap().0.stripe;
                }
            }
        }
    }

    /// Also returns a radio that receives the phone's frames.
    async fn start_sharer_with_budget() -> (tempfile::TempDir, Phone, Radio) {
        let venue = VenueParameters { bus_loss: 0.0, ..VenueParameters::reference(50) };
        let topology = Topology::allocate_loopback(1, 1, venue.cell_count).unwrap();
        let (setup, directory) = (ClusterSetup::generate(venue, topology).unwrap(), tempfile::tempdir().unwrap());
        let [frame_log, sender_log, traffic_log] = [None, None, None];
        let options =
            BusServerOptions { index: 0, seed: 0, loss_burst_frames: 1.0, frame_log, sender_log, traffic_log };
        let server = BusServer::bind(setup.config.clone(), &setup.radio, options).unwrap();
        tokio::spawn(server.serve(std::future::pending()));
        let [token, receiver_token] = [1, 2].map(|id| setup.issue_token(Scope::Phone(PhoneId(id))));
        let mut receiver = Radio::connect_to_bus(&setup.config, receiver_token, CellId(0)).unwrap();
        receiver.receive_events().await;
        receiver.send_command(RadioCommand::Subscribe(vec![CONTENT]));
        receiver.send_command(build_transmit(0));
        assert_eq!(receive_stripe(&mut receiver).await, 0);

        let options = PhoneOptions::new(setup.config, token, directory.path().into(), CellId(0), 0);
        let phone = Phone::start(options).await.unwrap();
        let limits = SharingLimits { upload_budget_bytes: Some(1 << 30), ..Default::default() };
        tokio::try_join!(phone.set_sharing_limits(limits), phone.set_consent(true)).unwrap();
        phone.watch_status().wait_for(|status| status.is_sharing).await.unwrap();
        (directory, phone, receiver)
    }

    fn transmit_stripe(phone: &Phone, stripe: u16) {
        phone.driver.update_delivery(|_, _, outputs| outputs.push(Output::Radio(build_transmit(stripe))));
    }

    /// Blocks the writes of the settings for `duration`, or until the result is dropped.
    fn stall_writes(phone: &Phone, duration: Duration) -> std::sync::mpsc::Sender<()> {
        let [(start_sender, stall_start), (end_sender, stall_end)] = [(); 2].map(|()| std::sync::mpsc::channel());
        let storage = phone.driver.storage.clone();
        std::thread::spawn(move || {
            storage.settings_file.write_record(|| {
                start_sender.send(()).unwrap();
                _ = stall_end.recv_timeout(duration);
                Default::default()
            })
        });
        stall_start.recv().unwrap();
        end_sender
    }

    /// journal/bug-stalled-storage-blocks-phone.md
    #[tokio::test]
    #[should_panic(expected = "the stalled write has blocked the phone")]
    async fn opt_out_during_a_stalled_settings_write_discards_the_waiting_frames() {
        let (_directory, phone, mut receiver) = start_sharer_with_budget().await;
        let [(start_sender, stall_start), (end_sender, stall_end)] = [(); 2].map(|()| std::sync::mpsc::channel());
        let storage = phone.driver.storage.clone();
        let stalled_write = std::thread::spawn(move || {
            storage.settings_file.write_record(|| {
                start_sender.send(()).unwrap();
                stall_end.recv_timeout(TIMEOUT).expect("the stalled write has blocked the phone");
                Default::default()
            })
        });
        stall_start.recv().unwrap();
        transmit_stripe(&phone, 1);
        tokio::time::sleep(Duration::from_millis(50)).await;
        let save = phone.set_consent(false);
        assert!(!phone.get_status().is_sharing);
        _ = end_sender.send(());
        stalled_write.join().expect("the stalled write has blocked the phone").unwrap();
        save.await.unwrap();

        phone.set_consent(true).await.unwrap();
        transmit_stripe(&phone, 2);
        assert_eq!(receive_stripe(&mut receiver).await, 2);
    }

    /// journal/bug-stalled-storage-blocks-phone.md
    #[tokio::test]
    #[should_panic(expected = "a frame left after the end of its lease")]
    async fn frames_that_wait_longer_than_a_lease_are_discarded() {
        let (_directory, phone, mut receiver) = start_sharer_with_budget().await;
        let stall_duration = Duration::from_secs(6);
        let _stall = stall_writes(&phone, stall_duration);
        transmit_stripe(&phone, 1);
        tokio::time::sleep(stall_duration).await;
        phone.set_consent(true).await.unwrap();
        transmit_stripe(&phone, 2);
        assert_eq!(receive_stripe(&mut receiver).await, 2, "a frame left after the end of its lease");
    }

    /// journal/bug-stalled-storage-blocks-phone.md
    #[tokio::test]
    #[should_panic(expected = "the decision took")]
    async fn request_is_decided_during_a_stalled_settings_write() {
        let (_directory, phone, _receiver) = start_sharer_with_budget().await;
        let (started_at, request) = (std::time::Instant::now(), phone.request_clip("goal"));
        let _stall = stall_writes(&phone, Duration::from_secs(6));
        transmit_stripe(&phone, 1);
        assert!(request.wait_for_clip().await.is_err());
        assert!(started_at.elapsed() <= Duration::from_secs(3), "the decision took {:?}", started_at.elapsed());
    }

    #[test]
    fn stalled_periodic_save_takes_one_thread_and_blocks_no_opt_out() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(2).build();
        runtime.unwrap().block_on(async {
            let (_directory, phone, _receiver) = start_sharer_with_budget().await;
            let stall = stall_writes(&phone, 3 * TIMEOUT);
            phone.driver.update_delivery(|delivery, now, outputs| delivery.set_uploaded_bytes(now, 100, outputs));
            tokio::time::sleep(Duration::from_secs(5)).await;
            let job = tokio::time::timeout(TIMEOUT, tokio::task::spawn_blocking(|| ())).await;
            assert!(job.is_ok(), "the periodic saves have exhausted the blocking pool");
            let save = phone.set_consent(false);
            assert!(!phone.get_status().is_sharing);
            stall.send(()).expect("the opt-out has waited for the write");
            save.await.unwrap();
        });
    }
}
