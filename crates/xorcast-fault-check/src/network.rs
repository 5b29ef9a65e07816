//! An IP network between network namespaces, whose router is this process.
//!
//! Each host is a namespace with one TUN device, so rates, delays, losses and partitions act on the packets of
//! unmodified processes, for TCP and UDP alike. No host has a route to anything else.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, OnceLock, RwLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::record::get_time;

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 77, 0, 1);
const PACKET_BYTES: usize = 1500;
/// A link drops a packet that would wait longer for its transmission.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(300);

pub type HostIndex = usize;
/// The pairs of a source and a destination between which no packet passes.
pub type Partition = BTreeSet<(HostIndex, HostIndex)>;

/// Applies to each direction of a host's link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    pub mbit_s: Option<f64>,
    pub delay_s: f64,
    pub loss: f64,
    /// The index of the channel that the host's input passes before its link.
    pub channel: Option<usize>,
}

struct Packet {
    source: HostIndex,
    destination: HostIndex,
    bytes: Vec<u8>,
}

/// One direction of a link.
struct LinkQueue {
    busy_until: Mutex<Instant>,
    sender: mpsc::UnboundedSender<(Instant, Packet)>,
}

impl LinkQueue {
    fn start(forward: impl Fn(Packet) + Send + 'static) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<(Instant, Packet)>();
        tokio::spawn(async move {
            while let Some((arrival_time, packet)) = receiver.recv().await {
                if arrival_time > Instant::now() {
                    tokio::time::sleep_until(arrival_time).await;
                }
                forward(packet);
            }
        });
        Self { busy_until: Mutex::new(Instant::now()), sender }
    }

    /// Returns the packet if the link is ideal, and otherwise queues or drops it.
    fn submit_packet(&self, conditions: LinkConditions, packet: Packet) -> Option<Packet> {
        if conditions.mbit_s.is_none() && conditions.delay_s == 0.0 && conditions.loss == 0.0 {
            return Some(packet);
        }
        let (now, mut busy_until) = (Instant::now(), self.busy_until.lock().unwrap());
        if *busy_until <= now + MAX_QUEUE_DELAY && fastrand::f64() >= conditions.loss {
            let transmission_s = conditions.mbit_s.map_or(0.0, |rate| packet.bytes.len() as f64 * 8e-6 / rate);
            *busy_until = now.max(*busy_until) + Duration::from_secs_f64(transmission_s);
            self.sender.send((*busy_until + Duration::from_secs_f64(conditions.delay_s), packet)).ok();
        }
        None
    }
}

struct Port {
    device: SyncDevice,
    /// A radio's packets stand for radio frames, and so do not use a phone's link.
    is_radio: bool,
    conditions: Mutex<LinkConditions>,
    uplink: LinkQueue,
    downlink: LinkQueue,
    /// The bytes that the link has delivered in each Unix second.
    received_bytes: Mutex<BTreeMap<u64, u64>>,
}

pub struct Network {
    ports: Vec<OnceLock<Port>>,
    partitions: RwLock<BTreeMap<usize, Partition>>,
    /// The downlink of each Wi-Fi channel.
    channels: OnceLock<Vec<(LinkConditions, LinkQueue)>>,
}

/// A namespace, and the runtime of a thread within it. Its tasks' sockets and child processes are in that namespace.
#[derive(Clone)]
pub struct Host {
    pub index: HostIndex,
    pub runtime: Handle,
}

pub fn get_address(index: HostIndex) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + index as u32)
}

impl Network {
    pub fn new(host_count: usize) -> Arc<Self> {
        Arc::new(Self {
            ports: (0..host_count).map(|_| OnceLock::new()).collect(),
            partitions: RwLock::default(),
            channels: OnceLock::new(),
        })
    }

    /// Starts the host's threads, which last as long as the process.
    pub fn start_host(self: &Arc<Self>, index: HostIndex, is_radio: bool) -> Result<Host> {
        let (network, (sender, receiver)) = (self.clone(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime starts");
            runtime.block_on(async {
                let result = network.create_port(index, is_radio);
                let is_created = result.is_ok();
                sender.send(result.map(|()| Host { index, runtime: Handle::current() })).ok();
                if is_created {
                    std::thread::spawn(move || network.route_packets(index));
                    std::future::pending::<()>().await;
                }
            });
        });
        receiver.recv()?.with_context(|| format!("cannot create the network namespace of host {index}"))
    }

