//! Reading, writing and generating workloads.

use std::collections::{BTreeSet, HashMap};

use clap::ValueEnum;
use xorcast_proto::{Scheme, VenueParameters};
use xorcast_workload::{
    Event, EventKind, FaultKind, GeneratorOptions, Preset, Workload, WorkloadError, generate_workload,
};

fn generate_preset(preset: Preset, faults: &[FaultKind]) -> Workload {
    let faults = faults.iter().map(|&kind| kind.into()).collect();
    generate_workload(&GeneratorOptions { cell_count: 4, faults, ..GeneratorOptions::from_preset(preset) }).unwrap()
}

/// Loads the demo workload after appending `line` to one of its files.
fn load_with_line(file_name: &str, line: &str, overrides: &[String]) -> Result<Workload, WorkloadError> {
    let directory = tempfile::tempdir().unwrap();
    generate_preset(Preset::Demo, &[]).save(directory.path()).unwrap();
    let path = directory.path().join(file_name);
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + line).unwrap();
    Workload::load(directory.path(), overrides, 50)
}

#[test]
fn every_event_survives_saving_and_loading() {
    let options = GeneratorOptions {
        cell_count: 3,
        cell_size: 100,
        malicious_share: 0.5,
        corrupt_share: 0.5,
        highlight_share: 0.1,
        slow_decoder_share: 0.5,
        low_rendition_ratio: 0.125,
        warm_up_s: 60.0,
        clip_mbit_s: 8.0,
        link_mbit_s: 40.0,
        slowed_link_share: 0.5,
        faults: FaultKind::value_variants().iter().map(|&kind| kind.into()).collect(),
        ..GeneratorOptions::from_preset(Preset::Mixed)
    };
    let (workload, directory) = (generate_workload(&options).unwrap(), tempfile::tempdir().unwrap());
    workload.save(directory.path()).unwrap();
    let text = std::fs::read_to_string(directory.path().join("events.csv")).unwrap();
    let event_names: BTreeSet<_> = text.lines().skip(1).map(|line| line.split(',').nth(1)).collect();
    assert_eq!(event_names.len(), 27, "{event_names:?}");
    assert_eq!(Workload::load(directory.path(), &[], 1).unwrap(), workload);
}

#[test]
fn scale_divides_sizes_and_rates_after_overrides() {
    let overrides = ["bus_mbit_s=2400".to_owned(), "tolerated_sharer_loss = 1".to_owned()];
    let workload = load_with_line("events.csv", "99,bus_rate,,,,100\n", &overrides).unwrap();
    assert_eq!((workload.scenario.bus_mbit_s, workload.scenario.tolerated_sharer_loss), (48.0, 1.0));
    assert_eq!(workload.events.last().unwrap().kind, EventKind::BusRate { cell: None, mbit_s: 2.0 });
    assert_eq!(workload.phones[0].storage_bytes, 12_000_000);
    assert_eq!(load_with_line("clips.csv", "a/<b>,51,1,\n", &[]).unwrap().clips.last().unwrap().size_bytes, 2);
}

#[test]
fn spaces_belong_to_clip_ids_only_if_the_files_agree_on_them() {
    let directory = tempfile::tempdir().unwrap();
    let mut workload = generate_preset(Preset::Demo, &[]);
    workload.clips.iter_mut().zip(["a", " a", " b "]).for_each(|(clip, id)| clip.id = id.to_owned());
    workload.events.extend((0..3).map(|clip| Event { time_s: 999.0, kind: EventKind::Republish { clip } }));
    workload.save(directory.path()).unwrap();
    assert_eq!(Workload::load(directory.path(), &[], 1).unwrap(), workload);

    let path = directory.path().join("events.csv");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(" b ", "b")).unwrap();
    workload.clips[2].id = "b".to_owned();
    assert_eq!(Workload::load(directory.path(), &[], 1).unwrap(), workload);
}

