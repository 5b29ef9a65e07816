//! The faults of the servers, and the operator's runbooks.

use anyhow::Result;
use fastrand::Rng;
use futures_util::future::try_join_all;
use nix::sys::signal::Signal;

use crate::network::{LinkConditions, Partition};
use crate::node::{DATA_DIRECTORY, Node};
use crate::options::Scenario;
use crate::record::{FaultKind, Key, Outcome, Target, get_time, sleep_seconds};
use crate::staff::Staff;
use crate::venue::{CELL_COUNT, ORIGIN_COUNT, Venue, draw_between};

/// The envelope's time between the faults of two servers, and a margin.
const FAULT_GAP_S: f64 = 9.2;
const PROCESS_FAULTS: [FaultKind; 5] =
    [FaultKind::Kill, FaultKind::Kill, FaultKind::Pause, FaultKind::Partition, FaultKind::Partition];
const DISK_FAULTS: [FaultKind; 2] = [FaultKind::EmptyDisk, FaultKind::OldDisk];

pub struct FaultInjector<'a> {
    venue: &'a Venue,
    staff: &'a Staff<'a>,
    random: Rng,
}

impl<'a> FaultInjector<'a> {
    pub fn new(staff: &'a Staff<'a>) -> Self {
        Self { venue: staff.venue, staff, random: staff.venue.create_random("faults", 0) }
    }

    /// Takes the first image of each server's disk.
    pub async fn save_images(&self) -> Result<()> {
        for node in self.venue.servers.iter().filter(|node| !matches!(node.target, Target::Radio(_))) {
            node.send_signal(Signal::SIGSTOP);
            node.save_image().await?;
            node.send_signal(Signal::SIGCONT);
        }
        self.venue.wait_for_redundancy().await
    }

    /// Runs until the load has ended and no fault is active.
    pub async fn run_scenario(&mut self) -> Result<()> {
        sleep_seconds(draw_between(&mut self.random, 2.0, 6.0)).await;
        for episode_index in (0..).take_while(|_| self.venue.is_loading()) {
            let gap_s = match self.venue.options.get_scenario() {
                Scenario::Healthy => FAULT_GAP_S,
                Scenario::Envelope => self.fail_one_server().await.map(|()| FAULT_GAP_S)?,
                Scenario::Upgrade => self.upgrade_servers().await.map(|()| FAULT_GAP_S)?,
                Scenario::Restore if episode_index % 4 == 1 => self.restore_replicas().await.map(|()| 8.0)?,
                Scenario::Overlap | Scenario::Restore => {
                    match self.random.u32(..6) {
                        0 => self.cut_power().await?,
                        _ => self.fail_several_servers().await?,
                    }
                    draw_between(&mut self.random, 0.0, 8.0)
                }
            };
            let end_s = (get_time() + gap_s).min(self.venue.lock_record().load.end_s);
            self.run_operator_command().await?;
            sleep_seconds(end_s - get_time()).await;
        }
        Ok(())
    }

    fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.random.usize(..items.len())]
    }

    /// Prefers the leader, and replicas to origins.
    async fn draw_target(&mut self) -> Target {
        let replica = self.random.usize(..self.venue.options.replica_count);
        match self.random.u32(..10) {
            0..3 => {
                let status = self.staff.api.read_path(replica, "/v1/replica-status").await.parse_json();
                Target::Replica(status["leader"].as_u64().map_or(replica, |leader| leader as usize))
            }
            3..6 => Target::Replica(replica),
            6..9 => Target::Origin(self.random.usize(..ORIGIN_COUNT)),
            _ if !self.venue.options.has_radio => Target::Replica(replica),
            _ => Target::Radio(self.random.usize(..CELL_COUNT)),
        }
    }

    async fn fail_one_server(&mut self) -> Result<()> {
        let target = self.draw_target().await;
        let loses_disk = self.random.u32(..4) == 0 && !matches!(target, Target::Radio(_));
        let kind = self.draw_item(if loses_disk { &DISK_FAULTS[..] } else { &PROCESS_FAULTS });
        let index = inject_fault(self.venue, target, kind, 0.0, self.random.fork()).await?;
        self.venue.check_step(self.venue.wait_for_redundancy().await);
        self.venue.end_fault(index);
        Ok(())
    }

    /// Loses no more disks than the manual tolerates, and none until all servers have caught up.
    async fn fail_several_servers(&mut self) -> Result<()> {
        let (mut targets, mut faults, mut lost_disks) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..self.random.usize(2..=self.venue.options.replica_count) {
            let target = self.draw_target().await;
            if targets.contains(&target) {
                continue;
            }
            targets.push(target);
            let may_lose_disk = lost_disks.len() < self.venue.options.replica_count / 2
                && match target {
                    Target::Origin(_) => !lost_disks.iter().any(|other| matches!(other, Target::Origin(_))),
                    _ => !matches!(target, Target::Radio(_)),
                };
            let kind = match self.random.u32(..6) {
                0 => FaultKind::Slowdown,
                1 | 2 if may_lose_disk => {
                    lost_disks.push(target);
                    self.draw_item(&DISK_FAULTS)
                }
                _ => self.draw_item(&PROCESS_FAULTS),
            };
            let delay_s = draw_between(&mut self.random, 0.0, 2.0).powi(2);
            faults.push(inject_fault(self.venue, target, kind, delay_s, self.random.fork()));
        }
        if !lost_disks.is_empty() {
            self.venue.check_step(self.venue.wait_for_redundancy().await);
        }
        try_join_all(faults).await?;
        if !lost_disks.is_empty() {
            self.venue.check_step(self.venue.wait_for_redundancy().await);
        }
        Ok(())
    }

    /// Reboots all servers. One stays down until the others serve, or one returns on an old disk.
    async fn cut_power(&mut self) -> Result<()> {
        let venue = self.venue;
        venue.check_step(venue.wait_for_redundancy().await);
        let special_node = &venue.servers[self.random.usize(..venue.options.replica_count + ORIGIN_COUNT)];
        let stays_down = self.random.bool();
        let description =
            format!("{:?} {}", special_node.target, if stays_down { "stays down" } else { "has an old disk" });
        let index = venue.begin_fault(Target::Cluster, FaultKind::PowerFailure, description);
        try_join_all(venue.servers.iter().map(|node| node.end_process(Signal::SIGKILL))).await?;
        if !stays_down {
            special_node.restore_image().await?;
        }
        for node in &venue.servers {
            node.reboot_host().await?;
            sleep_seconds(draw_between(&mut self.random, 0.0, 0.6)).await;
            if !(stays_down && node.target == special_node.target) {
                venue.start_server(node).await?;
            }
        }
        if stays_down {
            venue.check_step(self.wait_for_majority().await);
            sleep_seconds(draw_between(&mut self.random, 1.0, 5.0)).await;
            venue.start_server(special_node).await?;
        }
        venue.check_step(venue.wait_for_redundancy().await);
        venue.end_fault(index);
        Ok(())
    }

    async fn wait_for_majority(&self) -> Result<String> {
        let end_s = get_time() + 60.0;
        loop {
            let result = self.venue.run_required_command("clip list").await;
            if result.is_ok() || get_time() > end_s {
                return result;
            }
            sleep_seconds(0.5).await;
        }
    }

    /// Follows "Upgrade the servers" of docs/runbooks.md.
    async fn upgrade_servers(&mut self) -> Result<()> {
        let venue = self.venue;
        let (replicas, others) = venue.servers.split_at(venue.options.replica_count);
        for node in others.iter().chain(replicas).take_while(|_| venue.is_loading()) {
            let index = venue.begin_fault(node.target, FaultKind::Upgrade, String::new());
            venue.check_step(node.end_process(Signal::SIGTERM).await);
            node.executable.lock().unwrap().clone_from(&venue.options.executable);
            venue.start_server(node).await?;
            venue.check_step(venue.wait_for_redundancy().await);
            venue.end_fault(index);
            sleep_seconds(draw_between(&mut self.random, 0.0, venue.options.duration_s as f64 / 10.0)).await;
        }
        Ok(())
    }

    /// Follows "Restore" of docs/runbooks.md.
    async fn restore_replicas(&mut self) -> Result<()> {
        let venue = self.venue;
        venue.check_step(venue.wait_for_redundancy().await);
        let replicas = &venue.servers[..venue.options.replica_count];
        let index = venue.begin_fault(Target::Cluster, FaultKind::Restore, String::new());
        try_join_all(replicas.iter().map(|node| node.end_process(Signal::SIGKILL))).await?;
        try_join_all(replicas.iter().map(Node::erase_disk)).await?;
        let (staff_config, config) =
            (venue.staff_directory.join("cluster.toml"), replicas[0].directory.join("cluster.toml"));
        std::fs::copy(&staff_config, &config)?;
        let data_directory = replicas[0].directory.join(DATA_DIRECTORY);
        let arguments = format!("restore --config {} --data-directory {}", config.display(), data_directory.display());
        venue.check_step(venue.run_required_command(&arguments).await);
        for node in &replicas[1..] {
            std::fs::copy(&config, node.directory.join("cluster.toml"))?;
        }
        // Commands read the staff's file meanwhile.
        std::fs::copy(&config, staff_config.with_extension("new"))?;
        std::fs::rename(staff_config.with_extension("new"), &staff_config)?;
        try_join_all(replicas.iter().map(|node| venue.start_server(node))).await?;
        let token = venue.run_required_command("token recover").await?;
        std::fs::write(venue.staff_directory.join("recovery.token"), token)?;
        sleep_seconds(draw_between(&mut self.random, 0.0, 4.0)).await;
        self.set_phase("live", "--token-file recovery.token").await?;
        venue.check_step(venue.wait_for_redundancy().await);
        venue.end_fault(index);
        Ok(())
    }

    /// Sometimes closes the venue or ends peering for a moment. Neither may make an accepted request late.
    async fn run_operator_command(&mut self) -> Result<()> {
        let duration_s = draw_between(&mut self.random, 0.5, 3.0);
        match self.random.u32(..8) {
            0 => {
                self.staff.write_by_command(Key::Phase, "closed", "phase closed").await?;
                sleep_seconds(duration_s).await;
                self.set_phase("live", "").await?;
            }
            1 => {
                self.venue.run_command("peering off --no-wait").await?;
                sleep_seconds(duration_s).await;
                self.venue.check_step(self.venue.run_required_command("peering on").await);
            }
            _ => {}
        }
        Ok(())
    }

    /// Repeats the command, which waits 15 s for a majority, up to 4 times.
    pub async fn set_phase(&self, phase: &str, options: &str) -> Result<()> {
        for _ in 0..4 {
            if self.staff.write_by_command(Key::Phase, phase, &format!("phase {phase} {options}")).await?
                != Outcome::Unknown
            {
                return Ok(());
            }
        }
        self.venue.check_step::<()>(Err(anyhow::anyhow!("`xorcast phase {phase} {options}` has failed 4 times")));
        Ok(())
    }
}

