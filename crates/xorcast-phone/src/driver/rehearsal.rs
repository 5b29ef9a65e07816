//! Answers the invitations to an operator's rehearsal. The app sees neither the request nor its clip.

use std::sync::Arc;

use tokio::sync::watch;
use tokio::time::timeout;
use xorcast_phone_core::RequestKind;
use xorcast_proto::{PhoneMessage, RehearsalInvitation, RehearsalReport, RehearsalStage, Rendition, ReplicaIndex};

use super::Driver;

/// The latest rehearsal's first invitation, and its sender.
pub(super) type Invitations = watch::Sender<Option<(ReplicaIndex, Box<RehearsalInvitation>)>>;

impl Driver {
    pub(super) fn handle_invitation(&self, replica: ReplicaIndex, invitation: Box<RehearsalInvitation>) {
        self.invitations.send_if_modified(|latest| {
            let is_new = latest.as_ref().is_none_or(|(_, own)| own.rehearsal_id != invitation.rehearsal_id);
            is_new.then(|| *latest = Some((replica, invitation))).is_some()
        });
    }

    pub(super) async fn run_rehearsals(self: Arc<Self>) {
        let mut invitations = self.invitations.subscribe();
        invitations.mark_changed();
        while invitations.changed().await.is_ok() {
            let Some((replica, invitation)) = invitations.borrow_and_update().clone() else { continue };
            let cell = *self.cell.borrow();
            let send_report = |stage| {
                let report = RehearsalReport { rehearsal_id: invitation.rehearsal_id, cell, stage };
                self.delivery.lock().replicas.get(&replica).map(|sender| sender.send(&PhoneMessage::Rehearsal(report)))
            };
            let mut is_permitted = self.status.borrow().has_consent;
            self.update_placement(|placement, _| is_permitted &= placement.is_fill_allowed());
            if is_permitted {
                send_report(RehearsalStage::Requested);
                send_report(Box::pin(self.rehearse_request(&invitation.clip_id)).await);
            } else {
                send_report(RehearsalStage::Declined);
            }
        }
    }

    /// Cancels the request at its deadline.
    async fn rehearse_request(self: &Arc<Self>, clip_id: &str) -> RehearsalStage {
        let (request, deadline) = (
            self.open_request(clip_id, true, RequestKind::Rehearsal),
            self.get_credentials().cluster.venue.get_deadline(),
        );
        let find_stage = async {
            if request.wait_for_acceptance().await.is_err() {
                return RehearsalStage::Refused;
            }
            match request.wait_for_clip().await.map(|clip| clip.rendition) {
                Ok(Rendition::Original) => RehearsalStage::Served,
                Ok(_) => RehearsalStage::Low,
                Err(_) => RehearsalStage::Late,
            }
        };
        timeout(deadline, find_stage).await.unwrap_or(RehearsalStage::Late)
    }
}
