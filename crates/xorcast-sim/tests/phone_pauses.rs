//! The model of a suspended phone.

use rayon::prelude::*;
use xorcast_sim::{SimulationOptions, simulate, test_fault_schedule};
use xorcast_workload::*;

const PAUSE_S: f64 = 1.2;

/// Simulates the demo venue with one more request, at 1 s, of a sharing phone that is paused at [`PAUSE_S`] and
/// then gets `list_later_events`. Returns that request's record and the times of the phone's frames.
fn simulate_pause(list_later_events: impl Fn(usize) -> Vec<(f64, EventKind)>) -> (RequestRecord, Vec<f64>) {
    let mut workload = generate_workload(&GeneratorOptions::from_preset(Preset::Demo)).unwrap();
    let phone = workload.phones.iter().position(|phone| phone.is_sharing).unwrap();
    let phone_id = workload.phones[phone].id;
    workload.events.retain(|event| event.kind.get_phone() != Some(phone));
    let events = [(1.0, EventKind::Request { phone, clip: 0 }), (PAUSE_S, EventKind::PhonePause { phone })];
    workload
        .events
        .extend(events.into_iter().chain(list_later_events(phone)).map(|(time_s, kind)| Event { time_s, kind }));
    workload.events.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    let (options, directory) =
        (SimulationOptions { is_tracing_frames: true, ..Default::default() }, tempfile::tempdir().unwrap());
    let report = simulate(&workload.apply_scale(DEFAULT_SCALE).unwrap(), &options, directory.path()).unwrap();
    assert!(report.has_passed(), "{report}");
    let mut requests = read_records::<RequestRecord>(directory.path()).unwrap().into_iter();
    let frames = read_records::<FrameRecord>(directory.path()).unwrap().into_iter();
    let frame_times = frames.filter(|frame| frame.sender == phone_id).map(|frame| frame.time_s).collect();
    (requests.find(|record| record.phone_id == phone_id).unwrap(), frame_times)
}

/// Frames that the radio has queued before the pause still go on air.
#[track_caller]
fn assert_silence_until(frame_times: &[f64], end_s: f64) {
    let start_s = PAUSE_S + xorcast_proto::timing::FRAME_LIFETIME.as_secs_f64();
    let next_frame_s = frame_times.iter().find(|&&time_s| time_s > start_s);
    assert!(next_frame_s >= Some(&end_s), "the first frame after the pause is at {next_frame_s:?} s");
}

#[test]
fn paused_phone_is_silent_and_completes_its_request_after_it_resumes() {
    for resume_s in [4.0, 12.0, 25.0] {
        let (record, frame_times) = simulate_pause(|phone| vec![(resume_s, EventKind::PhoneResume { phone })]);
        assert!(record.outcome == Outcome::Completed && record.finished_at_s > Some(resume_s), "{record:?}");
        assert_silence_until(&frame_times, resume_s);
    }
}

#[test]
fn crash_ends_a_pause() {
    let (record, frame_times) =
        simulate_pause(|phone| vec![(5.0, EventKind::PhoneCrash { phone }), (8.0, EventKind::PhoneRestart { phone })]);
    assert_eq!(record.outcome, Outcome::Interrupted);
    assert_silence_until(&frame_times, 8.0);
}

/// The timer of its first request expires during the pause. Without a replica, only a timer refuses the second request.
#[test]
fn phone_that_has_crashed_during_a_pause_runs_its_timers_after_its_restart() {
    let options = GeneratorOptions { cell_size: 5, demand: 0.0, ..GeneratorOptions::from_preset(Preset::Demo) };
    let mut workload = generate_workload(&GeneratorOptions { bus_mbit_s: 0.0, ..options }).unwrap();
    let (phone, clip) = (0, 0);
    let events = [
        (1.0, EventKind::Request { phone, clip }),
        (1.01, EventKind::PhonePause { phone }),
        (5.0, EventKind::PhoneCrash { phone }),
        (6.0, EventKind::CoordinatorCrash { target: ReplicaTarget::Index(0) }),
        (6.0, EventKind::CoordinatorCrash { target: ReplicaTarget::Index(1) }),
        (6.0, EventKind::CoordinatorCrash { target: ReplicaTarget::Index(2) }),
        (8.0, EventKind::PhoneRestart { phone }),
        (11.0, EventKind::Request { phone, clip }),
    ];
    workload.events = events.map(|(time_s, kind)| Event { time_s, kind }).into();
    let directory = tempfile::tempdir().unwrap();
    let report =
        simulate(&workload.apply_scale(DEFAULT_SCALE).unwrap(), &Default::default(), directory.path()).unwrap();
    let record = read_records::<RequestRecord>(directory.path()).unwrap().remove(1);
    assert!(report.has_passed() && record.outcome == Outcome::Refused, "{record:?}\n{report}");
}

#[test]
fn resumed_phones_make_no_other_request_late() {
    [234, 305, 545, 756, 924, 582].into_par_iter().for_each(|seed| {
        let preset = GeneratorOptions::from_seeded_preset(Preset::RandomPauses, seed).remove_links().remove_plays();
        // These seeds have failed without stalls.
        let options = GeneratorOptions { stalled_requester_share: 0.0, stalled_radio_share: 0.0, ..preset };
        if let Some(report) = test_fault_schedule(&options, true).unwrap() {
            panic!("seed {seed}:\n{report}");
        }
    });
}

#[test]
fn suspension_in_an_overloaded_venue_adds_at_most_its_duration() {
    (1..=6).into_par_iter().for_each(|seed| {
        let options = GeneratorOptions {
            demand: 4.0,
            ..GeneratorOptions::from_seeded_preset(Preset::RandomPauses, seed).remove_links().remove_plays()
        };
        if let Some(report) = test_fault_schedule(&options, true).unwrap() {
            panic!("seed {seed}:\n{report}");
        }
    });
}

#[test]
fn tolerated_stalls_of_every_requester_and_radio_make_no_request_late() {
    (1..=6).into_par_iter().for_each(|seed| {
        let demo = GeneratorOptions::from_seeded_preset(Preset::Demo, seed);
        let options = GeneratorOptions { demand: 1.5, stalled_requester_share: 1.0, stalled_radio_share: 1.0, ..demo };
        if let Some(report) = test_fault_schedule(&options, true).unwrap() {
            panic!("seed {seed}:\n{report}");
        }
    });
}
