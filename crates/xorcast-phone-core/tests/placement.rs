//! The placement state machine against a model of its disk, its network and the coordinator.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use xorcast_phone_core::placement::{DownloadBatch, Placement, PlacementConfig, PlacementOutput};
use xorcast_phone_core::{Buffer, MemoryBuffer};
use xorcast_placement::{count_cache_bytes, list_pieces};
use xorcast_proto::{
    Assignment, AssignmentEntry, CellId, ContentId, CoordinatorMessage, FillCommand, FillGrant, FillReport,
    FrameHeader, Geometry, Holding, Layout, PhoneId, PhoneMessage, PieceIndex, ReplicaIndex, Role, RoundTag, Signed,
    SubsetFamily, Term, Timestamp, timing,
};
use xorcast_radio_core::RadioEvent;

const ROLE: Role = Role(3);
const PIECE_BYTES: u64 = 1000;
const GEOMETRY: Geometry = Geometry { symbol_bytes: 2, stripe_count: 2 };
const AMPLE_QUOTA_BYTES: u64 = 1 << 30;

fn create_buffer(_: u64) -> std::io::Result<Arc<dyn Buffer>> {
    Ok(Arc::new(MemoryBuffer::default()))
}

fn build_entry(content: ContentId, piece_count: u32) -> AssignmentEntry {
    let family = SubsetFamily::Balanced { role_count: 10 };
    let layout = Layout { content, source_piece_count: 8000, placed_piece_count: 10_000, family };
    AssignmentEntry { layout, encoding_hash: [0; 32], piece_count, min_piece_count: piece_count.div_ceil(2) }
}

/// Returns the quota that exactly holds prefixes of `lengths`.
fn count_quota_bytes(lengths: &[u32]) -> u64 {
    count_cache_bytes(PIECE_BYTES, &Vec::from_iter(lengths.iter().map(|&length| build_entry(ContentId(0), length))))
}

fn list_prefix(content: ContentId, length: u32) -> Vec<PieceIndex> {
    let mut pieces = Vec::new();
    list_pieces(&build_entry(content, length).layout, ROLE, length, &mut pieces);
    pieces
}

fn build_lengths(lengths: &[(u32, u32)]) -> BTreeMap<ContentId, u32> {
    lengths.iter().map(|&(content, length)| (ContentId(content), length)).collect()
}

struct Model {
    now: Timestamp,
    config: PlacementConfig,
    placement: Placement,
    stored: BTreeMap<ContentId, u32>,
    damaged: BTreeSet<(ContentId, PieceIndex)>,
    download: Option<DownloadBatch>,
    downloaded_count: u32,
    requests: Vec<(ReplicaIndex, PhoneMessage)>,
    responses: Vec<(ReplicaIndex, CoordinatorMessage)>,
    assigned: BTreeMap<ContentId, u32>,
    revision: u64,
    is_live: bool,
    record: BTreeMap<ContentId, Holding>,
    recorded_sequence: u64,
    /// The committed withdrawal.
    withdrawn: Vec<(ContentId, u32)>,
    /// An accepted request counts on the withdrawn pieces.
    has_open_request: bool,
    /// What the coordinator's assignments list as retired.
    retired: Vec<Range<ContentId>>,
    /// The last [`PlacementOutput::Retire`].
    announced_retired: Vec<Range<ContentId>>,
}

impl Model {
    fn new(assigned: &[(u32, u32)], fill_fraction: f64) -> Self {
        let (ticket_cell, quota_bytes) = (CellId(0), AMPLE_QUOTA_BYTES);
        let config = PlacementConfig {
            ticket_cell,
            quota_bytes,
            piece_bytes: PIECE_BYTES,
            payload_geometry: GEOMETRY,
            fill_fraction,
            random_state: 1,
        };
        let mut model = Self {
            now: Timestamp(1_000_000),
            config,
            placement: Placement::new(config, [], Box::new(create_buffer)),
            stored: BTreeMap::new(),
            damaged: BTreeSet::new(),
            download: None,
            downloaded_count: 0,
            requests: Vec::new(),
            responses: Vec::new(),
            assigned: build_lengths(assigned),
            revision: 1,
            is_live: false,
            record: BTreeMap::new(),
            recorded_sequence: 0,
            withdrawn: Vec::new(),
            has_open_request: false,
            retired: Vec::new(),
            announced_retired: Vec::new(),
        };
        model.restart_phone();
        model
    }

    fn list_holdings(&self) -> Vec<Holding> {
        let build_holding = |(&content, &prefix_length)| {
            let damaged = self.damaged.range((content, 0)..=(content, PieceIndex::MAX));
            Holding { content, prefix_length, retracted: damaged.map(|&(_, piece)| piece).collect() }
        };
        self.stored.iter().map(build_holding).collect()
    }

    /// Requests of the previous run stay in flight.
    fn restart_phone(&mut self) {
        self.placement = Placement::new(self.config, self.list_holdings(), Box::new(create_buffer));
        (0..3).for_each(|index| self.placement.set_replica_connected(ReplicaIndex(index), true));
        self.download = None;
        self.responses.clear();
    }

    /// Returns a phone that has filled `assigned`, which exactly fits its quota.
    fn create_full(assigned: &[(u32, u32)]) -> Self {
        let mut model = Self::new(assigned, 1.0);
        model.config.quota_bytes = count_quota_bytes(&Vec::from_iter(assigned.iter().map(|&(_, length)| length)));
        model.restart_phone();
        model.complete_fill();
        model
    }

