//! The link between the radio and the state machines.

use std::io;
use std::sync::Arc;

use xorcast_net::Connector;
use xorcast_proto::PhoneId;
use xorcast_proto::timing::LEASE_DURATION;
use xorcast_radio::{EventBatch, MulticastConfig, Radio, RadioEvent};

use super::Driver;
use super::configuration::Credentials;
use crate::{PhoneOptions, RadioBackEnd};

impl RadioBackEnd {
    fn is_affected(self, previous: &Credentials, next: &Credentials) -> bool {
        match self {
            _ if (next.cluster.venue.bus_mbit_s == 0.0) != (previous.cluster.venue.bus_mbit_s == 0.0) => true,
            Self::Multicast { .. } => next.cluster.venue.bus_mbit_s != previous.cluster.venue.bus_mbit_s,
            _ => {
                (&next.cluster.radios, &next.cluster.trust, &next.token)
                    != (&previous.cluster.radios, &previous.cluster.trust, &previous.token)
            }
        }
    }
}

impl Driver {
    /// Directs the phone's frames to the radio of the current configuration. Returns `None` if that has no radio.
    pub(super) fn open_radio(&self, options: &PhoneOptions, phone: PhoneId) -> io::Result<Option<Radio>> {
        let Credentials { cluster, token, .. } = &*self.get_credentials();
        let radio = match options.radio {
            RadioBackEnd::None => None,
            _ if cluster.venue.bus_mbit_s == 0.0 => None,
            RadioBackEnd::Bus => {
                let connector = Connector::for_radio(cluster, token.clone()).map_err(io::Error::other)?;
                Some(Radio::connect_with(
                    connector.with_dialer(self.dialer.clone()),
                    cluster.radios.clone(),
                    options.ticket_cell,
                ))
            }
            RadioBackEnd::Multicast { group, interface } => {
                let config = MulticastConfig { phone, group, interface, mbit_s: cluster.venue.bus_mbit_s };
                Some(Radio::open_multicast(config, self.access_point_cell.subscribe())?)
            }
        };
        self.delivery.lock().queues.radio = radio.as_ref().map(|radio| radio.get_sender().clone());
        Ok(radio)
    }

    /// Waits until the operating system holds no frame of the phone, for at most [`LEASE_DURATION`]. Needs no runtime.
    pub fn wait_until_radio_drained(&self) -> impl Future<Output = ()> + use<> {
        let radio = self.delivery.lock().queues.radio.clone();
        let task = self
            .runtime
            .spawn(async move { tokio::time::timeout(LEASE_DURATION, radio?.wait_until_drained()).await.ok() });
        async { _ = task.await }
    }