/// Injects one fault after `delay_s`, and undoes it some seconds later. Returns its index in the record.
async fn inject_fault(venue: &Venue, target: Target, kind: FaultKind, delay_s: f64, mut random: Rng) -> Result<usize> {
    sleep_seconds(delay_s).await;
    let (node, duration_s) = (venue.get_server(target), draw_between(&mut random, 0.4, 3.5).powi(2));
    let index = venue.begin_fault(target, kind, String::new());
    let describe = |description: String| venue.lock_record().faults[index].description = description;
    match kind {
        FaultKind::Pause => {
            node.send_signal(Signal::SIGSTOP);
            sleep_seconds(duration_s).await;
            node.send_signal(Signal::SIGCONT);
        }
        FaultKind::Partition => {
            let (partition, description) = draw_partition(venue, node, &mut random);
            describe(description);
            venue.network.add_partition(index, partition);
            sleep_seconds(duration_s).await;
            venue.network.remove_partition(index);
        }
        FaultKind::Slowdown if random.bool() => {
            let conditions =
                LinkConditions { delay_s: random.f64() * 0.4, loss: random.f64() * 0.15, ..LinkConditions::default() };
            describe(format!("{conditions:?}"));
            venue.network.set_conditions(node.host.index, conditions);
            sleep_seconds(duration_s + 3.0).await;
            venue.network.set_conditions(node.host.index, LinkConditions::default());
        }
        FaultKind::Slowdown => {
            describe("runs a tenth of the time".into());
            let end_s = get_time() + duration_s + 3.0;
            while get_time() < end_s {
                node.send_signal(Signal::SIGSTOP);
                sleep_seconds(random.f64() * 0.9).await;
                node.send_signal(Signal::SIGCONT);
                sleep_seconds(random.f64() * 0.1).await;
            }
        }
        _ => {
            node.end_process(Signal::SIGKILL).await?;
            match kind {
                FaultKind::EmptyDisk => node.erase_disk().await?,
                FaultKind::OldDisk => node.restore_image().await?,
                _ if random.bool() && !matches!(target, Target::Radio(_)) => node.save_image().await?,
                _ => {}
            }
            if random.u32(..3) == 0 {
                describe("with a reboot".into());
                node.reboot_host().await?;
            }
            sleep_seconds(duration_s).await;
            venue.start_server(node).await?;
        }
    }
    venue.end_fault(index);
    Ok(index)
}

fn draw_partition(venue: &Venue, node: &Node, random: &mut Rng) -> (Partition, String) {
    let list_hosts = |nodes: &[Node]| nodes.iter().map(|node| node.host.index).collect::<Vec<_>>();
    let (servers, phones) = (list_hosts(&venue.servers), list_hosts(&venue.phones));
    let (peers, peer_name) = match random.u32(..6) {
        _ if matches!(node.target, Target::Radio(_)) => (phones, "phones"),
        0 => (phones, "phones"),
        1 | 2 => (servers, "servers"),
        3 => (list_hosts(&venue.servers[..venue.options.replica_count]), "replicas"),
        _ => ([servers, phones, vec![venue.staff_host.index]].concat(), "all"),
    };
    let (blocks_input, blocks_output, direction) = match random.u32(..4) {
        0 => (true, false, "input from"),
        1 => (false, true, "output to"),
        _ => (true, true, "both directions with"),
    };
    let own = node.host.index;
    let pairs =
        peers.into_iter().flat_map(|peer| [blocks_input.then_some((peer, own)), blocks_output.then_some((own, peer))]);
    (pairs.flatten().collect(), format!("{direction} {peer_name}"))
}