    fn change_allocation(&mut self, assigned: &[(u32, u32)]) {
        (self.assigned, self.revision) = (build_lengths(assigned), self.revision + 1);
        let message = CoordinatorMessage::AllocationChanged { revision: self.revision };
        self.placement.handle_message(self.now, ReplicaIndex(0), message);
    }

    fn damage_piece(&mut self, content: ContentId, position: u32) {
        let piece = list_prefix(content, position + 1)[position as usize];
        self.damaged.insert((content, piece));
        self.placement.retract_pieces(content, &[piece]);
    }

    fn poll_phone(&mut self) {
        let mut outputs = Vec::new();
        self.placement.poll_outputs(self.now, &mut outputs);
        assert!(self.placement.next_timeout().is_none_or(|timeout| timeout > self.now));
        for output in outputs {
            match output {
                PlacementOutput::Send { replica, message } => self.requests.push((replica, message)),
                PlacementOutput::Download(batch) => assert_eq!(self.download.replace(batch), None),
                PlacementOutput::Evict(lengths) => {
                    lengths.into_iter().for_each(|(content, length)| self.evict_pieces(content, length))
                }
                PlacementOutput::Recorded { sequence, .. } => assert!(sequence <= self.recorded_sequence),
                PlacementOutput::Retire(ranges) => self.announced_retired = ranges,
                PlacementOutput::Store(..) | PlacementOutput::Radio(_) => panic!("the phone has no radio link"),
            }
        }
    }

    fn evict_pieces(&mut self, content: ContentId, length: u32) {
        self.stored.entry(content).and_modify(|stored| *stored = length.min(*stored));
        self.stored.retain(|_, length| *length > 0);
        let prefix = list_prefix(content, length);
        self.damaged.retain(|(damaged_content, piece)| *damaged_content != content || prefix.contains(piece));
    }

    fn finish_download(&mut self, max_piece_count: u32, has_failed: bool) {
        let Some(batch) = self.download.take() else { return };
        let mut stored_count = 0;
        for range in batch.ranges {
            let content = range.entry.layout.content;
            let pieces = list_prefix(content, range.list_range.end);
            for position in range.list_range.take((max_piece_count - stored_count) as usize) {
                let length = self.stored.entry(content).or_default();
                assert!(position <= *length, "position {position} leaves a gap after {length} pieces");
                *length = (*length).max(position + 1);
                self.damaged.remove(&(content, pieces[position as usize]));
                stored_count += 1;
            }
        }
        self.downloaded_count += stored_count;
        self.placement.finish_download(self.now, stored_count, has_failed);
    }

    fn deliver_request(&mut self, index: usize) {
        let (replica, request) = self.requests.remove(index);
        let response = match request {
            PhoneMessage::ReportPlacement { sequence, .. } if sequence < self.recorded_sequence => {
                CoordinatorMessage::PlacementRejected { sequence }
            }
            PhoneMessage::ReportPlacement { sequence, is_full, holdings } => {
                assert!(holdings.iter().all(|holding| holding.retracted.len() <= holding.prefix_length as usize));
                if std::mem::replace(&mut self.recorded_sequence, sequence) < sequence {
                    self.record.retain(|_, _| !is_full);
                    self.record.extend(holdings.into_iter().map(|holding| (holding.content, holding)));
                    self.record.retain(|_, holding| holding.prefix_length > 0);
                }
                CoordinatorMessage::PlacementRecorded { sequence, is_unconfirmed: false }
            }
            PhoneMessage::WithdrawPieces { serial, lengths, age: Some(age) } if lengths == self.withdrawn => {
                assert!(age >= timing::COMMIT_TIMEOUT);
                if self.has_open_request {
                    return;
                }
                CoordinatorMessage::EvictionPermitted { serial }
            }
            PhoneMessage::WithdrawPieces { serial, lengths, .. } => {
                self.withdrawn = lengths;
                CoordinatorMessage::WithdrawalRecorded { serial }
            }
            PhoneMessage::RefreshAssignment { options, .. } if self.is_live => {
                let mut assignment = self.build_assignment(options.serial);
                assignment.omit_old_entries();
                CoordinatorMessage::Assignment(Box::new(assignment))
            }
            PhoneMessage::Enrol { options, .. } | PhoneMessage::RefreshAssignment { options, .. } => {
                CoordinatorMessage::Assignment(Box::new(self.build_assignment(options.serial)))
            }
            _ => panic!("{request:?} is no placement request"),
        };
        self.responses.push((replica, response));
    }

    fn build_assignment(&self, enrolment_serial: u64) -> Assignment {
        let payload = FillGrant { phone: PhoneId(1), byte_count: u64::MAX, expires_at: Timestamp(u64::MAX) };
        Assignment {
            kept_lengths: Vec::new(),
            retired_contents: self.retired.clone(),
            enrolment_serial,
            role: ROLE,
            first_live_content: self.is_live.then_some(ContentId(3)),
            revision: self.revision,
            report_sequence: self.recorded_sequence,
            entries: self.assigned.iter().map(|(&content, &length)| build_entry(content, length)).collect(),
            fill_grant: self.is_live.then_some(Signed::new(payload, [[0; 32]; 2])),
        }
    }

    fn deliver_response(&mut self, index: usize) {
        let (replica, response) = self.responses.remove(index);
        self.placement.handle_message(self.now, replica, response);
    }