    pub(super) async fn run_radio(
        self: Arc<Self>,
        mut radio: Option<Radio>,
        options: PhoneOptions,
        phone: PhoneId,
        mut current: Arc<Credentials>,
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
                // An open multicast radio polls its interface itself.
                Ok(()) = network_changes.changed(), if radio.is_none() || matches!(options.radio, RadioBackEnd::Bus) => {
                    self.reopen_radio(&mut radio, &options, phone);
                }
                Some(events) = async { Some(radio.as_mut()?.receive_events().await) } => {
                    let terms = self.list_blocking_terms(&events);
                    self.read_pieces_ahead(&terms, || true).await;
                    self.handle_radio_events(&events);
                }
            }
        }
    }

    fn reopen_radio(&self, radio: &mut Option<Radio>, options: &PhoneOptions, phone: PhoneId) {
        match self.open_radio(options, phone) {
            Ok(new_radio) => {
                if std::mem::replace(radio, new_radio).is_some() {
                    self.handle_radio_events(&EventBatch::from_event(RadioEvent::Cell(None)));
                }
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

    use xorcast_cluster::{ClusterSetup, Topology};
    use xorcast_net::Scope;
    use xorcast_phone_core::{Output, PieceRead};
    use xorcast_proto::{
        AssignmentEntry, CellId, ContentId, CoordinatorMessage, FrameHeader, Layout, Order, ReplicaIndex, RoundTag,
        SubsetFamily, Term, Transmission, VenueParameters,
    };
    use xorcast_radio::{BusServer, BusServerOptions, FrameBatchBuilder, RadioCommand};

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
        let [frame_log, sender_log, traffic_log, command_log] = [None, None, None, None];
        let options = BusServerOptions {
            index: 0,
            seed: 0,
            loss_burst_frames: 1.0,
            frame_log,
            sender_log,
            traffic_log,
            command_log,
        };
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

    /// journal/bugs/stalled-storage-blocks-phone.md
    #[tokio::test]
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

    /// journal/bugs/stalled-storage-blocks-phone.md
    #[tokio::test]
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

    /// journal/bugs/stalled-storage-blocks-phone.md
    #[tokio::test]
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

    #[tokio::test]
    async fn stalled_settings_write_pauses_sharing_and_its_frames_are_not_counted() {
        let (_directory, phone, _receiver) = start_sharer_with_budget().await;
        let (stall, mut status) = (stall_writes(&phone, 3 * TIMEOUT), phone.watch_status());
        let RadioCommand::Transmit { frames, .. } = build_transmit(1) else { unreachable!() };
        let uploaded_bytes = 7 + frames.byte_count() as u64;
        phone
            .driver
            .update_delivery(|delivery, now, outputs| delivery.set_uploaded_bytes(now, uploaded_bytes, outputs));
        transmit_stripe(&phone, 1);
        tokio::time::timeout(TIMEOUT, status.wait_for(|status| !status.is_sharing)).await.unwrap().unwrap();
        assert_eq!(phone.get_uploaded_bytes(), 7);
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(!phone.get_status().is_sharing);
        drop(stall);
        tokio::time::timeout(TIMEOUT, status.wait_for(|status| status.is_sharing)).await.unwrap().unwrap();
    }

    /// journal/bugs/write-errors-renew-upload-budget.md
    #[tokio::test]
    async fn budget_pauses_sharing_until_the_upload_count_can_be_written() {
        let (_directory, phone, mut receiver) = start_sharer_with_budget().await;
        let (driver, mut status) = (&phone.driver, phone.watch_status());
        let get_pause_end = || driver.delivery.lock().transmissions.paused_until;
        driver.storage.settings_file.reopen_read_only();
        transmit_stripe(&phone, 1);
        tokio::time::timeout(TIMEOUT, status.wait_for(|status| !status.is_sharing)).await.unwrap().unwrap();
        let first_pause_end = get_pause_end();
        let wait_for_pause_end = async {
            while get_pause_end() == first_pause_end {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, wait_for_pause_end).await.unwrap();
        assert!(get_pause_end().is_some(), "sharing has resumed without a write");

        driver.storage.settings_file.reopen().unwrap();
        tokio::time::timeout(TIMEOUT, status.wait_for(|status| status.is_sharing)).await.unwrap().unwrap();
        transmit_stripe(&phone, 2);
        assert_eq!(receive_stripe(&mut receiver).await, 2, "the frames were sent without their count");
    }

    #[tokio::test]
    async fn stalled_read_pauses_sharing_and_blocks_no_access_to_the_index() {
        let (_directory, phone, _receiver) = start_sharer_with_budget().await;
        let (storage, mut status) = (phone.driver.storage.clone(), phone.watch_status());
        let mut piece = vec![1; VenueParameters::reference(50).geometry.piece_bytes() as usize];
        let family = SubsetFamily::Balanced { role_count: 100 };
        let layout = Layout { content: CONTENT, source_piece_count: 2240, placed_piece_count: 2800, family };
        let entry = AssignmentEntry { layout, encoding_hash: [1; 32], piece_count: 1, min_piece_count: 0 };
        let (cache, mut pieces) = (&phone.driver.storage.cache, Vec::new());
        cache.store_pieces(Default::default(), &entry, 0, &piece).unwrap();
        cache.list_pieces(CONTENT, &mut pieces);
        let term = Term { content: CONTENT, piece: pieces[0] };

        let stall = cache.get_data_file().stall_accesses();
        let scrubber = std::thread::spawn(move || storage.cache.scrub_pieces());
        assert_eq!(phone.driver.update_delivery(|_, _, _| cache.read_piece(term, &mut piece)), PieceRead::Absent);
        phone.driver.update_placement(|_, _| {
            assert!(cache.verify_encoding(CONTENT, &entry.encoding_hash) && !cache.is_deleted())
        });
        assert!(!phone.get_status().is_sharing);
        stall.send(()).expect("the stalled read has blocked the phone");
        scrubber.join().unwrap();
        tokio::time::timeout(TIMEOUT, status.wait_for(|status| status.is_sharing)).await.unwrap().unwrap();
        assert_eq!(cache.read_piece(term, &mut piece), PieceRead::Intact);
    }

    /// Orders the phone to send `piece_count` cached pieces, each of which takes 20 ms to read.
    fn order_slow_pieces(phone: &Phone, piece_count: u16) {
        let bytes = vec![1; usize::from(piece_count) * VenueParameters::reference(50).geometry.piece_bytes() as usize];
        let family = SubsetFamily::Balanced { role_count: 100 };
        let layout = Layout { content: CONTENT, source_piece_count: 2240, placed_piece_count: 2800, family };
        let entry =
            AssignmentEntry { layout, encoding_hash: [1; 32], piece_count: piece_count.into(), min_piece_count: 0 };
        let (cache, mut pieces) = (&phone.driver.storage.cache, Vec::new());
        cache.store_pieces(Default::default(), &entry, 0, &bytes).unwrap();
        cache.list_pieces(CONTENT, &mut pieces);
        cache.get_data_file().slow_device.lock().read_latency = Duration::from_millis(20);
        let build_transmission =
            |piece| Transmission { terms: [Term { content: CONTENT, piece }].into_iter().collect(), addressee: None };
        let order = Order { transmissions: pieces.into_iter().map(build_transmission).collect(), ..Order::default() };
        phone.driver.pass_message_to_delivery(ReplicaIndex(0), CoordinatorMessage::Order(order));
    }

    /// journal/bugs/slow-reads-stop-coded-delivery.md
    #[tokio::test]
    async fn order_with_many_slow_reads_is_sent() {
        let (_directory, phone, mut receiver) = start_sharer_with_budget().await;
        order_slow_pieces(&phone, 15);
        assert!(phone.get_status().is_sharing, "the slow reads have paused sharing");
        assert_eq!(phone.get_uploaded_bytes(), 0, "the slow reads have blocked the phone");
        assert_eq!(receive_stripe(&mut receiver).await, 0);
    }

    /// journal/bugs/lease-renewal-overtakes-orders.md
    #[tokio::test]
    async fn lease_request_is_queued_behind_an_order_with_slow_reads() {
        let (_directory, phone, _receiver) = start_sharer_with_budget().await;
        order_slow_pieces(&phone, 15);
        let request = CoordinatorMessage::RequestLease { sent_at: xorcast_net::get_timestamp(), is_retry: true };
        assert!(phone.driver.queue_order(ReplicaIndex(0), request).is_none(), "the request has overtaken the order");
    }

    #[tokio::test]
    async fn stalled_poll_of_the_data_directory_delays_no_decision() {
        let (_directory, phone, _receiver) = start_sharer_with_budget().await;
        let stall = phone.driver.storage.cache.get_data_file().stall_accesses();
        phone.driver.storage.deletion_found.notify_one();
        assert!(phone.request_clip("goal").wait_for_clip().await.is_err());
        stall.send(()).expect("the stalled poll has blocked the phone");
    }

    #[tokio::test]
    async fn deletion_of_the_data_directory_withdraws_only_an_earlier_consent() {
        let (directory, phone, _receiver) = start_sharer_with_budget().await;
        let settings_path = directory.path().join("settings");
        std::fs::remove_file(&settings_path).unwrap();
        phone.reset_uploaded_bytes().await.unwrap();
        assert!(!phone.get_status().has_consent);
        std::fs::remove_file(&settings_path).unwrap();
        phone.set_consent(true).await.unwrap();
        assert!(phone.get_status().has_consent && settings_path.exists());
    }

    /// journal/bugs/frames-after-directory-deletion.md
    #[tokio::test]
    async fn transmission_after_a_deletion_of_the_data_directory_withdraws_the_consent() {
        let (directory, phone, mut receiver) = start_sharer_with_budget().await;
        std::fs::remove_file(directory.path().join("settings")).unwrap();
        transmit_stripe(&phone, 1);
        let (mut status, timeout) = (phone.watch_status(), crate::driver::directory::POLL_INTERVAL / 2);
        let withdrawal = tokio::time::timeout(timeout, status.wait_for(|status| !status.has_consent)).await;
        assert!(withdrawal.is_ok(), "the phone shares until the next poll");
        drop(withdrawal);
        phone.set_consent(true).await.unwrap();
        transmit_stripe(&phone, 2);
        assert_eq!(receive_stripe(&mut receiver).await, 2, "a frame has left after the deletion");
    }

    /// journal/bugs/first-order-after-directory-deletion.md
    #[tokio::test]
    async fn first_order_after_a_deletion_of_the_data_directory_sends_no_frame() {
        let (directory, phone, mut receiver) = start_sharer_with_budget().await;
        phone.set_sharing_limits(SharingLimits::default()).await.unwrap();
        std::fs::remove_file(directory.path().join("settings")).unwrap();
        // The check of the directory is slower than the radio.
        let [(start_sender, stall_start), (end_sender, stall_end)] = [(); 2].map(|()| std::sync::mpsc::channel());
        let driver = phone.driver.clone();
        std::thread::spawn(move || {
            let _guard = driver.directory_lock.lock();
            start_sender.send(()).unwrap();
            _ = stall_end.recv();
        });
        stall_start.recv().unwrap();
        transmit_stripe(&phone, 1);
        let reception = tokio::time::timeout(TIMEOUT / 2, receive_stripe(&mut receiver)).await;
        drop(end_sender);
        assert!(reception.is_err(), "a frame has left after the deletion");
    }

    #[test]
    fn changes_of_the_settings_during_a_stall_take_one_thread() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(2).build();
        runtime.unwrap().block_on(async {
            let (_directory, phone, _receiver) = start_sharer_with_budget().await;
            let stall = stall_writes(&phone, 3 * TIMEOUT);
            let saves = Vec::from_iter((0..10).map(|index| phone.set_consent(index % 2 == 0)));
            let job = tokio::time::timeout(TIMEOUT, tokio::task::spawn_blocking(|| ())).await;
            assert!(job.is_ok(), "the saves have exhausted the blocking pool");
            drop(stall);
            for save in saves {
                save.await.unwrap();
            }
        });
    }
}
