//! A season in virtual time: the counterpart of scripts/check-season.

use std::time::Duration;

use xorcast_control::{AnonymousReport, Command, Phase, Publication, VenueState, decode_stored, encode_stored};
use xorcast_proto::*;

use crate::venue::{create_full_report, create_publication};

const MATCH_COUNT: u32 = 20;
const CLIP_COUNT: u32 = 40;

struct Venue {
    state: VenueState,
    parameters: VenueParameters,
    now: Timestamp,
}

impl Venue {
    /// The cell stores `copy_count` copies of the catalog.
    fn new(phones_per_cell: u32, copy_count: f64, clips: &[u32]) -> Self {
        let catalog_bytes = f64::from(CLIP_COUNT) * create_clip(0, 1.0).manifest.payload.size_bytes as f64;
        let parameters = VenueParameters {
            cell_count: 1,
            phones_per_cell,
            typical_quota_bytes: (copy_count * catalog_bytes / f64::from(phones_per_cell)) as u64,
            geometry: VenueParameters::reference(50).geometry,
            ..VenueParameters::reference(1)
        };
        let mut venue = Self { state: VenueState::default(), parameters, now: Timestamp(1_000_000_000) };
        venue.publish_catalog(clips);
        venue
    }

    /// The last of `clips` is the most popular.
    fn publish_catalog(&mut self, clips: &[u32]) {
        let ranked = clips.iter().rev().zip(1..).map(|(&clip, rank)| create_clip(clip, 400.0 / f64::from(rank)));
        self.change_catalog(Command::Publish(ranked.collect()));
    }

    fn take_down_clips(&mut self, clips: &[u32]) {
        self.change_catalog(Command::TakeDown { clip_ids: clips.iter().map(u32::to_string).collect() });
    }

    fn change_catalog(&mut self, command: Command) {
        self.state.apply(&command);
        if let Some(renewal) = self.state.compute_renewal(&self.parameters) {
            self.state.apply(&renewal);
        }
        self.state.apply(&self.state.compute_allocation(&self.parameters));
    }

    /// Connects and fills `phones` in their order, three days after the last match.
    fn admit_crowd(&mut self, phones: &[u64]) {
        self.now += Duration::from_hours(72);
        for &id in phones {
            let (phone, quota_bytes) = (PhoneId(id), self.parameters.typical_quota_bytes);
            self.state.apply(&Command::Enrol {
                phone,
                ticket_cell: CellId(0),
                quota_bytes,
                options: Default::default(),
            });
            self.record_attendance(&[id]);
            self.state.apply(&create_full_report(&self.state, phone));
        }
    }

    fn record_attendance(&mut self, phones: &[u64]) {
        let phones = phones.iter().map(|&id| (PhoneId(id), (id, None))).collect();
        self.state.apply(&Command::RecordAttendance { now: self.now, phones });
    }

    /// Publishes `highlights` in the match, and takes the first two down. The crowd is still connected after its end.
    fn play_match(&mut self, highlights: &[u32], phones: &[u64]) {
        self.state.apply(&Command::SetPhase(Phase::Live));
        self.change_catalog(Command::Publish(highlights.iter().map(|&clip| create_clip(clip, 400.0)).collect()));
        let report = AnonymousReport {
            report_tag: highlights[0].into(),
            viewer_tag: highlights[0].into(),
            clip_id: Some(highlights[0].to_string()),
            cell: CellId(0),
            stage: RequestStage::Accepted(Rendition::Original),
            requested_at: self.now,
        };
        self.state.apply(&Command::RecordRequests { replica: ReplicaIndex(0), now: self.now, reports: vec![report] });
        self.take_down_clips(&highlights[..2]);
        self.state.apply(&Command::SetPhase(Phase::Placement));
        self.record_attendance(phones);
    }

    /// Returns the recorded pieces, and the clips that are rebuildable at the forecast and at the tolerated refusals.
    fn measure_caches(&self) -> [u64; 3] {
        let cell = self.state.get_readiness(&self.parameters).cells.remove(0);
        assert_eq!(cell.enrolled_phone_count, self.parameters.phones_per_cell as usize);
        let [forecast, tolerated] =
            [cell.at_forecast_refusals, cell.at_tolerated_refusals].map(|coverage| coverage.rebuildable_clip_count);
        [self.state.get_placement_progress().recorded_piece_count, forecast as u64, tolerated as u64]
    }
}

fn create_clip(index: u32, forecast_weight: f64) -> Publication {
    create_publication(&index.to_string(), index, Some(forecast_weight))
}