#[test]
fn invalid_input_is_rejected_with_its_cause() {
    let total_bytes: u64 = generate_preset(Preset::Demo, &[]).clips.iter().map(|clip| clip.size_bytes).sum();
    for (file_name, line, expected) in [
        ("events.csv", "99,link_rate,1,,,5\n", "link_rate needs a link_mbit_s in phones.csv"),
        ("clips.csv", format!("Total,{total_bytes},1,\n").as_str(), "line 122: \"Total\" is a totals row"),
        ("clips.csv", "a\tb,1,1,\n", "without control characters"),
        ("scenario.toml", "bus_mbit = 1\n", "unknown field `bus_mbit`"),
        ("clips.csv", "clip-000,1,1,\n", "line 122: clip_id \"clip-000\" appears twice"),
        ("clips.csv", "empty,0,1,\n", "size_bytes of \"empty\" is 0"),
        ("phones.csv", "-9223372036854775809,0,1,1,0,true\n", "expected an integer from -9223372036854775808"),
        ("phones.csv", "18446744073709551616,0,1,1,0,true\n", "to 18446744073709551615"),
        ("phones.csv", "-1,0,1,1,0,true\n18446744073709551615,0,1,1,0,true\n", "ID -1 has the same 64 bits"),
        ("phones.csv", "1,0,1,1,0,true\n", "phone_id 1 is not unique"),
        ("phones.csv", "9999,4,1,1,0,true\n", "ticket_cell is 4; expected a value from 0 to 3"),
        ("phones.csv", "9999,0,1,1.5,0,true\n", "fill_fraction is 1.5"),
        ("events.csv", "1,opt_out,1,,,\n", "sort by time_s"),
        ("events.csv", "99,request,9999,clip-000,,\n", "phone_id 9999 is not in phones.csv"),
        ("events.csv", "99,request,1,missing,,\n", "clip_id \"missing\" is not in clips.csv"),
        (
            "events.csv",
            "98,request,1,x,,\n99,request,9999,y,,\n",
            "3 unknown IDs: clip_id \"x\", clip_id \"y\", phone_id 9999",
        ),
        ("events.csv", "99,coordinator_crash,,,,3\n", "value is 3; expected a value from 0 to 2"),
        ("events.csv", "98,phone_pause,1,,,\n99,opt_out,1,,,\n", "phone_id 1: a paused phone accepts no"),
        ("events.csv", "98,phone_crash,1,,,\n99,phone_pause,1,,,\n", "phone_id 1: a crashed or absent phone"),
        ("events.csv", "99,reboot,1,,,\n", "unknown event \"reboot\""),
    ] {
        let message = load_with_line(file_name, line, &[]).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    for (text, expected) in [("bus_loss=2", "bus_loss is 2"), ("rate=1", "unknown field `rate`"), ("seed", "KEY=VALUE")]
    {
        let message = load_with_line("events.csv", "", &[text.to_owned()]).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn reference_preset_is_the_reference_venue() {
    let workload = generate_workload(&GeneratorOptions::from_preset(Preset::Reference)).unwrap();
    assert_eq!((workload.phones.len(), workload.clips.len(), workload.list_requests().count()), (40_000, 600, 15_000));
    let mean_size_mb = workload.clips.iter().map(|clip| clip.size_bytes as f64).sum::<f64>() / 600e6;
    assert!((mean_size_mb - 150.0).abs() < 1.5, "{mean_size_mb}");
    assert_eq!(workload.apply_scale(50).unwrap().get_venue_parameters(Scheme::Coded), VenueParameters::reference(50));
}

#[test]
fn venue_parameters_ignore_what_placement_may_not_read() {
    let workload = generate_preset(Preset::Mixed, &[]);
    let mut altered = Workload { events: Vec::new(), ..workload.clone() };
    for phone in &mut altered.phones {
        (phone.fill_fraction, phone.cell, phone.is_sharing) = (0.0, None, false);
    }
    assert_eq!(altered.get_venue_parameters(Scheme::Coded), workload.get_venue_parameters(Scheme::Coded));
}

#[test]
fn clip_order_is_independent_of_popularity() {
    let clips = generate_preset(Preset::Reference, &[]).clips;
    let descent_count = clips.windows(2).filter(|pair| pair[0].forecast_weight > pair[1].forecast_weight).count();
    assert!((270..330).contains(&descent_count), "{descent_count}");
    assert!(clips.is_sorted_by_key(|clip| &clip.id));
}

#[test]
fn mass_faults_raise_refusals_to_77_percent_and_keep_the_demand() {
    for kind in [FaultKind::MassOptOut, FaultKind::MassCrash] {
        let workload = generate_preset(Preset::Reference, &[kind]);
        let mut states: HashMap<_, _> =
            workload.phones.iter().map(|phone| (phone.is_sharing, true)).enumerate().collect();
        for event in workload.events.iter().take_while(|event| event.time_s <= 37.0) {
            let (is_sharing, is_running) = states.get_mut(&event.kind.get_phone().unwrap()).unwrap();
            assert!(*is_running, "{event:?} acts on a crashed phone");
            match event.kind {
                EventKind::OptIn { .. } => *is_sharing = true,
                EventKind::OptOut { .. } => *is_sharing = false,
                EventKind::PhoneCrash { .. } => *is_running = false,
                _ => {}
            }
        }
        let refusal_share = states.values().filter(|&&state| state != (true, true)).count() as f64 / 4000.0;
        assert!((refusal_share - 0.77).abs() < 0.02, "{kind:?}: {refusal_share}");
        assert_eq!(workload.list_requests().count(), 1500);
    }
}

#[test]
fn scale_divides_decoding_rates_and_keeps_durations() {
    let overrides = ["decode_mb_s=100".to_owned(), "warm_up_s=600".to_owned()];
    let workload = load_with_line("clips.csv", "minute,150000000,1,\n", &overrides).unwrap();
    assert_eq!((workload.clips.last().unwrap().duration_s, workload.scenario.decode_mb_s), (60.0, Some(2.0)));
    assert_eq!(workload.get_start_time_s(), -600.0);
}

#[test]
fn mass_move_takes_60_percent_to_three_cells_at_an_even_rate() {
    let options = GeneratorOptions::from_preset(Preset::Reference);
    let workload = generate_workload(&GeneratorOptions { faults: vec!["mass-move@5".parse().unwrap()], ..options });
    let (mut destinations, mut counts_by_second) = (BTreeSet::new(), [0; 20]);
    for event in workload.unwrap().events {
        if let EventKind::Move { cell, .. } = event.kind {
            destinations.insert(cell);
            counts_by_second[(event.time_s - 5.0).min(19.0) as usize] += 1;
        }
    }
    // One phone in 40 is already in its destination.
    assert!(counts_by_second.iter().all(|count| (1140..=1201).contains(count)), "{counts_by_second:?}");
    assert_eq!(destinations.len(), 3);
}

#[test]
fn unforecast_preset_has_uneven_demand_and_highlights_at_the_lowest_weight() {
    let workload = generate_workload(&GeneratorOptions::from_preset(Preset::Unforecast)).unwrap();
    let lowest_weight = workload.clips.iter().map(|clip| clip.forecast_weight).fold(1.0, f64::min);
    let highlights = workload.clips.iter().filter(|clip| clip.published_at_s.is_some());
    assert_eq!(highlights.map(|clip| clip.forecast_weight).collect::<Vec<_>>(), [lowest_weight; 6]);
    let mut request_counts = [0; 40];
    workload
        .list_requests()
        .for_each(|(_, phone, _)| request_counts[workload.phones[phone].ticket_cell.0 as usize] += 1);
    request_counts.sort_unstable();
    assert!(request_counts[39] > 2 * request_counts[0], "{request_counts:?}");
}

#[test]
fn random_presets_draw_mass_moves_and_request_only_published_clips() {
    for preset in [Preset::Random, Preset::RandomCombinations, Preset::RandomMixed, Preset::RandomCrowds] {
        let options: Vec<_> = (1..=40).map(|seed| GeneratorOptions::from_seeded_preset(preset, seed)).collect();
        assert!(options.iter().flat_map(|options| &options.faults).any(|fault| fault.kind == FaultKind::MassMove));
        for workload in options.iter().map(|options| generate_workload(options).unwrap()) {
            let is_published = |(time_s, _, clip): (f64, _, usize)| workload.clips[clip].published_at_s <= Some(time_s);
            assert!(workload.list_requests().all(is_published), "{preset:?}, seed {}", workload.scenario.seed);
        }
    }
}

#[test]
fn phone_pause_suspends_half_of_the_requesters_and_postpones_their_events() {
    let (original, workload) =
        (generate_preset(Preset::Churn, &[]), generate_preset(Preset::Churn, &[FaultKind::PhonePause]));
    let (start_s, end_s) = (36.0, 61.0);
    let recent_requests = original.list_requests().filter(|(time_s, ..)| (start_s - 20.0..start_s).contains(time_s));
    let requesters: BTreeSet<_> = recent_requests.map(|(_, phone, _)| phone).collect();
    let (mut paused_phones, mut pause_count) = (BTreeSet::new(), 0);
    for event in &workload.events {
        match event.kind {
            EventKind::PhonePause { phone } => {
                assert!(event.time_s == start_s && requesters.contains(&phone) && paused_phones.insert(phone));
                pause_count += 1;
            }
            EventKind::PhoneResume { phone } => assert!(event.time_s == end_s && paused_phones.remove(&phone)),
            kind => assert!(kind.get_phone().is_none_or(|phone| !paused_phones.contains(&phone)), "{event:?}"),
        }
    }
    let paused_share = pause_count as f64 / requesters.len() as f64;
    assert!((0.3..0.55).contains(&paused_share), "{paused_share}");
    assert_eq!(workload.events.len(), original.events.len() + 2 * pause_count);
}

#[test]
fn every_requester_stalls_once_and_no_other_event_changes() {
    let options = GeneratorOptions { cell_count: 4, ..GeneratorOptions::from_preset(Preset::Churn) };
    let stalled_options =
        GeneratorOptions { stalled_requester_share: 1.0, stalled_radio_share: 1.0, ..options.clone() };
    let (original, workload) = (generate_workload(&options).unwrap(), generate_workload(&stalled_options).unwrap());
    let (mut stall_starts, mut radio_event_count, mut other_events) = (HashMap::new(), 0, Vec::new());
    for &event in &workload.events {
        match event.kind {
            EventKind::PhonePause { phone } => assert!(stall_starts.insert(phone, event.time_s).is_none()),
            EventKind::PhoneResume { phone } => assert!((event.time_s - stall_starts[&phone] - 1.5).abs() < 1e-6),
            EventKind::BusRate { .. } => radio_event_count += 1,
            _ => other_events.push(event),
        }
    }
    assert_eq!((other_events, radio_event_count), (original.events.clone(), 8));
    assert!(original.list_requests().all(|(_, phone, _)| stall_starts.contains_key(&phone)));
    let directory = tempfile::tempdir().unwrap();
    workload.save(directory.path()).unwrap();
    assert_eq!(Workload::load(directory.path(), &[], 1).unwrap(), workload);
}

#[test]
fn busiest_cell_outage_selects_the_cells_by_their_requests() {
    let cell_sizes = (0..40).map(|cell| if cell % 20 == 7 { 400 } else { 40 }).collect();
    let faults = vec!["busiest-cell-outage@20".parse().unwrap()];
    let options = GeneratorOptions { cell_sizes, faults, ..GeneratorOptions::from_preset(Preset::Reference) };
    let events = generate_workload(&options).unwrap().events.into_iter();
    let changes = events.filter_map(|event| match event.kind {
        EventKind::BusRate { cell, mbit_s } => Some((event.time_s as u32, cell?.0, mbit_s as u32)),
        _ => None,
    });
    assert_eq!(changes.collect::<BTreeSet<_>>(), [(20, 7, 0), (20, 27, 0), (45, 7, 1600), (45, 27, 1600)].into());
}

#[test]
fn random_presets_have_stalls_in_addition_to_their_other_events() {
    for preset in Preset::value_variants().iter().filter(|preset| format!("{preset:?}").starts_with("Random")) {
        let [mut phone_stall_count, mut radio_stall_count] = [0; 2];
        for options in (1..=10).map(|seed| GeneratorOptions::from_seeded_preset(*preset, seed)) {
            let (workload, directory) = (generate_workload(&options).unwrap(), tempfile::tempdir().unwrap());
            workload.save(directory.path()).unwrap();
            Workload::load(directory.path(), &[], 1).unwrap();
            let options = GeneratorOptions { stalled_requester_share: 0.0, stalled_radio_share: 0.0, ..options };
            let mut other_events = generate_workload(&options).unwrap().events.into_iter().peekable();
            for stall in workload.events.iter().filter(|event| other_events.next_if_eq(event).is_none()) {
                phone_stall_count += usize::from(matches!(stall.kind, EventKind::PhonePause { .. }));
                radio_stall_count += usize::from(matches!(stall.kind, EventKind::BusRate { .. }));
            }
            assert_eq!(other_events.next(), None, "{preset:?}, seed {}", options.seed);
        }
        assert!(phone_stall_count > 0 && radio_stall_count > 0, "{preset:?}");
    }
}
