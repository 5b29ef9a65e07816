//! Writes of responses that began in the placement phase, beside fetches and after that phase.

use xorcast_origin_core::*;
use xorcast_proto::*;

use crate::fixture::*;

const WRITE_BYTES: u64 = 50_000;

/// The time and size of each permit or message.
#[derive(Default)]
struct Egress {
    writes: Vec<(Timestamp, u64)>,
    fetches: Vec<(Timestamp, u64)>,
}

/// Runs ten connections that write as often as they may, up to once per millisecond, for 60 s. A rescue of 100 kB
/// arrives every `fetch_interval_ms`.
fn simulate_writes(link_bytes_per_second: Option<f64>, fetch_interval_ms: u64, kickoff_ms: u64) -> Egress {
    simulate_load(
        link_bytes_per_second,
        60_000,
        kickoff_ms,
        |elapsed_ms| {
            if elapsed_ms % fetch_interval_ms == 0 { 100 } else { 0 }
        },
    )
}

/// `count_pieces` returns the size, in pieces of 1 kB, of the rescue that arrives in each millisecond.
fn simulate_load(
    link_bytes_per_second: Option<f64>,
    duration_ms: u64,
    kickoff_ms: u64,
    count_pieces: impl Fn(u64) -> u16,
) -> Egress {
    let config = OriginConfig { link_bytes_per_second, connection_window_bytes: None, ..create_config(0, 1) };
    let (mut origin, mut egress) = (start_origin(START, config), Egress::default());
    let (mut outputs, mut unsent_bytes) = (Vec::new(), [0; 10]);
    for elapsed_ms in 0..duration_ms {
        let now = get_time(elapsed_ms);
        origin.set_placement(now, elapsed_ms < kickoff_ms);
        if let piece_count @ 1.. = count_pieces(elapsed_ms) {
            let grant = sign_grant(create_grant(elapsed_ms, piece_count, Priority::Rescue, now));
            let request = verify_fetch(elapsed_ms, grant, query_pieces(0..piece_count));
            origin.handle_request(now, ConnectionId(10 + elapsed_ms), request, &mut outputs);
        }
        for (index, byte_count) in (0..).zip(&mut unsent_bytes).filter(|(_, byte_count)| **byte_count == 0) {
            *byte_count = WRITE_BYTES;
            origin.handle_write(now, ConnectionId(index), WRITE_BYTES, &mut outputs);
        }
        if origin.next_timeout().is_some_and(|time| time <= now) {
            origin.handle_timeout(now, &mut outputs);
        }
        for output in outputs.drain(..) {
            match output {
                OriginOutput::SendFill { connection, byte_count, .. } => {
                    unsent_bytes[connection.0 as usize] -= byte_count;
                    egress.writes.push((now, byte_count));
                }
                output => egress.fetches.push((now, output.charged_bytes())),
            }
        }
    }
    egress
}

fn sum_bytes(sends: &[(Timestamp, u64)]) -> u64 {
    sends.iter().map(|(_, byte_count)| byte_count).sum()
}

#[test]
fn writes_get_what_fetches_leave_of_the_link() {
    let Egress { mut writes, fetches } = simulate_writes(Some(2e6), 200, u64::MAX);
    assert!(sum_bytes(&fetches) > 30_000_000);
    writes.extend(fetches);
    writes.sort();
    assert!(sum_bytes(&writes) > 70_000_000, "{} bytes in 60 s", sum_bytes(&writes));
    assert!(find_peak_bytes(&writes) <= 2_000_000);
}

#[test]
fn writes_yield_while_fetches_use_the_whole_cap() {
    let Egress { writes, fetches } = simulate_writes(None, 100, u64::MAX);
    assert!(sum_bytes(&fetches) > 58_000_000);
    assert_eq!(writes, []);
}

#[test]
fn writes_on_a_link_of_unknown_rate_get_the_time_between_fetches() {
    let max_bytes = 60_000 * 10 * WRITE_BYTES;
    for (fetch_interval_ms, expected_percent) in [(10_000, 97..99), (1000, 78..81), (200, 15..50)] {
        let percent = 100 * sum_bytes(&simulate_writes(None, fetch_interval_ms, u64::MAX).writes) / max_bytes;
        assert!(expected_percent.contains(&percent), "{percent}% with a fetch every {fetch_interval_ms} ms");
    }
}

/// Fills pause for twice the cap's time of the fetched bytes, and for at most 12 s and half of the time.
/// The simulation ends each pause at the next millisecond: 1,000 and 10,000 pauses of 4.1 ms, and 8,800 of 10 ms after 24 s.
#[test]
fn pauses_follow_a_steady_load_and_leave_the_fills_half_of_the_time() {
    for (piece_count, fetch_interval_ms, expected_s) in [(2, 200, 5.0), (2, 20, 50.0), (10, 20, 112.0 + 8.8)] {
        let count_pieces = |elapsed_ms| if elapsed_ms % fetch_interval_ms == 0 { piece_count } else { 0 };
        let writes = simulate_load(None, 200_000, u64::MAX, count_pieces).writes;
        let paused_s = 200.0 - sum_bytes(&writes) as f64 / (10_000 * WRITE_BYTES) as f64;
        assert!((paused_s - expected_s).abs() < 0.1, "fills pause for {paused_s} s; expected {expected_s} s");
    }
}