    /// Performs the next event of a run without faults. Returns `false` if there is none.
    fn run_step(&mut self) -> bool {
        self.poll_phone();
        if !self.requests.is_empty() {
            self.deliver_request(0);
        } else if !self.responses.is_empty() {
            self.deliver_response(0);
        } else if self.download.is_some() {
            self.finish_download(u32::MAX, false);
        } else if let Some(timeout) = self.placement.next_timeout() {
            self.now = timeout;
        } else {
            return false;
        }
        self.poll_phone();
        true
    }

    fn run_until_idle(&mut self) {
        assert!((0..10_000).any(|_| !self.run_step()), "the placement does not become idle");
    }

    fn complete_fill(&mut self) {
        self.run_until_idle();
        assert!(self.placement.get_progress().is_complete);
        let recorded = self.record.values().map(|holding| (holding.content, holding.prefix_length));
        assert_eq!(recorded.collect::<BTreeMap<_, _>>(), self.stored);
    }

    fn inject_random_event(&mut self, random: &mut fastrand::Rng) {
        self.now += Duration::from_millis(random.u64(1..400));
        match random.u32(..30) {
            0..8 if !self.requests.is_empty() => self.deliver_request(random.usize(..self.requests.len())),
            8..16 if !self.responses.is_empty() => self.deliver_response(random.usize(..self.responses.len())),
            16..22 => self.finish_download(random.u32(..60), random.u32(..4) == 0),
            22 => drop(self.requests.pop()),
            23 => drop(self.responses.pop()),
            24 => self.restart_phone(),
            25 => self.change_allocation(&[(); 3].map(|()| (random.u32(..5), random.u32(1..30)))),
            26 => {
                if let Some((&content, &length)) = random.choice(&self.stored) {
                    self.damage_piece(content, random.u32(..length));
                }
            }
            _ => {}
        }
        self.poll_phone();
    }
}

#[test]
fn record_never_exceeds_the_cache_under_loss_reordering_and_restarts() {
    for seed in 0..2000 {
        let (mut model, mut random) = (Model::new(&[(1, 20), (2, 10)], 1.0), fastrand::Rng::with_seed(seed));
        // Every allocation fits, but not beside the surplus of the others.
        model.config.quota_bytes = count_quota_bytes(&[29; 3]);
        model.restart_phone();
        for _ in 0..300 {
            model.inject_random_event(&mut random);
            for (content, holding) in &model.record {
                assert!(Some(&holding.prefix_length) <= model.stored.get(content), "seed {seed}");
            }
            let stored_bytes = count_quota_bytes(&Vec::from_iter(model.stored.values().copied()));
            assert!(stored_bytes <= model.config.quota_bytes, "seed {seed}");
        }
        model.complete_fill();
        assert!(
            model.assigned.iter().all(|(content, length)| model.stored.get(content) >= Some(length)),
            "seed {seed}"
        );
        assert!(
            model.damaged.iter().all(|(content, piece)| model.record[content].retracted.contains(piece)),
            "seed {seed}"
        );
    }
}

/// journal/bugs/takedown-not-purged-under-load.md
#[test]
fn retirement_notice_evicts_after_its_report_at_any_step_of_a_fill_unless_an_assignment_supersedes_it() {
    for (step_count, revision) in (1..12).flat_map(|step_count| [(step_count, 0), (step_count, 1)]) {
        let mut model = Model::new(&[(1, 8000), (2, 7000), (3, 10)], 1.0);
        (0..step_count).for_each(|_| _ = model.run_step());
        let retired_contents = vec![ContentId(0)..ContentId(1), ContentId(2)..ContentId(3)];
        let max_delay = Duration::from_secs(step_count % 2);
        let notice = Box::new(xorcast_proto::RetirementNotice { retired_contents, revision, max_delay });
        model.placement.handle_message(model.now, ReplicaIndex(0), CoordinatorMessage::ContentsRetired(notice));
        while model.run_step() {
            assert!(
                model.record.iter().all(|(content, holding)| Some(&holding.prefix_length) <= model.stored.get(content))
            );
        }
        model.complete_fill();
        model.assigned.retain(|&content, _| content != ContentId(2) || revision < model.revision);
        assert_eq!(model.stored, model.assigned, "step_count {step_count}, revision {revision}");
    }
}

#[test]
fn retirement_notice_aborts_a_download_that_delays_an_assignment() {
    let mut model = Model::new(&[(1, 20), (2, 10)], 1.0);
    while model.download.is_none() || !model.requests.is_empty() || !model.responses.is_empty() {
        model.run_step();
    }
    model.placement.request_assignment(model.now);
    (0..2).for_each(|_| _ = model.run_step());
    let retired_contents = vec![ContentId(0)..ContentId(1), ContentId(2)..ContentId(3)];
    let notice = Box::new(xorcast_proto::RetirementNotice { retired_contents, revision: 1, max_delay: Duration::ZERO });
    model.placement.handle_message(model.now, ReplicaIndex(0), CoordinatorMessage::ContentsRetired(notice));
    model.poll_phone();
    assert!(model.download.is_some() && model.placement.is_retirement_due());
    model.finish_download(0, false);
    model.complete_fill();
    assert_eq!(model.stored, build_lengths(&[(1, 20)]));
}

