//! The order in which a listener evicts connections. The test lowers the process's file limit, so it has its own process.

use std::os::fd::OwnedFd;
use std::time::Duration;

use futures_util::FutureExt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use xorcast_net::ConnectionClass::{Active, Anonymous, Idle, Preemptible, Silent};
use xorcast_net::{AcceptPolicy, ConnectionClass, accept_client};

const FILE_LIMIT: u64 = 64;
/// Longer than every grace period.
const SETTLING_TIME: Duration = Duration::from_millis(2100);

/// The clients' descriptors are above the limit, so that only the server's count against it.
fn connect_clients(listener: &TcpListener) -> Vec<OwnedFd> {
    let connect_client = |_| {
        let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        rustix::io::fcntl_dupfd_cloexec(client, FILE_LIMIT as i32).unwrap()
    };
    (0..FILE_LIMIT).map(connect_client).collect()
}

#[tokio::test]
async fn least_useful_connection_is_evicted_and_the_reserve_stays_free() {
    let is_open = |descriptor: &u64| std::fs::symlink_metadata(format!("/proc/self/fd/{descriptor}")).is_ok();
    let inherited_count = (FILE_LIMIT - FILE_LIMIT / 4..FILE_LIMIT).filter(is_open).count();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _clients = connect_clients(&listener);
    setrlimit(Resource::Nofile, Rlimit { current: Some(FILE_LIMIT), ..getrlimit(Resource::Nofile) }).unwrap();
    let (eviction_sender, mut evictions) = mpsc::unbounded_channel();
    let accept_as = async |class: ConnectionClass, max_evicted_class| {
        let (mut stream, _) = accept_client(&listener, AcceptPolicy { max_evicted_class, ..AcceptPolicy::STAFF }).await;
        stream.get_connection().set_class(class);
        let eviction_sender = eviction_sender.clone();
        tokio::spawn(async move {
            stream.read_u8().await.unwrap_err();
            eviction_sender.send(class).unwrap();
        });
    };
    for class in [Active, Preemptible, Idle, Anonymous, Silent] {
        accept_as(class, Idle).await;
    }
    sleep(SETTLING_TIME).await;

    while timeout(SETTLING_TIME, accept_as(Active, Idle)).await.is_ok() {}
    let mut list_evictions = || std::iter::from_fn(|| evictions.recv().now_or_never()?).collect::<Vec<_>>();
    assert_eq!(list_evictions(), [Silent, Anonymous, Idle]);
    while timeout(SETTLING_TIME, accept_as(Active, Preemptible)).await.is_ok() {}
    assert_eq!(list_evictions(), [Preemptible]);
    let files: Vec<_> = std::iter::from_fn(|| std::fs::File::open("/dev/null").ok()).collect();
    assert_eq!((files.len() + inherited_count) as u64, FILE_LIMIT / 4);
}
