//! Raises the cluster's [`CommandLevel`], and keeps commands above it out of the log.

use std::convert::Infallible;
use std::ops::Deref;
use std::sync::Arc;

use xorcast_control::{Command, CommandLevel, Response};
use xorcast_raft::Proposer;
use xorcast_raft::RaftNode;

use crate::health::Health;
use crate::peers::Peers;
use crate::surveys::Surveys;
use crate::venue::SharedVenue;

/// A [`Proposer`] that rejects the commands above the committed level. That level never decreases, so the local state suffices.
pub struct CheckedProposer {
    pub proposer: Proposer<SharedVenue>,
    pub venue: Arc<SharedVenue>,
}

impl CheckedProposer {
    pub fn submit_command(&self, command: &Command, completion: impl FnOnce(Option<Response>) + Send + 'static) {
        match self.find_rejection(command) {
            None => self.proposer.submit_command(command, completion),
            rejection => completion(rejection),
        }
    }

    pub async fn commit_command(&self, command: &Command) -> Option<Response> {
        match self.find_rejection(command) {
            None => self.proposer.commit_command(command).await,
            rejection => rejection,
        }
    }

    fn find_rejection(&self, command: &Command) -> Option<Response> {
        let level = *self.venue.command_level.lock();
        level.check_command(command).err().map(Response::Rejected)
    }
}

impl Deref for CheckedProposer {
    type Target = Proposer<SharedVenue>;

    fn deref(&self) -> &Self::Target {
        &self.proposer
    }
}

/// The leader commits the level that all replicas report.
pub async fn raise_command_level(
    health: &Health,
    surveys: &Surveys,
    peers: &Peers,
    raft: &RaftNode<SharedVenue>,
    proposer: &CheckedProposer,
) -> Infallible {
    let mut replica_surveys = surveys.replicas.subscribe();
    loop {
        _ = replica_surveys.changed().await;
        let level = CommandLevel::find_common_level(
            replica_surveys.borrow().0.iter().map(|sample| Some(sample.as_ref().ok()?.report.command_level)),
        );
        let is_leader = raft.get_status().leader == Some(peers.own_index);
        let is_ready = health.view.borrow().is_ready;
        if is_leader && is_ready && level > *proposer.venue.command_level.lock() {
            tracing::info!(level = u32::from(level), "raising the command level");
            proposer.commit_command(&Command::RaiseCommandLevel(level)).await;
        }
    }
}