#[test]
fn restarted_fill_downloads_only_the_missing_pieces() {
    let mut model = Model::new(&[(1, 8000), (2, 7000)], 1.0);
    while model.downloaded_count == 0 {
        model.run_step();
    }
    assert!(model.downloaded_count < 15_000);
    model.restart_phone();
    model.complete_fill();
    assert_eq!(model.downloaded_count, 15_000);
}

#[test]
fn wiped_phone_with_an_earlier_clock_clears_its_record_without_filling() {
    let mut model = Model::new(&[(1, 20), (2, 10)], 1.0);
    model.complete_fill();
    (model.stored, model.assigned, model.now) = (BTreeMap::new(), build_lengths(&[(1, 20)]), Timestamp(5));
    model.restart_phone();
    model.placement.set_fill_allowed(false);
    model.run_until_idle();
    assert!(model.record.is_empty() && model.stored.is_empty());
    assert!(!model.placement.get_progress().is_complete);
}

#[test]
fn record_from_a_backup_is_replaced() {
    for has_pending_report in [false, true] {
        let mut model = Model::new(&[(1, 20), (2, 10)], 1.0);
        model.complete_fill();
        let backup = (model.record.clone(), model.recorded_sequence);
        model.change_allocation(&[(1, 20), (3, 10)]);
        model.complete_fill();
        (model.record, model.recorded_sequence) = backup;
        for is_connected in [false, true] {
            (0..3).for_each(|index| model.placement.set_replica_connected(ReplicaIndex(index), is_connected));
        }
        if has_pending_report {
            model.damage_piece(ContentId(1), 0);
        }
        model.change_allocation(&[(1, 20), (3, 10)]);
        model.complete_fill();
    }
}

#[test]
fn delayed_answer_for_an_earlier_quota_evicts_nothing() {
    let mut model = Model::new(&[(1, 5)], 1.0);
    model.placement.set_quota(model.now, count_cache_bytes(PIECE_BYTES, &[build_entry(ContentId(1), 5)]));
    model.poll_phone();
    model.deliver_request(0);
    let delayed_response = model.responses[0].clone();
    model.complete_fill();
    model.assigned = build_lengths(&[(1, 20)]);
    model.placement.set_quota(model.now, AMPLE_QUOTA_BYTES);
    model.complete_fill();

    model.responses.push(delayed_response);
    model.complete_fill();
    assert_eq!((&model.stored, model.downloaded_count), (&model.assigned, 20));
}

#[test]
fn lower_revision_takes_effect_only_after_a_commit() {
    let mut model = Model::new(&[(1, 20)], 1.0);
    model.change_allocation(&[(1, 20), (2, 10)]);
    model.complete_fill();
    (model.assigned, model.revision) = (build_lengths(&[(1, 20)]), 1);
    model.placement.request_assignment(model.now);
    let mut has_requested_commit = false;
    while model.run_step() {
        let needs_commit = |(_, request): &(_, PhoneMessage)| matches!(request, PhoneMessage::Enrol { options, .. } | PhoneMessage::RefreshAssignment { options, .. } if options.needs_commit);
        has_requested_commit |= model.requests.iter().any(needs_commit);
        assert!(has_requested_commit || model.placement.get_progress().revision == 2);
    }
    assert_eq!((model.placement.get_progress().revision, model.stored.len()), (1, 2));
}

#[test]
fn phone_follows_allocations_after_the_revision_has_moved_back() {
    let mut model = Model::new(&[(1, 20)], 1.0);
    model.revision = 1000;
    model.complete_fill();
    model.revision = 1;
    model.change_allocation(&[(1, 20), (2, 10)]);
    while model.run_step() {}
    assert_eq!(model.stored, model.assigned);
}

#[test]
fn fill_fraction_selects_a_prefix_of_the_download_order() {
    let mut model = Model::new(&[(1, 20), (2, 60), (3, 20)], 0.5);
    model.complete_fill();
    assert_eq!(model.stored, build_lengths(&[(1, 20), (2, 30)]));
}

#[test]
fn phone_enforces_a_quota_that_its_assignment_exceeds() {
    let mut model = Model::new(&[(1, 20), (2, 60)], 1.0);
    model.complete_fill();
    let entries = [build_entry(ContentId(1), 20), build_entry(ContentId(2), 7)];
    model.placement.set_quota(model.now, count_cache_bytes(PIECE_BYTES, &entries));
    model.complete_fill();
    assert_eq!(model.stored, build_lengths(&[(1, 20), (2, 7)]));
}

#[test]
fn damaged_piece_is_retracted_and_repaired_only_outside_a_match() {
    let mut model = Model::new(&[(1, 20)], 1.0);
    model.complete_fill();
    model.damage_piece(ContentId(1), 7);
    for (is_live, retracted_count, downloaded_count) in [(true, 1, 20), (false, 0, 21)] {
        model.is_live = is_live;
        model.change_allocation(&[(1, 20)]);
        model.complete_fill();
        assert_eq!(model.record[&ContentId(1)].retracted.len(), retracted_count);
        assert_eq!(model.downloaded_count, downloaded_count);
    }
}

#[test]
fn newest_clip_is_downloaded_first_during_a_match() {
    let mut model = Model::new(&[(1, 20), (2, 20), (3, 20)], 1.0);
    model.is_live = true;
    while model.download.is_none() {
        model.run_step();
    }
    model.finish_download(5, false);
    assert_eq!(model.stored, build_lengths(&[(3, 5)]));
}

