//! Polls the other servers, and executes the steps of [`crate::recovery_plan`].

use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::{EntryPayload, Membership};
use tokio::time::{Instant, sleep, timeout};
use xorcast_archive::{ArchiveStatus, Generation, fetch_log, fetch_status, raise_timeline};
use xorcast_proto::ReplicaIndex;

use crate::election::{MAX_CAMPAIGN_PAUSE, run_election_timer};
use crate::lineage::{Lineage, Timeline, Witness};
use crate::metrics::wait_for_metrics;
use crate::network::{CONTROL_TIMEOUT, Request};
use crate::node::RaftNode;
use crate::obstacle::Obstacle;
use crate::recovery_plan::{Poll, ReplicaPosition, Step};
use crate::replay::DecodedLog;
use crate::storage::{LogState, Mutation, Raft, StateMachine};
use crate::types::{Application, Entry, LogId, Vote};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// For the connection and for the response.
const POSITION_TIMEOUT: Duration = CONTROL_TIMEOUT.saturating_mul(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// A timeline without some server begins only after this time, because hosts boot at different speeds.
const ABSENCE_DELAY: Duration = Duration::from_secs(2);
/// The only replica of a configuration waits this long with an unchecked disk, which can have lost a later configuration.
/// Added replicas connect to it again after at most a second, and their handshake can take another.
const GREETING_DELAY: Duration = Duration::from_secs(2);
/// Below its log floor, a replica repeats its recovery after this time without a leader or a new vote. The floor's holder can be gone.
const FLOOR_TIMEOUT: Duration = Duration::from_secs(10);
/// A replica that runs Raft polls the others at most this often.
const MONITOR_INTERVAL: Duration = Duration::from_millis(200);

impl<A: Application> RaftNode<A> {
    /// Returns once the replica may run Raft, or `false` if it must restart first.
    pub(crate) async fn recover_log(&self, machine: &mut StateMachine<A>) -> io::Result<bool> {
        let (mut needs_incarnation, mut warned_at) = (!self.log_store.is_current(), Instant::now());
        let mut incomplete_since = None;
        if needs_incarnation && self.network.count_replicas() == 1 {
            sleep(GREETING_DELAY).await;
        }
        loop {
            if !self.log_store.is_current() && self.network.transport.has_added_replicas() {
                return std::future::pending().await;
            }
            if std::mem::take(&mut needs_incarnation) || self.is_superseded() {
                self.log_store.commit_mutations(vec![Mutation::SetCurrent(false)]).await?;
                self.log_store.update_lineage(|lineage| lineage.incarnations.advance_own(self.get_own_index())).await?;
            }
            if let Some(timeline) = self.log_store.get_lineage().next_timeline {
                self.enter_timeline(timeline).await?;
            }
            let mut poll = self.poll_replicas().await?;
            let mut step = poll.select_step(self.log_store.is_current());
            if step == Step::PollArchives {
                poll.archives = Some(self.poll_archives(|index| fetch_status(&*self.origins, index)).await);
                step = poll.select_step(self.log_store.is_current());
            }
            tracing::debug!(?step, "recovery");
            let obstacles = poll.list_obstacles(&step);
            if !obstacles.is_empty() && warned_at.elapsed() >= WARNING_INTERVAL {
                warned_at = Instant::now();
                obstacles.iter().for_each(|obstacle| tracing::warn!("{obstacle}. {}", obstacle.describe_remedy()));
            }
            *self.obstacles.lock() = obstacles;
            if !matches!(step, Step::CreateTimeline { is_complete: false, .. }) {
                incomplete_since = None;
            }
            match step {
                _ if self.is_superseded() => continue,
                Step::Wait(_) | Step::PollArchives => {}
                Step::RefuseEmptyCluster { evidence } => return Err(self.refuse_empty_cluster(&evidence)),
                Step::CreateGeneration(generation, timeline) => {
                    self.create_generation(machine, *generation, timeline).await?
                }
                Step::AbandonLog => {
                    tracing::warn!("the data directory is of a generation that has been replaced");
                    let abandon = |lineage: &mut Lineage| {
                        *lineage = Lineage { is_abandoned: true, is_replaced: true, ..Lineage::default() }
                    };
                    return self.log_store.update_lineage(abandon).await.map(|()| false);
                }
                Step::EnterGeneration(generation, timeline) => self.enter_generation(*generation, timeline).await?,
                Step::CreateTimeline { is_complete: false, .. }
                    if incomplete_since.get_or_insert_with(Instant::now).elapsed() < ABSENCE_DELAY => {}
                Step::CreateTimeline { timeline, .. } => {
                    tracing::info!(timeline = timeline.id, "no majority is active; beginning a timeline");
                    self.enter_timeline(timeline).await?;
                }
                Step::EnterTimeline(timeline) => self.enter_timeline(timeline).await?,
                Step::CommitBarrier { leader, floor } => {
                    let client = self.network.create_client(ReplicaIndex(leader as u8));
                    if let Ok(log_id) = client.send_request::<LogId>(Request::CommitBarrier).await {
                        let vote = Some(Vote { leader_id: log_id.leader_id, committed: false });
                        return self
                            .adopt_floor(floor.merge(LogState { vote, last_log_id: Some(log_id) }))
                            .await
                            .map(|()| true);
                    }
                }
                Step::RaiseArchiveTimelines => {
                    let lineage = self.log_store.get_lineage();
                    let (generation_id, id) = (lineage.get_generation_id().unwrap_or_default(), lineage.timeline.id);
                    self.poll_archives(|index| raise_timeline(&*self.origins, index, generation_id, id)).await;
                }
                Step::ReplayArchive { origin_index } => {
                    if !self.replay_archive(machine, origin_index).await? {
                        return Ok(false);
                    }
                }
                Step::AddVoters => self.add_voters().await?,
                Step::Start { floor } => return self.adopt_floor(floor).await.map(|()| true),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Enables campaigning once the log has reached the floor. Returns when the replica must restart and recover again.
    pub(crate) async fn monitor_recovery(&self, raft: &Raft<A>) -> io::Result<()> {
        tokio::select! {
            result = self.finish_recovery(raft) => result,
            result = self.wait_until_displaced() => result,
        }
    }

    pub(crate) fn get_position(&self) -> ReplicaPosition {
        ReplicaPosition {
            is_active: (self.raft.get().is_some() || self.log_store.is_current()) && !self.is_superseded(),
            leader: self.find_working_leader(),
            log: self.log_store.get_state(),
            lineage: self.log_store.get_lineage(),
            restore: self.restore_files.get_summary(),
            marker: self.restore_files.get_marker(),
            config_revision: self.config_revision,
            replica_count: self.network.count_replicas(),
            voter_count: self.count_voters(),
        }
    }

    /// Returns whether this replica has used another data directory since it last used this one.
    pub(crate) fn is_superseded(&self) -> bool {
        let incarnations = self.log_store.get_lineage().incarnations;
        incarnations.is_superseded(self.get_own_index(), incarnations.own)
    }

    /// Makes all replicas restart in a timeline above `min_term`. With a `witness`, they stay stopped.
    pub(crate) async fn request_timeline(&self, min_term: u64, witness: Option<Witness>) -> io::Result<()> {
        let vote_term = self.log_store.get_state().vote.map_or(0, |vote| vote.leader_id.term);
        let set_timeline = |lineage: &mut Lineage| {
            let id = Timeline::generate_id(min_term.max(vote_term).max(lineage.timeline.id));
            if lineage.next_timeline.as_ref().is_none_or(|next| next.witness.is_none()) {
                lineage.next_timeline = Some(Timeline { id, witness, incarnations: vec![], ..lineage.timeline });
            }
        };
        self.log_store.update_lineage(set_timeline).await
    }

    /// Handles a log that the cluster's history lacks a part of, given whether the history has its confirmed position.
    pub(crate) async fn record_divergence(&self, has_confirmed_position: bool, history_term: u64) -> io::Result<()> {
        if has_confirmed_position {
            tracing::warn!("the cluster has continued without unconfirmed writes of this replica");
            self.log_store.update_lineage(|lineage| lineage.is_abandoned = true).await
        } else {
            tracing::error!("{}", Obstacle::ReplicaConflict(self.get_own_index()));
            let witness = Witness::Replica {
                index: self.get_own_index(),
                directory_id: self.log_store.get_lineage().directory_id,
            };
            self.request_timeline(history_term, Some(witness)).await
        }
    }

    async fn poll_replicas(&self) -> io::Result<Poll> {
        let own_index = self.get_own_index();
        let fetch_position = async |index: usize| {
            let client = Some(self.network.create_client(ReplicaIndex(index as u8))).filter(|_| index != own_index)?;
            // A replica whose disk stalls reports progress, but must count as absent. Its write outlasts the request.
            let result = timeout(POSITION_TIMEOUT, client.send_request::<ReplicaPosition>(Request::GetPosition)).await;
            let result = result.map_err(io::Error::from).flatten();
            let result =
                result.inspect_err(|error| tracing::debug!(replica = index, %error, "cannot read the position"));
            // A replica that has not restarted with the added ones can still commit among the earlier voters.
            result.ok().filter(|position| position.replica_count >= self.network.count_replicas())
        };
        let mut replicas = join_all((0..self.network.count_replicas()).map(fetch_position)).await;
        for ReplicaPosition { lineage: other, .. } in replicas.iter().flatten() {
            let record =
                |lineage: &mut Lineage| lineage.record_incarnations(other.get_generation_id(), &other.incarnations);
            self.log_store.update_lineage(record).await?;
        }
        replicas[own_index] = Some(self.get_position());
        Ok(Poll { own_index, replicas, archives: None })
    }

    async fn poll_archives<F>(&self, send_request: impl Fn(usize) -> F) -> Vec<Option<ArchiveStatus>>
    where
        F: Future<Output = io::Result<ArchiveStatus>>,
    {
        let requests = (0..self.origins.count_servers()).map(|index| timeout(CONTROL_TIMEOUT, send_request(index)));
        join_all(requests).await.into_iter().map(|result| result.ok()?.ok()).collect()
    }

    /// An empty cluster would displace the real directories, for example those of volumes that are not mounted yet.
    fn refuse_empty_cluster(&self, evidence: &str) -> io::Error {
        // `xorcast restore` requires an empty directory.
        _ = self.restore_files.remove_empty_log();
        io::Error::other(format!(
            "no replica has state, but {evidence}. Restart the replicas on their data directories, or run `xorcast restore` \
             for this one. To begin an empty cluster, set `revision = 0` for every replica, and move the subdirectory \
             `archive` of every origin's data directory away"
        ))
    }

    /// The others enter the generation only once this replica has a log, so an interrupted creation has no effect.
    async fn create_generation(
        &self,
        machine: &mut StateMachine<A>,
        generation: Generation,
        timeline: Timeline,
    ) -> io::Result<()> {
        let (leader_id, has_log) =
            (Vote::new(timeline.id, 0).leader_id, self.log_store.get_state().last_log_id.is_some());
        tracing::info!(is_upgrade = has_log, is_restore = generation.restored_at.is_some(), "beginning {generation}");
        self.enter_generation(generation, timeline).await?;
        if has_log {
            Ok(())
        } else if let Some(snapshot) = self.restore_files.read_snapshot()? {
            let index = snapshot.meta.last_log_id.map_or(0, |log_id| log_id.index + 1);
            machine.restore_snapshot(snapshot).await?;
            machine.begin_history(LogId::new(leader_id, index));
            self.replace_log(machine).await
        } else {
            // `Raft::initialize` appends the same entry, but requires term 0.
            self.log_store.commit_mutations(vec![self.build_membership(LogId::new(leader_id, 0))]).await
        }
    }

    /// The entry has this replica's node ID and the timeline's first term, so no other entry has its log ID.
    async fn add_voters(&self) -> io::Result<()> {
        tracing::info!(replica_count = self.network.count_replicas(), "adding the new replicas to the voters");
        let (vote, log) = (Vote::new(self.get_timeline(), self.get_own_index() as u64), self.log_store.get_state());
        let log_id = LogId::new(vote.leader_id, log.last_log_id.map_or(0, |log_id| log_id.index + 1));
        let vote = (Some(vote) > log.vote).then_some(Mutation::SaveVote(vote));
        self.log_store.commit_mutations(vote.into_iter().chain([self.build_membership(log_id)]).collect()).await
    }

    fn build_membership(&self, log_id: LogId) -> Mutation {
        let voter_ids = (0..self.network.count_replicas() as u64).collect();
        let payload = EntryPayload::Membership(Membership::new_with_defaults(vec![voter_ids], []));
        Mutation::Append(vec![Entry { log_id, payload }])
    }

    fn count_voters(&self) -> usize {
        match self.raft.get() {
            Some(raft) => raft.metrics().borrow_watched().membership_config.voter_ids().count(),
            None => self.log_store.count_voters().unwrap_or_else(|| self.loaded_voter_count.load(Ordering::Relaxed)),
        }
    }

    /// The vote of another generation is void, and can exceed this one's terms.
    async fn enter_generation(&self, generation: Generation, timeline: Timeline) -> io::Result<()> {
        self.log_store.commit_mutations(vec![Mutation::SetCurrent(false), Mutation::SaveVote(Vote::new(0, 0))]).await?;
        let enter = |lineage: &mut Lineage| {
            lineage.is_replaced &= !generation.initial_directory_ids.contains(&lineage.directory_id);
            (lineage.generation, lineage.timeline, lineage.next_timeline) = (Some(generation), timeline, None);
        };
        self.log_store.update_lineage(enter).await
    }

    async fn enter_timeline(&self, timeline: Timeline) -> io::Result<()> {
        let enter = |lineage: &mut Lineage| {
            lineage.next_timeline.take_if(|next| next.id <= timeline.id);
            if timeline.id > lineage.timeline.id {
                lineage.timeline = timeline;
            }
        };
        self.log_store.update_lineage(enter).await
    }

    /// Returns `false` if the replica must restart.
    async fn replay_archive(&self, machine: &mut StateMachine<A>, origin_index: usize) -> io::Result<bool> {
        let generation = self.get_generation();
        let log = fetch_log(&*self.origins, origin_index).await.and_then(|log| {
            match log.status.get_position_in(&generation) {
                Some(_) => DecodedLog::from_archive(&log),
                None => Err(io::Error::other("it has been emptied")),
            }
        });
        let log = log.inspect_err(|error| tracing::warn!(origin_index, %error, "cannot read the log archive"));
        let Some(log) = log.ok().filter(|log| Some(log.last_log_id) > self.log_store.get_state().last_log_id) else {
            return Ok(true);
        };
        let is_lost = |log_id: LogId| log_id <= log.last_log_id && !log.history.contains(log_id);
        let is_confirmed_lost = self.log_store.get_progress().confirmed.is_some_and(is_lost);
        if is_confirmed_lost || machine.get_last_applied().is_some_and(is_lost) {
            return self.record_divergence(!is_confirmed_lost, log.last_log_id.leader_id.term).await.map(|()| false);
        }
        tracing::warn!(
            origin_index,
            log_index = log.last_log_id.index,
            "an archive is ahead of every log; replaying it"
        );
        log.apply_to(machine).await?;
        self.replace_log(machine).await.map(|()| true)
    }

    /// Makes the applied state the replica's whole log. After a crash between the two writes, `load_state` repeats the second.
    async fn replace_log(&self, machine: &mut StateMachine<A>) -> io::Result<()> {
        machine.save_snapshot().await?;
        self.loaded_voter_count.store(machine.count_voters(), Ordering::Relaxed);
        self.log_store.skip_to(machine.get_last_applied()).await
    }

    async fn adopt_floor(&self, floor: LogState) -> io::Result<()> {
        let timeline_vote = Vote::new(self.get_timeline(), 0);
        // The vote is adopted as uncommitted: a committed vote for this replica would state that it leads.
        let vote = floor.vote.map(|vote| Vote { committed: false, ..vote }).filter(|&vote| vote > timeline_vote);
        let vote = vote.unwrap_or(timeline_vote);
        if Some(vote) > self.log_store.get_state().vote {
            self.log_store.commit_mutations(vec![Mutation::SaveVote(vote)]).await?;
        }
        *self.log_floor.lock() = floor.last_log_id;
        self.restore_files.remove_files()
    }

    async fn finish_recovery(&self, raft: &Raft<A>) -> io::Result<()> {
        let replica_count = self.network.count_replicas();
        let mut deadline = Instant::now() + FLOOR_TIMEOUT;
        let mut vote_writes = self.log_store.vote_writes.subscribe();
        while self.log_store.get_state().last_log_id < *self.log_floor.lock() || self.count_voters() != replica_count {
            if self.find_working_leader().is_some() {
                deadline = Instant::now() + FLOOR_TIMEOUT;
                vote_writes.mark_unchanged();
            } else if vote_writes.has_changed().unwrap_or_default() {
                // The candidate's campaigns can pause for this long, and a restart would end its election.
                deadline = Instant::now() + FLOOR_TIMEOUT + MAX_CAMPAIGN_PAUSE;
                vote_writes.mark_unchanged();
            } else if Instant::now() > deadline {
                tracing::warn!("restarting, because no leader has sent the entries that this replica may have lost");
                return self.log_store.commit_mutations(vec![Mutation::SetCurrent(false)]).await;
            }
            sleep(POLL_INTERVAL).await;
        }
        self.log_store.update_lineage(|lineage| lineage.is_replaced = false).await?;
        self.log_store.commit_mutations(vec![Mutation::SetCurrent(true)]).await?;
        *self.log_floor.lock() = None;
        // After an interrupted addition of replicas, a leader can replace the membership entry by its own.
        let truncation = wait_for_metrics(raft, |own| own.membership_config.voter_ids().count() != replica_count);
        tokio::select! {
            never = run_election_timer(raft, self.log_store.vote_writes.subscribe()) => match never {},
            Some(()) = truncation => raft.runtime_config().elect(false),
        }
        self.log_store.commit_mutations(vec![Mutation::SetCurrent(false)]).await
    }

    async fn wait_until_displaced(&self) -> io::Result<()> {
        loop {
            let lineage = self.log_store.get_lineage();
            if self.is_superseded() {
                tracing::warn!(
                    "restarting, because this replica has used another data directory since it last used this one"
                );
                return Ok(());
            } else if lineage.next_timeline.is_some() || lineage.is_abandoned {
                tracing::info!("restarting, because the cluster has left this replica's timeline");
                return Ok(());
            } else if !self.is_poll_due.swap(false, Ordering::Relaxed) {
                sleep(MONITOR_INTERVAL).await;
                continue;
            }
            match self.poll_replicas().await?.select_step(true) {
                Step::EnterTimeline(timeline) => {
                    self.log_store.update_lineage(|lineage| _ = lineage.next_timeline.get_or_insert(timeline)).await?;
                }
                Step::EnterGeneration(..) | Step::AbandonLog => {
                    tracing::info!("restarting, because the cluster has begun another generation");
                    return Ok(());
                }
                _ => sleep(MONITOR_INTERVAL).await,
            }
        }
    }
}
