//! Invites this replica's phones to a rehearsal, and counts their answers (journal/rehearsal.md). Nothing is replicated.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep_until};
use xorcast_api::{Clip, Phase, RehearsalPlan, RehearsalStatus};
use xorcast_control::CommandError;
use xorcast_proto::{CoordinatorMessage, PhoneId, RehearsalInvitation, RehearsalReport};

use crate::phone_table::PhoneTable;
use crate::venue::SharedVenue;

/// A request is recognized as a repetition until this many later rehearsals have begun.
const MAX_RECENT_COUNT: usize = 1024;

#[derive(Default)]
pub struct Rehearsal(Mutex<Progress>);

#[derive(Default)]
struct Progress {
    /// Without its cells.
    status: RehearsalStatus,
    /// The latest report of each invited phone.
    reports: FxHashMap<PhoneId, Option<RehearsalReport>>,
    /// Newest first.
    recent_ids: VecDeque<u64>,
    started_at: Option<std::time::Instant>,
}

impl Rehearsal {
    /// Ends any other rehearsal. Returns false for a repetition of the current one, or of a recent one.
    /// Fails if another has begun since `base_time`, which precedes the request, because that one can be the later.
    pub fn begin_rehearsal(&self, plan: RehearsalPlan, base_time: std::time::Instant) -> Result<bool, CommandError> {
        let (rehearsal_id, mut progress) = (Some(plan.rehearsal_id), self.0.lock());
        let is_new = !progress.recent_ids.contains(&plan.rehearsal_id);
        if is_new {
            if progress.started_at >= Some(base_time) {
                return Err(CommandError::WriteConflict("the rehearsal".to_owned()));
            }
            progress.started_at = Some(std::time::Instant::now());
            progress.status = RehearsalStatus { rehearsal_id, is_inviting: true, ..Default::default() };
            progress.reports = Default::default();
            progress.recent_ids.truncate(MAX_RECENT_COUNT - 1);
            progress.recent_ids.push_front(plan.rehearsal_id);
        }
        Ok(is_new)
    }

    pub fn record_report(&self, phone: PhoneId, report: RehearsalReport) {
        let mut progress = self.0.lock();
        if progress.status.rehearsal_id == Some(report.rehearsal_id) {
            progress.reports.entry(phone).and_modify(|latest| *latest = Some(report));
        }
    }

    pub fn get_status(&self, cell_count: u32) -> RehearsalStatus {
        let progress = self.0.lock();
        let mut status = RehearsalStatus { cells: vec![Default::default(); cell_count as usize], ..progress.status };
        for report in progress.reports.values().flatten().filter(|report| report.cell.0 < cell_count) {
            status.cells[report.cell.0 as usize].record_stage(report.stage);
        }
        status
    }
}

/// `clips` is not empty.
pub async fn invite_phones(
    rehearsal: &Rehearsal,
    venue: &SharedVenue,
    phones: &PhoneTable,
    plan: RehearsalPlan,
    clips: Vec<Clip>,
    send_message: impl Fn(PhoneId, &CoordinatorMessage),
) {
    let (RehearsalPlan { rehearsal_id, .. }, started_at) = (plan, Instant::now());
    let phones = phones.list_token_ids().into_iter().map(|(phone, _)| phone);
    let mut is_aborted = false;
    for (delay, phone, clip) in plan_invitations(plan, phones, &clips) {
        sleep_until(started_at + delay).await;
        is_aborted = venue.read_state().get_phase() != Phase::Placement;
        let mut progress = rehearsal.0.lock();
        if is_aborted || progress.status.rehearsal_id != Some(rehearsal_id) {
            break;
        }
        progress.reports.insert(phone, None);
        let invitation = RehearsalInvitation { rehearsal_id, clip_id: clip.clip_id.clone() };
        send_message(phone, &CoordinatorMessage::Rehearse(Box::new(invitation)));
    }
    let status = &mut rehearsal.0.lock().status;
    if status.rehearsal_id == Some(rehearsal_id) {
        (status.is_inviting, status.is_aborted) = (false, is_aborted);
    }
}

/// Returns the invited phones in the order of their delays, each with a clip that is drawn by the forecast.
fn plan_invitations(
    plan: RehearsalPlan,
    phones: impl Iterator<Item = PhoneId>,
    clips: &[Clip],
) -> Vec<(Duration, PhoneId, &Clip)> {
    let draw_share = |phone: PhoneId, purpose: &str| {
        let mut hasher = DefaultHasher::new();
        (plan.rehearsal_id, phone, purpose).hash(&mut hasher);
        hasher.finish() as f64 / u64::MAX as f64
    };
    let add_weight = |sum: &mut f64, clip: &Clip| {
        *sum += clip.forecast_weight;
        Some(*sum)
    };
    let weight_sums = Vec::from_iter(clips.iter().scan(0.0, add_weight));
    let plan_invitation = |phone| {
        let weight = draw_share(phone, "clip") * weight_sums[clips.len() - 1];
        let clip = &clips[weight_sums.partition_point(|&sum| sum < weight)];
        (Duration::from_secs_f64(plan.burst_s * draw_share(phone, "delay")), phone, clip)
    };
    let invited_phones = phones.filter(|&phone| draw_share(phone, "selection") <= plan.invited_share);
    let mut invitations = Vec::from_iter(invited_phones.map(plan_invitation));
    invitations.sort_by_key(|&(delay, ..)| delay);
    invitations
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invitations_follow_the_share_the_burst_and_the_forecast() {
        let clips = [3.0, 0.0, 1.0].map(|forecast_weight| Clip { forecast_weight, ..Default::default() });
        let plan = RehearsalPlan { rehearsal_id: 1, invited_share: 0.25, burst_s: 90.0 };
        let invitations = plan_invitations(plan, (0..40_000).map(PhoneId), &clips);
        let count_requests = |weight| invitations.iter().filter(|(.., clip)| clip.forecast_weight == weight).count();
        for (weight, expected_count) in [(3.0, 7500), (0.0, 0), (1.0, 2500)] {
            assert!(count_requests(weight).abs_diff(expected_count) <= expected_count / 10, "weight {weight}");
        }
        let get_delay_s = |index: usize| invitations[index].0.as_secs_f64();
        assert!((get_delay_s(invitations.len() / 2) - 45.0).abs() < 2.0 && get_delay_s(invitations.len() - 1) <= 90.0);
    }
}