#[test]
fn unanswered_enrolment_is_repeated_at_each_replica() {
    let mut model = Model::new(&[], 1.0);
    for _ in 0..3 {
        model.poll_phone();
        model.now = model.placement.next_timeout().unwrap();
    }
    assert_eq!(model.requests.iter().map(|(replica, _)| replica.0).collect::<BTreeSet<_>>(), [0, 1, 2].into());
}

#[test]
fn top_up_evicts_only_when_the_phone_needs_the_space() {
    let mut model = Model::new(&[(1, 20), (2, 60)], 1.0);
    let entries = [build_entry(ContentId(1), 20), build_entry(ContentId(2), 60), build_entry(ContentId(3), 1)];
    model.placement.set_quota(model.now, count_cache_bytes(PIECE_BYTES, &entries));
    model.complete_fill();
    model.is_live = true;
    model.placement.set_fill_allowed(false);
    model.change_allocation(&[(1, 20), (2, 30), (3, 30)]);
    model.run_until_idle();
    assert_eq!(model.stored, build_lengths(&[(1, 20), (2, 60)]));
    model.placement.set_fill_allowed(true);
    while model.run_step() {
        assert!(model.stored.values().sum::<u32>() <= 81, "{:?}", model.stored);
    }
    assert_eq!(model.stored, build_lengths(&[(1, 20), (2, 31), (3, 30)]));
}

#[test]
fn finished_fill_ignores_the_rounding_of_a_top_up() {
    let mut model = Model::new(&[(1, 200), (2, 600)], 1.0);
    model.complete_fill();
    model.is_live = true;
    model.change_allocation(&[(1, 201), (2, 599)]);
    model.complete_fill();
    assert_eq!(model.downloaded_count, 800);
}

/// journal/bugs/unplaced-clip-at-kickoff.md
#[test]
fn finished_fill_stores_an_earlier_clip_that_it_lacks_and_ignores_the_rounding_of_others() {
    for stored in [&[(1, 6000)][..], &[(1, 6000), (2, 10)]] {
        let mut model = Model::create_full(&[stored, &[(0, 100)]].concat());
        model.is_live = true;
        model.change_allocation(&[(0, 50), (1, 6001), (2, 30)]);
        model.complete_fill();
        assert_eq!((model.stored[&ContentId(1)], model.stored[&ContentId(2)]), (6000, 30));
    }
}

/// journal/bugs/unplaced-clip-at-kickoff.md
#[test]
fn finished_fill_stores_an_earlier_clip_with_one_piece_per_phone() {
    let mut model = Model::new(&[(1, 6000)], 1.0);
    model.complete_fill();
    model.is_live = true;
    model.change_allocation(&[(1, 6000), (2, 1)]);
    model.complete_fill();
    assert!(model.stored.contains_key(&ContentId(2)));
}

#[test]
fn filled_phone_follows_a_live_match_with_short_assignments_unless_it_lacks_older_clips() {
    let mut model = Model::new(&[(1, 20), (2, 10)], 1.0);
    model.complete_fill();
    model.is_live = true;
    for (assigned, expected_kinds) in [
        (&[(1, 20), (2, 10), (3, 5)], &["refresh_assignment"][..]),
        (&[(1, 20), (2, 30), (3, 5)], &["refresh_assignment", "enrol"]),
    ] {
        model.change_allocation(assigned);
        let mut kinds: Vec<&str> = Vec::new();
        while model.run_step() {
            kinds.extend(model.requests.iter().map(|(_, request)| <&str>::from(request)));
        }
        kinds.retain(|&kind| kind != "report_placement");
        assert_eq!((&kinds[..], &model.stored), (expected_kinds, &build_lengths(assigned)));
    }
}

#[test]
fn damage_in_a_version_that_awaits_its_eviction_is_ignored() {
    let mut model = Model::new(&[(0, 10), (1, 10)], 1.0);
    model.complete_fill();
    model.placement.discard_contents(&[ContentId(0)]);
    let stored_bytes = model.placement.get_progress().stored_bytes;
    model.damage_piece(ContentId(0), 3);
    assert_eq!(model.placement.get_progress().stored_bytes, stored_bytes);
}

#[test]
fn answer_that_a_larger_quota_has_outdated_evicts_nothing() {
    for is_answer_received_first in [false, true] {
        let mut model = Model::new(&[(1, 20)], 1.0);
        model.complete_fill();
        model.assigned = build_lengths(&[(1, 5)]);
        model.placement.set_quota(model.now, count_cache_bytes(PIECE_BYTES, &[build_entry(ContentId(1), 5)]));
        model.poll_phone();
        model.deliver_request(0);
        if is_answer_received_first {
            model.deliver_response(0);
        }
        model.assigned = build_lengths(&[(1, 20)]);
        model.placement.set_quota(model.now, AMPLE_QUOTA_BYTES);
        model.complete_fill();
        assert_eq!((&model.stored, model.downloaded_count), (&model.assigned, 20));
    }
}

#[test]
fn fill_that_a_match_has_stopped_continues_after_it_without_a_new_allocation() {
    let mut model = Model::create_full(&[(1, 1000), (2, 10)]);
    (model.stored, model.is_live, model.downloaded_count) = (build_lengths(&[(1, 995), (2, 15)]), true, 0);
    model.restart_phone();
    model.complete_fill();
    assert_eq!(model.downloaded_count, 0);
    model.is_live = false;
    model.placement.set_match_live(false);
    model.complete_fill();
    assert_eq!(model.stored, model.assigned);
}

