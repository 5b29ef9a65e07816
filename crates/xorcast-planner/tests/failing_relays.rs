//! A crowd requests three uncached clips while idle sharers keep their leases, but fail as relays.

mod support;

use support::{MockCell, MockPhone, create_reference_parameters};
use xorcast_proto::{ContentId, PhoneId, VenueParameters};

const REQUEST_COUNT: usize = 36;

/// Returns how many requests are late for each seed. The first `idle_count` phones share and request nothing, so they
/// are the planner's first candidates for relays. `inject_fault` runs after all requests have been accepted.
fn count_late_requests(idle_count: usize, inject_fault: impl Fn(&mut MockCell)) -> Vec<usize> {
    let count_late = |seed| {
        let parameters =
            VenueParameters { typical_quota_bytes: 0, origin_mbit_s: 2.0, ..create_reference_parameters() };
        let mut cell = MockCell::new(parameters, Default::default(), 3, 450, seed);
        for index in 0..idle_count {
            cell.phones[index].status.is_sharing = true;
            cell.send_status(index);
        }
        for index in (idle_count + 2..).take(REQUEST_COUNT) {
            assert!(cell.request_clip(PhoneId(index as u64), ContentId(index as u32 % 3)), "seed {seed}");
        }
        inject_fault(&mut cell);
        cell.run_for(20.0, 0.0);
        REQUEST_COUNT - cell.finished.iter().filter(|download| download.is_served()).count()
    };
    (0..16).map(count_late).collect()
}

fn count_late_with_faulty_relays(faulty_count: usize, inject_fault: impl Fn(&mut MockPhone)) -> Vec<usize> {
    count_late_requests(faulty_count, |cell| cell.phones[..faulty_count].iter_mut().for_each(&inject_fault))
}

#[test]
fn relays_without_an_origin_make_no_request_late() {
    assert_eq!(count_late_with_faulty_relays(12, |phone| phone.is_origin_unreachable = true), [0; 16]);
}

#[test]
fn relays_get_grants_again_after_an_outage_of_the_origin() {
    let late_counts = count_late_requests(12, |cell| {
        cell.phones.iter_mut().for_each(|phone| phone.is_origin_unreachable = true);
        cell.run_for(4.0, 0.0);
        cell.phones.iter_mut().for_each(|phone| phone.is_origin_unreachable = false);
    });
    assert_eq!(late_counts, [0; 16]);
}

#[test]
fn many_relays_without_an_origin_make_no_request_late() {
    let late_counts = count_late_with_faulty_relays(200, |phone| phone.is_origin_unreachable = true);
    assert_eq!(late_counts, [0; 16]);
}

/// journal/bugs/relay-with-slow-radio.md.
#[test]
fn relays_with_slow_transmitters_make_no_request_late() {
    let late_counts = count_late_with_faulty_relays(200, |phone| phone.has_slow_transmitter = true);
    assert_eq!(late_counts, [0; 16], "relays with slow transmitters make requests late");
}
