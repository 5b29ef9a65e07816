//! Claims on a channel of 1,000 bytes per second.

use xorcast_admission::{ChannelBooking, ChannelClaim, ChannelLedger};
use xorcast_proto::{ChannelId, PhoneId, RequestId, RequestSerial, Timestamp};

fn get_time(time_s: u64) -> Timestamp {
    Timestamp((100 + time_s) * 1_000_000)
}

fn get_request(phone: u64) -> RequestId {
    RequestId { phone: PhoneId(phone), serial: RequestSerial(1) }
}

fn create_claim(channel: u64, time_s: u64, due_s: u64, byte_count: u64) -> ChannelClaim {
    ChannelClaim {
        channel: ChannelId(channel),
        measured_at: get_time(time_s),
        steps: vec![(get_time(due_s), byte_count)],
    }
}

fn fits_claim(ledger: &ChannelLedger, claim: ChannelClaim, measured_rate: Option<u64>) -> bool {
    let booking = ChannelBooking {
        claims: [(get_request(9), claim)].into(),
        configured_bytes_per_second: 1000,
        usable_percent: 80,
        reserved_bytes_per_second: 0,
    };
    ledger.fits_booking(get_request(9), &booking, |_| measured_rate)
}

#[test]
fn claim_must_leave_every_later_deadline_of_its_channel_enough_time() {
    let mut ledger = ChannelLedger::default();
    ledger.record_claim(get_request(1), &create_claim(1, 0, 10, 6000));
    for (claim, measured_rate, expected) in [
        (create_claim(1, 0, 5, 2000), None, true),
        (create_claim(1, 0, 5, 2100), None, false),
        (create_claim(1, 0, 15, 6000), None, true),
        (create_claim(1, 0, 15, 6000), Some(990), false),
        (create_claim(2, 0, 10, 8000), None, true),
        (create_claim(1, 35, 45, 8000), None, false),
        (create_claim(1, 36, 46, 8000), None, true),
    ] {
        assert_eq!(fits_claim(&ledger, claim.clone(), measured_rate), expected, "{claim:?}");
    }
}

#[test]
fn latest_claim_of_a_request_counts_on_only_its_channel() {
    let mut ledger = ChannelLedger::default();
    for (channel, time_s) in [(1, 0), (2, 2), (1, 1)] {
        ledger.record_claim(get_request(1), &create_claim(channel, time_s, 12, 5000));
    }
    let list_rates =
        |ledger: &ChannelLedger| Vec::from_iter(ledger.list_loads(get_time(2)).map(|load| load.bytes_per_second));
    assert_eq!(list_rates(&ledger), [0, 500]);
    ledger.remove_claim(get_request(1));
    assert_eq!(list_rates(&ledger), [0, 0]);
}