#[test]
fn phone_that_has_lost_its_cache_downloads_only_with_a_grant_for_its_corrected_record() {
    let mut model = Model::new(&[(1, 20), (2, 10)], 1.0);
    model.complete_fill();
    (model.is_live, model.stored) = (true, BTreeMap::new());
    model.restart_phone();
    for _ in 0..100 {
        model.run_step();
        let recorded_count: u32 = model.record.values().map(|holding| holding.prefix_length).sum();
        if let Some((_, CoordinatorMessage::Assignment(assignment))) = model.responses.last_mut() {
            assignment.fill_grant.as_mut().unwrap().payload.byte_count =
                2 * u64::from(30 - recorded_count) * PIECE_BYTES;
        }
        if let Some(batch) = &model.download {
            let granted_bytes = batch.fill_grant.as_ref().unwrap().payload.byte_count;
            assert!(
                granted_bytes > u64::from(batch.count_pieces()) * PIECE_BYTES,
                "the grant has {granted_bytes} bytes"
            );
        }
    }
    assert_eq!(model.stored, model.assigned);
}

/// journal/bugs/brief-radio-outage-uses-origin.md
#[test]
fn brief_radio_outage_starts_no_download() {
    let mut model = Model::new(&[(3, 20)], 1.0);
    model.is_live = true;
    model.placement.handle_radio_event(RadioEvent::Cell(Some(CellId(0))));
    while !model.requests.iter().any(|(_, message)| matches!(message, PhoneMessage::Fill(_))) {
        assert!(model.run_step());
    }
    assert_eq!(model.download, None);
    for cell in [None, Some(CellId(0))] {
        model.placement.handle_radio_event(RadioEvent::Cell(cell));
        model.poll_phone();
        model.now += Duration::from_millis(300);
    }
    assert_eq!(model.download, None, "known bug: a brief radio outage starts a download");
}

impl Model {
    /// Returns a phone in a live match that has demanded its 20 pieces, and has then lost its radio link.
    fn start_radio_outage() -> Self {
        let mut model = Self::new(&[(3, 20)], 1.0);
        model.is_live = true;
        model.set_radio_link(true);
        while !model.requests.iter().any(|(_, message)| matches!(message, PhoneMessage::Fill(_))) {
            assert!(model.run_step());
        }
        model.set_radio_link(false);
        assert_eq!(model.take_demand(), Some(Vec::new()));
        model
    }

    fn set_radio_link(&mut self, has_link: bool) {
        self.placement.handle_radio_event(RadioEvent::Cell(has_link.then_some(CellId(0))));
        self.poll_phone();
    }

    fn order_origin(&mut self) {
        self.placement.handle_message(self.now, ReplicaIndex(0), CoordinatorMessage::Fill(FillCommand::UseOrigin));
        self.poll_phone();
    }

    /// Returns the phone's last demand since the previous call.
    fn take_demand(&mut self) -> Option<Vec<ContentId>> {
        match self.requests.extract_if(.., |(_, message)| matches!(message, PhoneMessage::Fill(_))).last()? {
            (_, PhoneMessage::Fill(FillReport::Demand { contents, .. })) => Some(contents),
            (_, message) => panic!("the phone sent {message:?} without a poll"),
        }
    }
}

#[test]
fn repeated_demand_goes_only_to_a_connected_planner() {
    for (planner, expected_replicas) in [(Some(ReplicaIndex(1)), vec![1]), (None, vec![0, 1, 2])] {
        let mut model = Model::start_radio_outage();
        model.set_radio_link(true);
        assert_eq!(model.take_demand(), Some(vec![ContentId(3)]));
        model.now += xorcast_proto::FILL_DEMAND_INTERVAL;
        model.placement.set_connected_planner(planner);
        model.poll_phone();
        let demands = model.requests.iter().filter(|(_, message)| matches!(message, PhoneMessage::Fill(_)));
        assert_eq!(Vec::from_iter(demands.map(|(replica, _)| replica.0)), expected_replicas);
    }
}

/// journal/bugs/idle-cell-keeps-unreachable-planner.md
#[test]
fn phone_fills_from_the_origin_only_after_5_s_without_its_planner() {
    for (disconnected_s, is_download_expected) in [(4, false), (5, true)] {
        let mut model = Model::start_radio_outage();
        model.placement.set_connected_planner(None);
        model.set_radio_link(true);
        model.now += Duration::from_secs(disconnected_s);
        model.poll_phone();
        model.placement.set_connected_planner(Some(ReplicaIndex(0)));
        model.now += Duration::from_secs(2);
        model.poll_phone();
        assert_eq!(model.download.is_some(), is_download_expected, "disconnected_s={disconnected_s}");
        assert_eq!(model.take_demand(), Some(vec![ContentId(3)]), "disconnected_s={disconnected_s}");
    }
}

#[test]
fn lasting_radio_outage_fills_from_the_origin() {
    let mut model = Model::start_radio_outage();
    let lost_at = model.now;
    model.complete_fill();
    assert_eq!(model.stored, model.assigned);
    assert!(model.now - lost_at < Duration::from_secs(12), "{:?}", model.now - lost_at);
}

#[test]
fn phone_whose_link_returns_before_those_of_the_sharers_repeats_its_demand() {
    let mut model = Model::start_radio_outage();
    model.set_radio_link(true);
    assert_eq!(model.take_demand(), Some(vec![ContentId(3)]));
    model.order_origin();
    model.now += Duration::from_secs(1);
    model.poll_phone();
    assert_eq!((model.take_demand(), model.download), (Some(vec![ContentId(3)]), None));
}