    fn create_port(self: &Arc<Self>, index: HostIndex, is_radio: bool) -> Result<()> {
        unshare(CloneFlags::CLONE_NEWNET)?;
        let device = DeviceBuilder::new().name("venue").build_sync().context("cannot open /dev/net/tun")?;
        let script = format!(
            "ip link set lo up; ip address add {}/16 dev venue; ip link set venue mtu {PACKET_BYTES} txqueuelen 10000 up",
            get_address(index)
        );
        ensure!(std::process::Command::new("sh").args(["-ec", &script]).status()?.success(), "`{script}` failed");
        let (uplink_network, downlink_network) = (self.clone(), self.clone());
        let port = Port {
            device,
            is_radio,
            conditions: Mutex::default(),
            received_bytes: Mutex::default(),
            uplink: LinkQueue::start(move |packet| uplink_network.forward_packet(packet)),
            downlink: LinkQueue::start(move |packet| downlink_network.deliver_packet(packet)),
        };
        ensure!(self.ports[index].set(port).is_ok(), "host {index} exists");
        Ok(())
    }

    fn get_port(&self, index: HostIndex) -> Option<&Port> {
        self.ports.get(index)?.get()
    }

    fn route_packets(&self, source: HostIndex) {
        let (port, mut buffer) = (self.get_port(source).expect("the port exists"), [0; PACKET_BYTES]);
        loop {
            let length = port.device.recv(&mut buffer);
            let bytes = &buffer[..length.expect("a TUN device is readable")];
            let is_ipv4 = bytes.len() >= 20 && bytes[0] >> 4 == 4;
            if !is_ipv4 {
                continue;
            }
            let address = u32::from_be_bytes([bytes[16], bytes[17], bytes[18], bytes[19]]);
            let destination = address.wrapping_sub(FIRST_ADDRESS.to_bits()) as usize;
            let Some(destination_port) = self.get_port(destination) else { continue };
            let conditions = port.get_conditions(destination_port);
            if let Some(packet) =
                port.uplink.submit_packet(conditions, Packet { source, destination, bytes: bytes.into() })
            {
                self.forward_packet(packet);
            }
        }
    }

    /// Creates the Wi-Fi channels, whose queues run on the current runtime.
    pub fn start_channels(self: &Arc<Self>, channel_count: usize, mbit_s: f64) {
        let start_channel = |_| {
            let (network, conditions) =
                (self.clone(), LinkConditions { mbit_s: Some(mbit_s), ..LinkConditions::default() });
            (conditions, LinkQueue::start(move |packet| network.pass_downlink(packet)))
        };
        self.channels.get_or_init(|| (0..channel_count).map(start_channel).collect());
    }

    fn get_destination(&self, packet: &Packet) -> Option<(&Port, LinkConditions)> {
        let port = self.get_port(packet.destination)?;
        Some((port, port.get_conditions(self.get_port(packet.source)?)))
    }

    fn forward_packet(&self, packet: Packet) {
        let pair = (packet.source, packet.destination);
        if self.partitions.read().unwrap().values().any(|partition| partition.contains(&pair)) {
            return;
        }
        match self.get_destination(&packet).and_then(|(_, conditions)| self.channels.get()?.get(conditions.channel?)) {
            Some((conditions, queue)) => drop(queue.submit_packet(*conditions, packet)),
            None => self.pass_downlink(packet),
        }
    }

    fn pass_downlink(&self, packet: Packet) {
        if let Some((port, conditions)) = self.get_destination(&packet)
            && let Some(packet) = port.downlink.submit_packet(conditions, packet)
        {
            self.deliver_packet(packet);
        }
    }

    fn deliver_packet(&self, packet: Packet) {
        if let (Some(source), Some(port)) = (self.get_port(packet.source), self.get_port(packet.destination)) {
            if !source.is_radio {
                *port.received_bytes.lock().unwrap().entry(get_time() as u64).or_default() += packet.bytes.len() as u64;
            }
            // An error is a lost packet.
            port.device.send(&packet.bytes).ok();
        }
    }

    pub fn set_conditions(&self, index: HostIndex, conditions: LinkConditions) {
        *self.get_port(index).expect("the host has been started").conditions.lock().unwrap() = conditions;
    }

    pub fn get_received_bytes(&self, index: HostIndex) -> BTreeMap<u64, u64> {
        self.get_port(index).expect("the host has been started").received_bytes.lock().unwrap().clone()
    }

    pub fn add_partition(&self, id: usize, partition: Partition) {
        self.partitions.write().unwrap().insert(id, partition);
    }

    pub fn remove_partition(&self, id: usize) {
        self.partitions.write().unwrap().remove(&id);
    }
}

impl Port {
    fn get_conditions(&self, peer: &Port) -> LinkConditions {
        if peer.is_radio { LinkConditions::default() } else { *self.conditions.lock().unwrap() }
    }
}
