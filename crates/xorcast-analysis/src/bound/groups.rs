//! Enumerates the sets of one cell's requests that a single transmission can serve.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use xorcast_placement::{Allocation, list_pieces};
use xorcast_proto::{CellId, Layout, Role, Scheme, VenueParameters};
use xorcast_workload::{EventKind, Workload};

use super::{BoundError, MAX_GROUP_COUNT, MAX_TESTED_SET_COUNT};

/// A request that is not a cache hit. `phone` is an index among the cell's phones.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub time_s: f64,
    pub deficit: u32,
    pub phone: usize,
    pub clip: usize,
}

#[derive(Debug, Default)]
pub(super) struct CellProgram {
    /// In order of arrival.
    pub requests: Vec<Request>,
    /// For each group, its member count and the most transmissions that it can receive.
    pub group_limits: Vec<(u32, u32)>,
    /// The ascending request indexes of each group in turn.
    members: Vec<u32>,
}

impl CellProgram {
    pub fn push_group(&mut self, members: &[usize], max_transmission_count: u32) {
        self.group_limits.push((members.len() as u32, max_transmission_count));
        self.members.extend(members.iter().map(|&member| member as u32));
    }

    pub fn list_groups(&self) -> impl Iterator<Item = (&[u32], u32)> {
        let mut members = &self.members[..];
        (self.group_limits.iter())
            .map_while(move |&(member_count, limit)| Some((members.split_off(..member_count as usize)?, limit)))
    }
}

/// Who holds what of one requested clip.
struct ClipIndex {
    layout: Layout,
    cached_counts: Vec<u32>,
    /// For each piece, the phones that cache it.
    holders: Vec<FixedBitSet>,
    /// For each phone, the pieces that it caches.
    cached_pieces: Vec<FixedBitSet>,
    /// The time of each requesting phone's first request.
    request_times_s: BTreeMap<usize, f64>,
}

pub(super) fn build_cell_program(
    workload: &Workload,
    parameters: &VenueParameters,
    allocation: &Allocation,
    cell: CellId,
) -> Result<CellProgram, BoundError> {
    let phones: Vec<_> =
        (0..workload.phones.len()).filter(|&phone| workload.phones[phone].cell == Some(cell)).collect();
    let locate_request =
        |(time_s, phone, clip)| Some(Request { time_s, deficit: 0, phone: phones.binary_search(&phone).ok()?, clip });
    let mut requests: Vec<_> = workload.list_requests().filter_map(locate_request).collect();
    let mut clips = index_clips(workload, allocation, &phones, &requests);
    requests.retain_mut(|request| {
        let clip = clips.get_mut(&request.clip).expect("every requested clip is indexed");
        let is_repeated = clip.request_times_s.contains_key(&request.phone);
        clip.request_times_s.entry(request.phone).or_insert(request.time_s);
        request.deficit = clip.layout.source_piece_count - clip.cached_counts[request.phone];
        request.deficit > 0 && !is_repeated
    });

    let mut program = CellProgram { requests: requests.clone(), ..CellProgram::default() };
    let mut remaining_test_count = MAX_TESTED_SET_COUNT / parameters.cell_count.max(40) as usize;
    for (first, request) in requests.iter().enumerate() {
        let end_s = request.time_s + parameters.deadline_s;
        let partners: Vec<_> =
            (first + 1..requests.len()).take_while(|&other| requests[other].time_s <= end_s).collect();
        let mut plain_members = vec![first];
        plain_members.extend(partners.iter().filter(|&&other| requests[other].clip == request.clip));
        let max_plain_size = match parameters.scheme {
            Scheme::Origin => 0,
            Scheme::Unicast => 1,
            _ => plain_members.len(),
        };
        let source_piece_count = clips[&request.clip].layout.source_piece_count;
        (1..=max_plain_size).for_each(|size| program.push_group(&plain_members[..size], source_piece_count));
        if matches!(parameters.scheme, Scheme::Grouped | Scheme::Random | Scheme::Coded) {
            let mut search = XorSearch {
                clips: &clips,
                sharers: list_sharers(workload, &phones, request.time_s, end_s),
                end_s,
                program: &mut program,
                remaining_test_count: &mut remaining_test_count,
                max_group_count: MAX_GROUP_COUNT / parameters.cell_count.max(4) as usize,
            };
            search.extend_group(&mut vec![first], &partners).ok_or(BoundError::TooManyGroups(cell))?;
        }
    }
    Ok(program)
}