#[test]
fn starved_writes_resume_within_the_drain_time_after_the_last_fetch() {
    let count_pieces = |elapsed_ms| if elapsed_ms < 40_000 && elapsed_ms % 100 == 0 { 100 } else { 0 };
    let Egress { writes, fetches } = simulate_load(None, 60_000, u64::MAX, count_pieces);
    let (resumed_at, last_fetch_time) = (writes[0].0, fetches.last().unwrap().0);
    assert!(resumed_at >= get_time(40_000) && resumed_at.seconds_since(last_fetch_time) <= 2.0, "{resumed_at:?}");
    assert_eq!(sum_bytes(&writes), (get_time(60_000) - resumed_at).as_millis() as u64 * 10 * WRITE_BYTES);
}

#[test]
fn waiting_and_later_writes_are_under_the_cap_after_the_placement() {
    let Egress { mut writes, fetches } = simulate_writes(Some(4e6), 1000, 10_500);
    writes.extend(fetches);
    writes.retain(|&(time, _)| time >= get_time(10_500));
    writes.sort();
    assert!(sum_bytes(&writes) > 47_000_000);
    assert!(find_peak_bytes(&writes) <= CAP_BYTES_PER_SECOND);
}

/// Returns the milliseconds in which a rescue of 0.5 s of the cap crosses a link of twice the cap, beside 1,000 fills.
/// Like TCP, the link gives each socket with unsent bytes an equal part. The result is at most 10 s.
fn measure_rescue_beside_fills(is_link_rate_known: bool) -> u64 {
    const FILL_COUNT: usize = 1000;
    const RESCUE_AT_MS: u64 = 10_000;
    const LINK_BYTES_PER_SECOND: f64 = 2.0 * CAP_BYTES_PER_SECOND as f64;
    let link_bytes_per_second = is_link_rate_known.then_some(LINK_BYTES_PER_SECOND);
    let config = OriginConfig { link_bytes_per_second, connection_window_bytes: None, ..create_config(0, 1) };
    let (mut origin, mut outputs) = (start_origin(START, config), Vec::new());
    // The last socket is the rescue's.
    let (mut socket_bytes, mut unpermitted_bytes) = ([0.0_f64; FILL_COUNT + 1], [0; FILL_COUNT]);
    let mut missing_bytes = 500_000.0;
    origin.set_placement(START, true);
    for elapsed_ms in 0..2 * RESCUE_AT_MS {
        let now = get_time(elapsed_ms);
        if elapsed_ms == RESCUE_AT_MS {
            let grant = sign_grant(create_grant(1, 500, Priority::Rescue, now));
            let request = verify_fetch(1, grant, query_pieces(0..500));
            origin.handle_request(now, ConnectionId(FILL_COUNT as u64), request, &mut outputs);
        }
        for (index, byte_count) in unpermitted_bytes.iter_mut().enumerate() {
            if *byte_count == 0 && socket_bytes[index] < 16_384.0 {
                *byte_count = WRITE_BYTES;
                origin.handle_write(now, ConnectionId(index as u64), WRITE_BYTES, &mut outputs);
            }
        }
        origin.handle_timeout(now, &mut outputs);
        for output in outputs.drain(..) {
            if let OriginOutput::SendFill { connection: ConnectionId(index), byte_count, .. } = output {
                unpermitted_bytes[index as usize] -= byte_count;
                socket_bytes[index as usize] += byte_count as f64;
            } else {
                socket_bytes[FILL_COUNT] += output.charged_bytes() as f64;
            }
        }
        let busy_count = socket_bytes.iter().filter(|&&byte_count| byte_count > 0.0).count();
        let part_bytes = LINK_BYTES_PER_SECOND / 1000.0 / busy_count.max(1) as f64;
        missing_bytes -= part_bytes.min(socket_bytes[FILL_COUNT]);
        socket_bytes.iter_mut().for_each(|byte_count| *byte_count -= part_bytes.min(*byte_count));
        if missing_bytes <= 0.0 {
            return elapsed_ms - RESCUE_AT_MS;
        }
    }
    RESCUE_AT_MS
}

#[test]
fn rescue_passes_many_fills_on_a_link_of_known_rate() {
    let duration_ms = measure_rescue_beside_fills(true);
    assert!(duration_ms < 1000, "the rescue takes {duration_ms} ms");
}

#[test]
#[should_panic(expected = "known bug: fills delay a rescue on a link of unknown rate")]
fn rescue_passes_many_fills_on_a_link_of_unknown_rate() {
    assert!(measure_rescue_beside_fills(false) < 1000, "known bug: fills delay a rescue on a link of unknown rate");
}