#[test]
fn repeated_radio_outages_do_not_prevent_the_fill_of_a_cell_without_sharers() {
    let mut model = Model::start_radio_outage();
    for _ in 0..11 {
        model.set_radio_link(true);
        model.now += Duration::from_secs(1);
        model.poll_phone();
        model.order_origin();
        model.set_radio_link(false);
    }
    assert!(model.download.is_some());
}

/// The phone ignores an excluded sender under every planner, and a new planner has not received the earlier demands.
#[test]
fn every_demand_names_the_excluded_senders() {
    let (mut model, content, sender) = (Model::start_radio_outage(), ContentId(3), PhoneId(7));
    model.set_radio_link(true);
    model.placement.handle_message(model.now, ReplicaIndex(0), CoordinatorMessage::Fill(FillCommand::Poll(content)));
    for piece in list_prefix(content, 20) {
        for stripe in 0..GEOMETRY.stripe_count {
            let (mut frame, terms) = (Vec::new(), [Term { content, piece }].into_iter().collect());
            FrameHeader { round: RoundTag(1), stripe, terms }.write_to(&mut frame);
            frame.extend([0; GEOMETRY.symbol_bytes as usize]);
            model.placement.handle_radio_event(RadioEvent::Frame { sender, frame: &frame });
        }
    }
    model.placement.poll_outputs(model.now, &mut Vec::new());
    model.placement.finish_store(model.now, 0, &list_prefix(content, 20), false);
    for demand_index in 0..3 {
        model.requests.clear();
        model.poll_phone();
        let demand = PhoneMessage::Fill(FillReport::Demand { contents: vec![content], wrong_senders: vec![sender] });
        assert!(model.requests.contains(&(ReplicaIndex(1), demand)), "demand {demand_index}: {:?}", model.requests);
        model.now += Duration::from_secs(40);
    }
}

/// journal/bugs/restore-evicts-refilled-pieces.md
#[test]
fn smaller_assignment_evicts_nothing_while_the_cache_fits_the_quota() {
    let mut model = Model::create_full(&[(1, 20), (2, 60)]);
    let expected = model.stored.clone();
    model.change_allocation(&[(1, 10)]);
    model.complete_fill();
    assert_eq!(model.stored, expected);
}

#[test]
fn phone_evicts_only_the_space_that_it_needs_and_the_lowest_priority_first() {
    let mut model = Model::create_full(&[(1, 100), (2, 20), (3, 10), (4, 10)]);
    model.change_allocation(&[(1, 80), (2, 5), (4, 22)]);
    model.complete_fill();
    assert_eq!(model.stored, build_lengths(&[(1, 100), (2, 18), (4, 22)]));
}

#[test]
fn clip_below_its_minimum_is_filled_first() {
    let mut model = Model::new(&[(1, 20)], 1.0);
    model.complete_fill();
    model.change_allocation(&[(1, 30), (2, 10)]);
    while model.download.is_none() {
        model.run_step();
    }
    model.finish_download(10, false);
    assert_eq!(model.stored, build_lengths(&[(1, 20), (2, 10)]));
}

#[test]
fn live_match_evicts_only_for_new_clips_and_for_clips_below_their_minimum() {
    let mut model = Model::create_full(&[(0, 100), (1, 20), (2, 4)]);
    model.is_live = true;
    model.change_allocation(&[(0, 50), (1, 30), (2, 10), (3, 10)]);
    model.complete_fill();
    assert_eq!(model.stored, build_lengths(&[(0, 83), (1, 20), (2, 10), (3, 10)]));
}

impl Model {
    /// Returns a full phone that needs the space of 30 pieces, on which an accepted request counts.
    fn start_withdrawal() -> Self {
        let mut model = Self::create_full(&[(1, 20), (2, 60)]);
        model.has_open_request = true;
        model.change_allocation(&[(1, 50), (2, 30)]);
        (0..40).for_each(|_| assert!(model.run_step()));
        assert_eq!(model.withdrawn, [(ContentId(2), 30)]);
        model
    }
}

/// journal/bugs/eviction-after-admission.md
#[test]
fn withdrawn_pieces_stay_stored_and_recorded_until_their_eviction_is_permitted() {
    let mut model = Model::start_withdrawal();
    assert_eq!((model.stored[&ContentId(2)], model.record[&ContentId(2)].prefix_length), (60, 60));
    // The wait delays no report.
    model.damage_piece(ContentId(1), 0);
    (0..10).for_each(|_| assert!(model.run_step()));
    assert_eq!((model.record[&ContentId(1)].retracted.len(), model.stored[&ContentId(2)]), (1, 60));
    model.has_open_request = false;
    model.complete_fill();
    assert_eq!(model.stored, model.assigned);
}

#[test]
fn withdrawal_is_cancelled_when_its_pieces_are_assigned_again() {
    let mut model = Model::start_withdrawal();
    model.change_allocation(&[(1, 20), (2, 60)]);
    model.complete_fill();
    assert_eq!((&model.stored, model.withdrawn, model.downloaded_count), (&model.assigned, Vec::new(), 80));
}

