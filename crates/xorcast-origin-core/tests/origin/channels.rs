//! The order and the pace of a Wi-Fi channel's transfers.

use xorcast_origin_core::*;
use xorcast_proto::*;

use crate::fixture::*;

#[test]
fn channel_is_served_at_its_rate_in_deadline_order_and_delays_no_other_phone() {
    let config = create_config(0, 1);
    let config = OriginConfig { channel_bytes_per_second: Some(100_000.0), connection_window_bytes: None, ..config };
    let (mut origin, mut outputs, key) = (start_origin(START, config), Vec::new(), COORDINATOR_KEY.verifying_key());
    let channel = Some(ChannelId(7));
    let grant = COORDINATOR_KEY.sign(FillGrant { phone: PhoneId(0), byte_count: 100_000, expires_at: get_time(9000) });
    let fill = verify_fill(&key, PhoneId(0), &grant).unwrap().with_channel(channel);
    origin.handle_fill(START, ConnectionId(0), fill, 100_000, 200, &mut outputs);
    // Each transfer takes the channel 1 s, and a fill uses half of its time. Phone 3 gets its first chunk before it roams.
    for (phone, deadline_ms, channel) in [(1, 9000, channel), (2, 5000, channel), (3, 7000, None), (4, 9500, None)] {
        let authorization = Box::new(sign_grant(create_grant(phone, 100, Priority::Rescue, get_time(deadline_ms))));
        let request = OriginRequest::Fetch { id: 1, authorization, query: query_pieces(0..100), channel };
        origin.handle_request(START, ConnectionId(phone), verify_request(&key, PhoneId(phone), request), &mut outputs);
    }
    let roaming = OriginRequest::ReportTransfer(TransferReport { channel, ..TransferReport::default() });
    origin.handle_request(START, ConnectionId(3), verify_request(&key, PhoneId(3), roaming), &mut outputs);
    let mut finish_times_s = [0.0; 5];
    while let Some(now) = origin.next_timeout() {
        origin.handle_timeout(now, &mut outputs);
        for output in outputs.drain(..) {
            if let OriginOutput::Send { connection, .. } | OriginOutput::SendFill { connection, .. } = output {
                finish_times_s[connection.0 as usize] = now.seconds_since(START);
            }
        }
    }
    for (finish_s, expected_s) in finish_times_s.into_iter().zip([5.0, 3.0, 1.0, 1.8, 0.1]) {
        assert!((expected_s..expected_s + 0.25).contains(&finish_s), "{finish_times_s:?}");
    }
}

/// See journal/bugs/free-fills-take-channel.md.
#[test]
fn free_fill_waits_for_the_fetches_of_its_channel_and_is_unpaced_on_an_idle_one() {
    for is_placement in [true, false] {
        let config = create_config(0, 1);
        let config =
            OriginConfig { channel_bytes_per_second: Some(100_000.0), connection_window_bytes: None, ..config };
        let (mut origin, mut outputs) = (start_origin(START, config), Vec::new());
        origin.set_placement(START, is_placement);
        let channel = Some(ChannelId(7));
        let authorization = Box::new(sign_grant(create_grant(1, 100, Priority::Rescue, get_time(9000))));
        let request = OriginRequest::Fetch { id: 1, authorization, query: query_pieces(0..100), channel };
        let request = verify_request(&COORDINATOR_KEY.verifying_key(), PhoneId(1), request);
        origin.handle_request(START, ConnectionId(1), request, &mut outputs);
        // The fetch and each write take their channel 1 s.
        let mut finish_times_s = [0.0; 3];
        for time_ms in 0..5000 {
            let now = get_time(time_ms);
            for (connection, channel) in [(0, channel), (2, Some(ChannelId(8)))].into_iter().filter(|_| time_ms == 100)
            {
                origin.set_channel(ConnectionId(connection), channel);
                origin.handle_write(now, ConnectionId(connection), 100_000, &mut outputs);
            }
            origin.handle_timeout(now, &mut outputs);
            for output in outputs.drain(..) {
                if let OriginOutput::Send { connection, .. } | OriginOutput::SendFill { connection, .. } = output {
                    finish_times_s[connection.0 as usize] = now.seconds_since(START);
                }
            }
        }
        for (finish_s, expected_s) in finish_times_s.into_iter().zip([2.9, 0.9, if is_placement { 0.1 } else { 2.0 }]) {
            assert!((expected_s..expected_s + 0.3).contains(&finish_s), "{is_placement}: {finish_times_s:?}");
        }
    }
}

/// See journal/bugs/channel-stall-makes-requests-late.md. No byte is flushed or reported in the first 1.2 s.
#[test]
#[should_panic(expected = "bytes wait for the channel")]
fn stalled_channel_gets_no_more_than_it_can_carry_afterwards() {
    let config = OriginConfig { channel_bytes_per_second: Some(100_000.0), ..create_config(0, 1) };
    let (mut origin, mut outputs) = (start_origin(START, config), Vec::new());
    let authorization = Box::new(sign_grant(create_grant(1, 300, Priority::Rescue, get_time(9000))));
    let request =
        OriginRequest::Fetch { id: 1, authorization, query: query_pieces(0..300), channel: Some(ChannelId(7)) };
    let request = verify_request(&COORDINATOR_KEY.verifying_key(), PhoneId(1), request);
    origin.handle_request(START, ConnectionId(1), request, &mut outputs);
    for time_ms in 0..1200 {
        origin.handle_timeout(get_time(time_ms), &mut outputs);
    }
    let byte_count: u64 = outputs.iter().map(OriginOutput::charged_bytes).sum();
    assert!(byte_count <= 50_000, "{byte_count} bytes wait for the channel, which is over half a second of it");
}