fn index_clips(
    workload: &Workload,
    allocation: &Allocation,
    phones: &[usize],
    requests: &[Request],
) -> BTreeMap<usize, ClipIndex> {
    let create_index = |layout: Layout| ClipIndex {
        layout,
        cached_counts: vec![0; phones.len()],
        holders: vec![FixedBitSet::with_capacity(phones.len()); layout.placed_piece_count as usize],
        cached_pieces: vec![FixedBitSet::with_capacity(layout.placed_piece_count as usize); phones.len()],
        request_times_s: BTreeMap::new(),
    };
    let mut clips: BTreeMap<_, _> = (allocation.clips.iter())
        .filter(|clip| requests.iter().any(|request| request.clip == clip.layout.content.0 as usize))
        .map(|clip| (clip.layout.content.0 as usize, create_index(clip.layout)))
        .collect();
    let (mut next_roles, mut pieces) = (vec![0; workload.scenario.cell_count as usize], Vec::new());
    for (venue_index, phone) in workload.phones.iter().enumerate() {
        let role = Role(next_roles[phone.ticket_cell.0 as usize]);
        next_roles[phone.ticket_cell.0 as usize] += 1;
        let Ok(phone_index) = phones.binary_search(&venue_index) else { continue };
        let entries = allocation.build_assignment(role, phone.storage_bytes);
        let assigned_count: f64 = entries.iter().map(|entry| f64::from(entry.piece_count)).sum();
        let mut remaining_count = (assigned_count * phone.fill_fraction).ceil() as u32;
        for entry in entries {
            let count = entry.piece_count.min(remaining_count);
            remaining_count -= count;
            let Some(clip) = clips.get_mut(&(entry.layout.content.0 as usize)) else { continue };
            clip.cached_counts[phone_index] = count;
            list_pieces(&entry.layout, role, count, &mut pieces);
            for &piece in &pieces {
                clip.holders[usize::from(piece)].insert(phone_index);
                clip.cached_pieces[phone_index].insert(piece.into());
            }
        }
    }
    clips
}

/// Returns the phones that consent at some time from `start_s` to `end_s`.
fn list_sharers(workload: &Workload, phones: &[usize], start_s: f64, end_s: f64) -> FixedBitSet {
    let mut sharers = FixedBitSet::with_capacity(phones.len());
    sharers.extend((0..phones.len()).filter(|&index| workload.phones[phones[index]].is_sharing));
    for event in workload.events.iter().take_while(|event| event.time_s <= end_s) {
        let Some(index) = event.kind.get_phone().and_then(|phone| phones.binary_search(&phone).ok()) else { continue };
        match event.kind {
            EventKind::OptIn { .. } => sharers.insert(index),
            EventKind::OptOut { .. } if event.time_s < start_s => sharers.remove(index),
            _ => {}
        }
    }
    sharers
}

/// A depth-first search for the groups whose first member has the deadline `end_s`.
struct XorSearch<'a> {
    clips: &'a BTreeMap<usize, ClipIndex>,
    sharers: FixedBitSet,
    end_s: f64,
    program: &'a mut CellProgram,
    remaining_test_count: &'a mut usize,
    max_group_count: usize,
}

impl XorSearch<'_> {
    /// Adds every group of `members` and some of `partners`. A set is a group only if its subsets are.
    /// Returns `None` at a limit.
    fn extend_group(&mut self, members: &mut Vec<usize>, partners: &[usize]) -> Option<()> {
        *self.remaining_test_count = self.remaining_test_count.checked_sub(partners.len())?;
        self.max_group_count.checked_sub(self.program.group_limits.len())?;
        let mut feasible_partners = Vec::new();
        for &partner in partners {
            members.push(partner);
            let transmission_count = self.count_transmissions(members);
            if transmission_count > 0 {
                feasible_partners.push(partner);
                self.program.push_group(members, transmission_count as u32);
            }
            members.pop();
        }
        for (position, &partner) in feasible_partners.iter().enumerate() {
            members.push(partner);
            self.extend_group(members, &feasible_partners[position + 1..])?;
            members.pop();
        }
        Some(())
    }

    /// Returns an upper limit on the transmissions that give every one of `members` a new piece.
    fn count_transmissions(&self, members: &[usize]) -> usize {
        let requests = || members.iter().map(|&member| &self.program.requests[member]);
        let mut terms: Vec<(&ClipIndex, FixedBitSet)> = Vec::new();
        for (position, term_request) in requests().enumerate() {
            if requests().take(position).any(|request| request.clip == term_request.clip) {
                continue;
            }
            let clip = &self.clips[&term_request.clip];
            let mut candidates = FixedBitSet::with_capacity(clip.holders.len());
            candidates.insert_range(..);
            for request in requests() {
                if request.clip == term_request.clip {
                    candidates.difference_with(&clip.cached_pieces[request.phone]);
                } else if clip.request_times_s.get(&request.phone).is_none_or(|&time_s| time_s > self.end_s) {
                    candidates.intersect_with(&clip.cached_pieces[request.phone]);
                }
            }
            if candidates.is_clear() {
                return 0;
            }
            terms.push((clip, candidates));
        }
        let mut senders = self.sharers.clone();
        requests().for_each(|request| senders.remove(request.phone));
        for (clip, candidates) in &terms {
            let mut holders = FixedBitSet::with_capacity(senders.len());
            holders.extend(self.list_earlier_requesters(clip));
            candidates.ones().for_each(|piece| holders.union_with(&clip.holders[piece]));
            senders.intersect_with(&holders);
        }
        let count_sendable = |(clip, candidates): &(&ClipIndex, FixedBitSet)| {
            let has_complete_copy = self.list_earlier_requesters(clip).any(|phone| senders.contains(phone));
            candidates.ones().filter(|&piece| has_complete_copy || !clip.holders[piece].is_disjoint(&senders)).count()
        };
        terms.iter().map(count_sendable).min().unwrap_or(0)
    }

    fn list_earlier_requesters(&self, clip: &ClipIndex) -> impl Iterator<Item = usize> {
        clip.request_times_s.iter().filter(|&(_, &time_s)| time_s <= self.end_s).map(|(&phone, _)| phone)
    }
}