/// Returns the final figures of a season, and those of a fresh venue with its final catalog.
fn play_season(phone_count: u32, copy_count: f64, seed: u64) -> [[u64; 3]; 2] {
    let (mut clips, mut phones) = (Vec::from_iter(0..CLIP_COUNT), Vec::from_iter(0..u64::from(phone_count)));
    let (mut venue, mut random) = (Venue::new(phone_count, copy_count, &clips), fastrand::Rng::with_seed(seed));
    venue.admit_crowd(&phones);
    for number in 1..=MATCH_COUNT {
        let highlights = Vec::from_iter(100 * number..100 * number + 6);
        venue.play_match(&highlights, &phones);
        venue.take_down_clips(&[&highlights[2..4], &clips[..2]].concat());
        clips.splice(.., [&clips[2..], &highlights[4..]].concat());
        venue.publish_catalog(&clips);
        // A restore replays the same state under a new history.
        if [MATCH_COUNT / 3, 2 * MATCH_COUNT / 3].contains(&number) {
            venue.state = decode_stored(&encode_stored(&venue.state)).unwrap();
            venue.state.apply(&Command::BeginHistory {
                history_id: number.into(),
                lossy_history_id: Default::default(),
                now: venue.now,
            });
        }
        random.shuffle(&mut phones);
        let new_ids = u64::from(number * phone_count)..;
        phones.iter_mut().zip(new_ids).take(phone_count as usize * 3 / 10).for_each(|(id, new_id)| *id = new_id);
        random.shuffle(&mut phones);
        venue.admit_crowd(&phones);
    }
    let mut fresh = Venue::new(phone_count, copy_count, &clips);
    fresh.admit_crowd(&phones);
    [venue, fresh].map(|venue| venue.measure_caches())
}

/// A cell of the reference venue stores 16.6 copies too.
#[test]
fn season_ends_within_five_percent_of_a_fresh_venue() {
    for seed in 1..=2 {
        let [season, fresh] = play_season(40, 16.6, seed);
        let is_close = season.iter().zip(fresh).all(|(actual, expected)| 100 * actual >= 95 * expected);
        assert!(is_close, "seed {seed}: {season:?}, {fresh:?}");
    }
}

/// journal/bugs/small-quota-season-loses-coverage.md
#[test]
#[should_panic(expected = "known bug: a season reduces the coverage of a small quota")]
fn season_with_six_copies_ends_within_five_percent_of_a_fresh_venue() {
    let [[_, season_count, _], [_, fresh_count, _]] = play_season(40, 6.0, 1);
    assert!(100 * season_count >= 95 * fresh_count, "known bug: a season reduces the coverage of a small quota");
}

#[test]
fn formerly_whole_clip_gets_a_new_content_id_once_and_only_in_placement() {
    let mut clips = Vec::from_iter(0..CLIP_COUNT);
    let mut venue = Venue::new(40, 16.6, &clips);
    venue.admit_crowd(&[1]);
    assert_eq!(venue.state.compute_renewal(&venue.parameters), None);
    let before = venue.state.list_clips();
    venue.state.apply(&Command::Publish(vec![create_clip(clips.pop().unwrap(), 1.0)]));
    let renewal = venue.state.compute_renewal(&venue.parameters).unwrap();
    let mut live_state = venue.state.clone();
    live_state.apply(&Command::SetPhase(Phase::Live));
    live_state.apply(&renewal);
    assert_eq!(live_state.get_next_content(), venue.state.get_next_content());
    assert_eq!(live_state.compute_renewal(&venue.parameters), None);

    venue.state.apply(&renewal);
    venue.change_catalog(renewal);
    assert_eq!(venue.state.get_next_content().0, CLIP_COUNT + 1);
    for (old, new) in before.iter().zip(venue.state.list_clips()) {
        let expected = (old.version, old.encoding_hash, old.clip_id == clips.len().to_string());
        assert_eq!((new.version, new.encoding_hash, new.content != old.content), expected);
    }
}

/// See journal/bugs/whole-clip-lacks-pieces.md.
#[test]
fn spread_clip_with_segments_is_renewed_once_when_it_becomes_whole() {
    let mut venue = Venue::new(40, 16.6, &Vec::from_iter(0..CLIP_COUNT));
    let mut segmented = create_clip(CLIP_COUNT, 5.0);
    let manifest = &mut segmented.manifest.payload;
    manifest.playback =
        Some(Playback::at_constant_rate(manifest.geometry, manifest.size_bytes, Duration::from_secs(60)));
    let piece_counts = Vec::from_iter(manifest.list_segments().iter().map(|segment| segment.source_piece_count));
    venue.change_catalog(Command::Publish(vec![segmented.clone()]));
    venue.admit_crowd(&[1]);
    let find_layout = |venue: &Venue, clip: u32| {
        let content = venue.state.get_current_version(&clip.to_string()).unwrap().content;
        venue.state.get_allocation().clips.iter().find(|clip| clip.layout.content == content).unwrap().layout
    };
    let [unsegmented_layout, spread_layout] = [0, CLIP_COUNT].map(|clip| find_layout(&venue, clip));
    assert!(spread_layout.placed_piece_count > spread_layout.source_piece_count, "{spread_layout:?}");

    let popular = vec![create_clip(0, 4000.0), Publication { forecast_weight: Some(4000.0), ..segmented }];
    venue.change_catalog(Command::Publish(popular));
    assert_eq!(venue.state.compute_renewal(&venue.parameters), None);
    assert_eq!(find_layout(&venue, 0), unsegmented_layout);
    let (layout, mut pieces) = (find_layout(&venue, CLIP_COUNT), Vec::new());
    xorcast_placement::list_pieces(&layout, Role(0), layout.source_piece_count, &mut pieces);
    let (map, mut stored_counts) = (PieceMap::new(&piece_counts), vec![0; piece_counts.len()]);
    pieces.into_iter().for_each(|piece| stored_counts[map.locate_piece(piece).0] += 1);
    assert_eq!(stored_counts, piece_counts);
}
