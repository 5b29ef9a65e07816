//! Three phones on UDP multicast, each in its own network namespace, joined by a bridge in a fourth.
//! Creating namespaces requires root and `ip` from iproute2.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsFd;
use std::process::Command;

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tokio::sync::watch;
use xorcast_proto::{CellId, PhoneId};
use xorcast_radio::{MulticastConfig, Radio, RadioCommand};

use crate::support::*;

fn run_ip(arguments: &str) -> String {
    let output = Command::new("ip").args(arguments.split(' ')).output().expect("iproute2 is installed");
    assert!(output.status.success(), "ip {arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

struct Namespace(String);

impl Namespace {
    fn create(suffix: &str) -> Self {
        let name = format!("xorcast-{}-{suffix}", std::process::id());
        run_ip(&format!("netns add {name}"));
        Self(name)
    }

    fn run_ip(&self, arguments: &str) -> String {
        run_ip(&format!("-n {} {arguments}", self.0))
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        run_ip(&format!("netns delete {}", self.0));
    }
}

struct Host {
    endpoint: Endpoint,
    cell: watch::Sender<Option<CellId>>,
    _namespace: Namespace,
}

async fn create_host(switch: &Namespace, phone: u8) -> Host {
    let (namespace, interface) = (Namespace::create(&phone.to_string()), Ipv4Addr::new(192, 0, 2, phone));
    switch.run_ip(&format!("link add port{phone} type veth peer name wlan0 netns {}", namespace.0));
    switch.run_ip(&format!("link set port{phone} master bridge0 up"));
    namespace.run_ip(&format!("address add {interface}/24 dev wlan0"));
    namespace.run_ip("link set wlan0 up");

    let group = SocketAddrV4::new(Ipv4Addr::new(239, 255, 0, 1), 7500);
    let config = MulticastConfig { phone: PhoneId(phone.into()), group, interface, mbit_s: 8.0 };
    let ((cell, cell_receiver), runtime) = (watch::channel(Some(CellId(0))), tokio::runtime::Handle::current());
    let file = std::fs::File::open(format!("/run/netns/{}", namespace.0)).unwrap();
    // A socket stays in the namespace of the thread that created it.
    let open_radio = move || {
        move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
        let _guard = runtime.enter();
        Radio::open_multicast(config, cell_receiver).unwrap()
    };
    let endpoint = Endpoint::new(std::thread::spawn(open_radio).join().unwrap(), 0).await;
    Host { endpoint, cell, _namespace: namespace }
}

#[tokio::test]
async fn multicast_delivers_by_subscription_addressee_and_cell_between_namespaces() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: creating network namespaces requires root");
    }
    let switch = Namespace::create("switch");
    switch.run_ip("link add bridge0 up type bridge mcast_snooping 0");
    let mut sender = create_host(&switch, 1).await;
    let (mut first, mut second) = (create_host(&switch, 2).await, create_host(&switch, 3).await);
    let wait_for_ports = async {
        while switch.run_ip("-details link show").matches("state forwarding").count() < 3 {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait_for_ports).await.unwrap();
    first.endpoint.set_subscriptions(&[5]).await;
    second.endpoint.set_subscriptions(&[6]).await;

    sender.endpoint.transmit_frames(&[5, 6], 50, None).await;
    for receiver in [&mut first, &mut second] {
        receiver.endpoint.expect_events((0..50).map(|stripe| Event::Frame(1, stripe))).await;
    }

    // None of these frames may reach `first`: they are purged, not subscribed to, not addressed to it, or in cell 1.
    sender.endpoint.radio.send_command(build_transmit(&[5], 2, None));
    sender.endpoint.radio.send_command(RadioCommand::Purge);
    sender.endpoint.transmit_frames(&[7], 2, None).await;
    sender.endpoint.transmit_frames(&[5, 6], 2, Some(PhoneId(3))).await;
    second.endpoint.expect_events([Event::Frame(1, 0), Event::Frame(1, 1)]).await;
    second.cell.send_replace(Some(CellId(1)));
    second.endpoint.expect_events([Event::Cell(Some(CellId(1)))]).await;
    second.endpoint.transmit_frames(&[5], 2, None).await;
    for _ in 0..2 {
        sender.endpoint.transmit_frames(&[5], 1, None).await;
        first.endpoint.expect_events([Event::Frame(1, 0)]).await;
    }
}