#[test]
fn lagging_replica_undoes_no_retirement() {
    let mut model = Model::new(&[(1, 20), (2, 10)], 1.0);
    model.complete_fill();
    let retired_contents = vec![ContentId(0)..ContentId(1), ContentId(2)..ContentId(3)];
    for (retired_contents, revision) in [(&retired_contents[..], 1), (&[], 0), (&retired_contents[..1], 1)] {
        let (retired_contents, max_delay) = (retired_contents.to_vec(), Duration::ZERO);
        let notice = Box::new(xorcast_proto::RetirementNotice { retired_contents, revision, max_delay });
        model.placement.handle_message(model.now, ReplicaIndex(0), CoordinatorMessage::ContentsRetired(notice));
        model.complete_fill();
    }
    // This assignment has the current revision, and lacks the takedown.
    model.placement.request_assignment(model.now);
    model.complete_fill();
    assert_eq!((&model.announced_retired, &model.stored), (&retired_contents, &build_lengths(&[(1, 20)])));

    model.retired = retired_contents[..1].to_vec();
    model.change_allocation(&[(1, 20), (2, 10)]);
    model.complete_fill();
    assert_eq!((model.announced_retired, model.stored), (model.retired, model.assigned));
}

#[test]
fn unrequested_assignment_is_answered_with_the_missing_pieces_unless_it_is_for_another_quota() {
    for (quota_bytes, is_applied) in [(AMPLE_QUOTA_BYTES, true), (AMPLE_QUOTA_BYTES - 1, false)] {
        let mut model = Model::new(&[(0, 20)], 1.0);
        model.complete_fill();
        model.set_radio_link(true);
        (model.assigned, model.revision, model.is_live) = (build_lengths(&[(0, 20), (3, 5)]), 2, true);
        let (mut assignment, mut outputs) = (Box::new(model.build_assignment(0)), Vec::new());
        assignment.omit_old_entries();
        let (planner, content) = (ReplicaIndex(1), ContentId(3));
        model.placement.handle_message(
            model.now,
            planner,
            CoordinatorMessage::AssignmentChanged { assignment, quota_bytes, is_poll: true },
        );
        model.placement.poll_outputs(model.now + Duration::from_secs(2), &mut outputs);
        let has_sent = |is_match: &dyn Fn(&PhoneMessage) -> bool| {
            outputs.iter().any(|output| matches!(output, PlacementOutput::Send { replica, message } if *replica == planner && is_match(message)))
        };
        let mut pieces = list_prefix(content, 5);
        pieces.sort_unstable();
        let answer = PhoneMessage::Fill(FillReport::Missing { content, pieces });
        assert_eq!(has_sent(&|message| *message == answer), is_applied);
        assert_eq!(has_sent(&|message| matches!(message, PhoneMessage::RefreshAssignment { .. })), !is_applied);
    }
}

/// journal/bugs/extended-expiry-not-refilled.md
#[test]
fn version_that_the_phone_has_expired_is_stored_again_if_it_is_still_assigned() {
    let mut model = Model::new(&[(1, 20), (2, 10)], 1.0);
    model.placement.set_match_live(false);
    model.complete_fill();
    assert!(model.placement.expire_contents(&[ContentId(2)]));
    model.placement.request_assignment(model.now);
    model.complete_fill();
    assert_eq!(model.stored, build_lengths(&[(1, 20)]));
    assert_eq!(model.announced_retired, [ContentId(2)..ContentId(3)]);

    model.placement.clear_expired_contents();
    model.complete_fill();
    assert_eq!(model.stored, model.assigned);
    assert_eq!(model.announced_retired, []);
}

/// journal/peak-load.md
#[test]
fn resumed_phone_withdraws_nothing_for_an_old_poll_and_answers_a_new_one() {
    let mut model = Model::create_full(&[(0, 20), (2, 60)]);
    model.set_radio_link(true);
    (model.assigned, model.revision, model.is_live) = (build_lengths(&[(0, 20), (2, 30), (3, 30)]), 2, true);
    let (planner, content, quota_bytes) = (ReplicaIndex(1), ContentId(3), model.config.quota_bytes);
    let mut assignment = Box::new(model.build_assignment(0));
    assignment.omit_old_entries();
    model.placement.set_connected_planner(Some(planner));
    model.requests.clear();
    model.placement.handle_resumption(model.now);
    let poll = CoordinatorMessage::Fill(FillCommand::Poll(content));
    for message in [CoordinatorMessage::AssignmentChanged { assignment, quota_bytes, is_poll: true }, poll.clone()] {
        model.placement.handle_message(model.now, planner, message);
        model.poll_phone();
    }
    for _ in 0..40 {
        model.now += Duration::from_secs(1);
        model.poll_phone();
        assert!(model.placement.next_timeout() > Some(model.now));
    }
    let demand = PhoneMessage::Fill(FillReport::Demand { contents: vec![content], wrong_senders: Vec::new() });
    assert_eq!(std::mem::take(&mut model.requests), [(planner, demand)]);

    let mut outputs = Vec::new();
    model.placement.handle_message(model.now, planner, poll);
    model.placement.poll_outputs(model.now, &mut outputs);
    let get_message = |output| if let PlacementOutput::Send { message, .. } = output { Some(message) } else { None };
    let messages = Vec::from_iter(outputs.into_iter().filter_map(get_message));
    assert!(
        matches!(messages[..], [PhoneMessage::Fill(FillReport::Missing { .. }), PhoneMessage::WithdrawPieces { .. }]),
        "{messages:?}"
    );
}
