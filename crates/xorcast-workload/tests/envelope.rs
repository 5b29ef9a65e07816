//! The checker tells whether late requests met faults beyond the envelope.

use xorcast_proto::Scheme;
use xorcast_workload::*;

/// Returns the checker's finding if the first request after 10 s is late, in two cells with the given faults.
fn find_excess(base: &GeneratorOptions, faults: &[&str]) -> Option<String> {
    let faults = faults.iter().map(|text| text.parse().unwrap()).collect();
    let options = GeneratorOptions { cell_count: 2, clip_count: 1, faults, ..base.clone() };
    let (workload, directory) = (generate_workload(&options).unwrap(), tempfile::tempdir().unwrap());
    let late_index = workload.list_requests().position(|(time_s, ..)| time_s > 10.0).unwrap();
    let build_record = |(index, (time_s, phone, clip)): (usize, (f64, usize, usize))| RequestRecord {
        phone_id: workload.phones[phone].id,
        clip_id: workload.clips[clip].id.clone(),
        outcome: if index == late_index { Outcome::Cancelled } else { Outcome::Refused },
        decided_at_s: Some(time_s),
        ..RequestRecord::default()
    };
    let records: Vec<_> = workload.list_requests().enumerate().map(build_record).collect();
    write_records(directory.path(), &workload.phone_labels, &records).unwrap();
    write_records::<VersionRecord>(directory.path(), &workload.phone_labels, &[]).unwrap();
    write_records::<OriginRecord>(directory.path(), &workload.phone_labels, &[]).unwrap();
    let report = write_report(&workload, Scheme::Coded, directory.path(), 0.into()).unwrap();
    assert_eq!(report.count_violations(Promise::Deadline), 1);
    report.get_envelope_excess().map(str::to_owned)
}

#[test]
fn ordinary_movement_and_stalls_with_one_further_fault_are_inside() {
    let options = GeneratorOptions {
        stalled_requester_share: 1.0,
        stalled_radio_share: 1.0,
        // Without a margin, half of the cells end a little below the tolerated sharer loss.
        refusal_share: 0.15,
        highlight_share: 0.0,
        ..GeneratorOptions::from_preset(Preset::Realistic)
    };
    for fault in ["mass-opt-out@15", "cell-opt-out@15", "busiest-cell-outage@15", "mass-move@5", "total-outage@31"] {
        assert_eq!(find_excess(&options, &["rolling-restart@1", fault]), None, "{fault}");
    }
    assert_eq!(find_excess(&options, &["total-outage@0+9"]), None);
}

#[test]
fn exceeded_limit_is_named() {
    let reference = GeneratorOptions::from_preset(Preset::Reference);
    for (faults, expected) in [
        (&["quorum-loss@5"][..], "2 servers have failed at once"),
        (&["leader-crash@12+1", "leader-crash@20"], "two server faults are 8.0 s apart"),
        (&["total-outage@20"], "failed in 2 of the cells; tolerated_cell_outages is 0"),
        (&["total-opt-out@20"], "has 0 sharers among 1000 phones; tolerated_sharer_loss leaves 230"),
        (&["mass-move@15+1"], "phones move within 1 s"),
        (&["cell-outage@15", "mass-move@5"], "a cell outage coincides with a walk"),
    ] {
        let excess = find_excess(&reference, faults).unwrap_or_default();
        assert!(excess.contains(expected), "{faults:?}: {excess}");
    }
    let excess = find_excess(&GeneratorOptions { malicious_share: 0.5, ..reference }, &[]).unwrap_or_default();
    assert!(excess.contains("phones are malicious"), "{excess}");
}

#[test]
fn fault_of_a_radio_that_does_not_exist_exceeds_no_limit() {
    let reference = GeneratorOptions::from_preset(Preset::Reference);
    let wifi = GeneratorOptions { bus_mbit_s: 0.0, malicious_share: 0.5, ..reference.clone() };
    for fault in ["total-outage@20", "total-opt-out@20"] {
        assert_eq!(find_excess(&wifi, &[fault]), None, "{fault}");
    }
    let excess = find_excess(&GeneratorOptions { wifi_cell_count: 1, ..reference }, &["total-outage@20"]);
    assert!(excess.as_ref().is_some_and(|excess| excess.contains("failed in 1 of the cells")), "{excess:?}");
}
