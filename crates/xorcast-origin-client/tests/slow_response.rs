//! A response whose bytes arrive over a long time.

use tokio::io::AsyncWriteExt;
use xorcast_cluster::*;
use xorcast_net::*;
use xorcast_origin_client::{FetchClient, FetchEvent};
use xorcast_proto::timing::ORIGIN_KEEPALIVE_INTERVAL;
use xorcast_proto::*;

#[tokio::test]
async fn each_part_of_a_slow_response_counts_as_a_keepalive() {
    let topology = Topology::allocate_loopback(1, 1, 1).unwrap();
    let setup = ClusterSetup::generate(VenueParameters::reference(50), topology).unwrap();
    let listener = setup.config.origins[0].fetch_address.listen().unwrap();
    let mut client = FetchClient::new(&setup.config, setup.issue_token(Scope::Phone(PhoneId(1)))).unwrap();
    client.send_request(0, OriginRequest::Cancel { id: 1 });
    let acceptor = Acceptor::new(&setup.config, &setup.origin.tls).unwrap();
    let (_, mut stream) = acceptor.accept_stream(listener.accept().await.unwrap().0, Ok).await.unwrap();
    read_message::<OriginRequest>(&mut stream, 100).await.unwrap();

    let (response, mut frame) = (OriginResponse::Symbols { id: 1, offset: 0, data: vec![7; 2500].into() }, Vec::new());
    write_message(&mut frame, &response).await.unwrap();
    let expected_responses = [OriginResponse::Keepalive, OriginResponse::Keepalive, response];
    for (part, response) in frame.chunks(1000).zip(expected_responses) {
        tokio::time::sleep(ORIGIN_KEEPALIVE_INTERVAL).await;
        stream.write_all(part).await.unwrap();
        stream.flush().await.unwrap();
        assert_eq!(client.receive_event().await, FetchEvent::Response { origin_index: 0, response });
    }
    // The first part has arrived at an unknown time. The others have TLS's overhead.
    let (byte_count, duration) = client.take_transfer_totals().unwrap();
    assert!((1500..1600).contains(&byte_count), "{byte_count} bytes");
    assert!(duration >= 2 * ORIGIN_KEEPALIVE_INTERVAL, "{duration:?}");
}
