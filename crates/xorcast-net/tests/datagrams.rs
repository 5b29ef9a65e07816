use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use xorcast_net::{DatagramClient, DatagramPath, DatagramServer, MAX_DATAGRAM_BYTES};

#[tokio::test]
async fn path_carries_messages_only_between_its_handshake_and_its_closure() {
    tokio::time::timeout(Duration::from_secs(60), exchange_messages()).await.expect("a datagram has not arrived");
}

async fn exchange_messages() {
    let (socket, (datagram_sender, mut datagrams)) = (Arc::new(DatagramServer::default()), mpsc::unbounded_channel());
    let forward_datagram = move |_, source, bytes: &mut [u8]| datagram_sender.send((source, bytes.to_vec())).unwrap();
    let running_server = socket.clone();
    tokio::spawn(async move { running_server.receive_datagrams(([127, 0, 0, 1], 0).into(), forward_datagram).await });
    let local_address = loop {
        match socket.get_local_address() {
            Some(address) => break address,
            None => tokio::task::yield_now().await,
        }
    };
    let ((path, key), client) = (DatagramPath::generate(), Arc::new(DatagramClient::new(Duration::from_millis(4))));
    client.set_key(&key);
    let (address, (sender, mut messages)) = (local_address.into(), mpsc::unbounded_channel::<u8>());
    let running_client = client.clone();
    tokio::spawn(async move { running_client.run(&address, |message| sender.send(message).unwrap()).await });
    let mut receive_message = async || {
        let (source, mut datagram) = datagrams.recv().await.unwrap();
        path.receive_datagram::<u8>(&socket, source, &mut datagram)
    };

    assert!(!client.send_message(&1_u8));
    assert_eq!(receive_message().await, None);
    // A `Hello` does not show that the client receives datagrams.
    assert!(!path.send_message(&socket, &2_u8));
    assert_eq!(receive_message().await, None);
    assert!(path.send_message(&socket, &3_u8) && client.send_message(&4_u8));
    assert_eq!((messages.recv().await, receive_message().await), (Some(3), Some(4)));
    assert!(!path.send_message(&socket, &vec![0_u8; MAX_DATAGRAM_BYTES]));

    path.close_path();
    client.close_path();
    assert!(!path.send_message(&socket, &5_u8) && !client.send_message(&6_u8));
}
