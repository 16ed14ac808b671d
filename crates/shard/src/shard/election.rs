//! When a follower gives up on its leader.
//!
//! A broken connection, or a heartbeat in which the leader no longer claims the shard, is acted on at
//! once. Silence is given longer, since a busy machine is silent too. How much longer depends on how late
//! the leader's heartbeats and entries, and this node's own timers, have recently been. Either way a campaign begins
//! with pre-votes, which the other follower grants only once it has given up as well. It does so no later than it would
//! on a punctual link, so one late follower does not hold an election up.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::Message;
use runnel_cluster::peer::{Lead, Report};
use runnel_model::config::{HEARTBEAT, SHORTEST_SILENCE, SILENCE, TICK};
use runnel_model::ids::ReplicaId;
use runnel_model::summary::LogEnd;
use runnel_model::time::Instant;
use runnel_proto::NodeId;

use super::Shard;
use crate::context::{Context, NodeEvent, Peer, ReadContext, election_timeout};

/// Each replica further down the shard's list of nodes waits this much longer, so that votes don't split.
const STAGGER: Duration = Duration::from_millis(50);
/// How long an election is given, at first. It needs two syncs in a row.
const ELECTION: Duration = Duration::from_millis(250);
/// That doubles with each election that fails, up to this much, and up to half as much again at random. The fault may
/// end at any moment, and promise 11 then leaves 10 s.
const LONGEST_ELECTION: Duration = Duration::from_secs(4);

/// What an election is given besides, if it needs a node whose disk or witnesses are slow.
const SLOW_VOTE: Duration = Duration::from_secs(3);
/// While the disks that an election needs keep writes waiting for this long or more, it is given that time too.
const VERY_SLOW_VOTE: Duration = Duration::from_secs(1);

/// How long a request for a pre-vote waits for this replica to give up on its leader too.
const PRE_VOTE_LIFETIME: Duration = HEARTBEAT.saturating_mul(2);

/// A request for a pre-vote that has not been answered.
pub struct PreVoteRequest {
    message: Message,
    arrived_at: Instant,
}

/// The last leader that a replica has given up for its silence.
#[derive(Clone, Copy)]
pub struct SilentLeader {
    node: NodeId,
    term: u64,
    given_up_at: Instant,
}

#[derive(Default)]
pub struct ElectionTimer {
    leader_heard_at: Option<Instant>,
    campaign_at: Instant,
    /// Pre-votes asked for, and elections begun, since there last was a leader.
    campaigns: u32,
    elections: u32,
    /// It has put off its own campaign for another's. It does so once for each election, since the other may be unable to win.
    has_yielded: bool,
    handed_over: bool,
    /// `campaign_at` is the end of an election that may yet be won.
    awaits_votes: bool,
    /// When the first election began since there last was a leader.
    pub began_at: Option<Instant>,
    /// The node whose election this replica waits for.
    candidate: Option<NodeId>,
    /// The others that stand in this replica's own election, and whether one has a better log or else a lower id.
    rivals: Vec<ReplicaId>,
    has_better_rival: bool,
}

impl ElectionTimer {
    pub fn has_leader(&self) -> bool {
        self.leader_heard_at.is_some()
    }

    /// When the next campaign begins, unless there is a leader.
    pub fn campaign_due(&self) -> Option<Instant> {
        (!self.has_leader()).then_some(self.campaign_at)
    }

    pub fn heard_leader(&mut self, now: Instant) {
        *self = ElectionTimer { leader_heard_at: Some(now), ..ElectionTimer::default() };
    }

    /// An election is under way, and must be given time to end.
    pub fn await_election(&mut self, handed_over: bool, round_trip: Duration, cx: &mut Context) {
        let patience = LONGEST_ELECTION.min((ELECTION + round_trip) * (1 << self.elections.min(4)));
        self.campaign_at = cx.now + patience + jitter(patience.min(LONGEST_ELECTION / 2), cx);
        self.began_at.get_or_insert(cx.now);
        (self.elections, self.awaits_votes) = (self.elections + 1, true);
        (self.leader_heard_at, self.handed_over, self.has_yielded) = (None, handed_over, false);
        (self.candidate, self.rivals, self.has_better_rival) = (None, Vec::new(), false);
    }

    /// The election that is under way cannot be won.
    fn campaign_now(&mut self, now: Instant) {
        (self.leader_heard_at, self.campaign_at, self.handed_over) = (None, now, false);
        self.awaits_votes = false;
    }

    /// This replica leads. Says whether it was asked to.
    pub fn won(&mut self) -> bool {
        std::mem::take(self).handed_over
    }
}

fn jitter(span: Duration, cx: &mut Context) -> Duration {
    Duration::from_micros(cx.local.random() % span.as_micros() as u64)
}

/// Whether a node is this one, or has been heard from within the longest election timeout.
fn is_there(node: NodeId, cx: ReadContext) -> bool {
    let is_heard = |peer: &Peer| peer.heard_within(cx.now, SILENCE + peer.round_trips.slow_link_allowance());
    node == cx.view.node || cx.view.peers.all.get(&node).is_some_and(is_heard)
}

impl Shard {
    pub(super) fn lose_leader(&mut self, cx: ReadContext) {
        self.await_turn(self.consensus.leader().map(ReplicaId::node), cx);
    }

    /// Has this replica campaign when its turn comes among the shard's nodes, apart from the one that is `lost`.
    fn await_turn(&mut self, lost: Option<NodeId>, cx: ReadContext) {
        let nodes = cx.view.cluster.shard(self.shard).into_iter().flat_map(|shard| shard.node_ids());
        let rank =
            nodes.filter(|&node| Some(node) != lost).position(|node| node == cx.view.node).unwrap_or(3);
        self.election_timer = ElectionTimer {
            campaign_at: cx.now + self.stagger(cx) * rank as u32,
            ..ElectionTimer::default()
        };
    }

    fn stagger(&self, cx: ReadContext) -> Duration {
        STAGGER + 2 * self.prompt_link_delay(cx).unwrap_or_else(|| self.link_delay(cx))
    }

    /// What slow links and slow disks add to an election.
    pub(super) fn election_delay(&self, cx: ReadContext) -> Duration {
        match self.prompt_link_delay(cx) {
            Some(delay) if !cx.view.health.declines_leadership => delay,
            _ => self.link_delay(cx) + SLOW_VOTE,
        }
    }

    /// How much longer the running election is given, because its votes wait for very slow disks. A vote that is not yet
    /// durable has waited no longer than its disk's oldest write, so no election is given up for its syncs alone. The
    /// next would need as many. This goes by the present waits, so it ends when the disks recover.
    fn vote_sync_delay(&self, cx: ReadContext) -> Duration {
        let wait = |id: &ReplicaId| cx.view.peers.all[&id.node()].health.write_wait_millis;
        let others = self.voters().filter(|id| id.node() != cx.view.node && is_there(id.node(), cx));
        let mut quickest = Vec::from_iter(others);
        quickest.sort_by_key(wait);
        quickest.insert(0, self.id());
        let needed = (2..=quickest.len()).find(|&count| self.is_majority(&quickest[..count], None));
        let slowest_needed = needed.map_or(0, |count| wait(&quickest[count - 1]));
        [cx.view.health.write_wait_millis, slowest_needed]
            .into_iter()
            .map(|millis| Duration::from_millis(millis.into()))
            .filter(|&wait| wait >= VERY_SLOW_VOTE)
            .sum()
    }

    /// Whether the voters that this replica hears from, itself included, are a majority without `absent`.
    fn has_majority_without(&self, absent: &[ReplicaId], cx: ReadContext) -> bool {
        let counts = |id: &ReplicaId| !absent.contains(id) && is_there(id.node(), cx);
        self.is_majority(&self.voters().filter(counts).collect::<Vec<_>>(), None)
    }

    /// Call when a request for a vote has changed this replica's term or vote.
    pub(super) fn vote_requested(&mut self, candidate: ReplicaId, cx: &mut Context) {
        let is_granted = self.consensus.vote().for_replica == candidate.0;
        if is_granted || self.has_majority_without(&[self.id()], cx.read()) {
            self.election_timer.await_election(false, self.election_delay(cx.read()), cx);
            self.election_timer.candidate = Some(candidate.node());
        } else {
            // The candidate cannot win without this vote, and this replica has the better log.
            self.election_timer.campaign_now(cx.now);
        }
    }

    /// Another replica stands in the same term as this one. Once that leaves no majority, the best of the candidates
    /// begins the next election at once, and the others go on waiting.
    pub(super) fn rival_stands(&mut self, rival: ReplicaId, their_log: LogEnd, cx: ReadContext) {
        if self.election_timer.has_leader()
            || self.consensus.leads()
            || self.election_timer.rivals.contains(&rival)
        {
            return;
        }
        let own_log = LogEnd { term: self.consensus.last_term(), index: self.consensus.last_index() };
        self.election_timer.rivals.push(rival);
        self.election_timer.has_better_rival |= (their_log, self.id()) > (own_log, rival);
        if !self.election_timer.has_better_rival
            && !self.has_majority_without(&self.election_timer.rivals, cx)
        {
            self.election_timer.campaign_now(cx.now);
        }
    }

    /// The node has just begun to serve. The heartbeats that it has had say whether there is a leader.
    pub fn begin(&mut self, cx: &mut Context) {
        self.lose_leader(cx.read());
        // Nodes that start together begin to serve a moment apart, and one that is not serving yet drops a request.
        self.election_timer.campaign_at += TICK + (self.election_timer.campaign_at - cx.now);
    }

    /// When it gives up on its leader, unless it hears from it.
    pub fn gives_up_at(&self, cx: ReadContext) -> Option<Instant> {
        let heard_at = self.election_timer.leader_heard_at?;
        let latest = heard_at + SILENCE;
        let Some((node, peer)) =
            self.consensus.leader().and_then(|it| cx.view.peers.all.get_key_value(&it.node()))
        else {
            return Some(latest);
        };
        // Other shards' traffic shows that the leader's node is alive, though not that it still leads this shard.
        let signs = cx.local.signs_of_life(*node);
        let alive_at = heard_at.max(signs.last_at);
        let lateness = peer.lateness.longest().max(cx.view.lateness.longest());
        let mut timeout = election_timeout(lateness, signs.longest_gap(alive_at));
        // A leader's own lateness lengthens both followers' timeouts. If the other has given up, what lengthened this one
        // was this node or its link, as when it has just caught up.
        if self.pre_vote_request.as_ref().is_some_and(|it| cx.now < it.arrived_at + PRE_VOTE_LIFETIME) {
            timeout = timeout.min(SHORTEST_SILENCE);
        }
        let on_a_quick_link = latest.min(alive_at + timeout.max(cx.view.timeout_floor.timeout(cx.now)));
        Some(on_a_quick_link + peer.round_trips.slow_link_allowance())
    }

    /// Whether this replica has given `node` up for its silence since then, and an election has followed. None does if
    /// the other follower still hears that leader.
    pub fn has_replaced(&self, node: NodeId, since: Instant) -> bool {
        self.silent_leader
            .is_some_and(|it| it.node == node && it.given_up_at >= since && it.term < self.consensus.term())
    }

    /// Two followers never notice a failure at quite the same moment, so the later one keeps the other's request.
    pub(super) fn pre_vote_requested(&mut self, message: Message, cx: &mut Context) {
        if !self.consensus.leads() {
            self.pre_vote_request = Some(PreVoteRequest { message, arrived_at: cx.now });
            self.watch_leader(cx);
        }
    }

    /// Answers the request for a pre-vote, if there is one, and lets the replica with the better log campaign first.
    fn answer_pre_vote_request(&mut self, cx: ReadContext) {
        let Some(PreVoteRequest { message, arrived_at }) = self.pre_vote_request.take() else { return };
        // A node whose disk hangs could not follow a pre-vote with its vote, and would only spoil a running election.
        let would_spoil = cx.view.hung_sync.is_some() && self.election_timer.elections > 0;
        if cx.now >= arrived_at + PRE_VOTE_LIFETIME || would_spoil {
            return;
        }
        let (own_log, their_log) =
            ((self.consensus.last_term(), self.consensus.last_index()), (message.log_term, message.index));
        let goes_first = own_log == their_log && self.id().0 < message.from;
        let is_late = message.term <= self.consensus.term();
        self.consensus.step(message);
        if own_log > their_log {
            if self.election_timer.elections == 0 {
                self.election_timer.campaign_at = cx.now;
            }
            return;
        }
        // Two that ask at the same time grant each other's requests, and would split the vote unless one withdrew.
        // A late request from the last election must not use up the one time that this replica does so.
        let is_asking = self.consensus.role() == StateRole::PreCandidate;
        if is_late || is_asking && goes_first || std::mem::replace(&mut self.election_timer.has_yielded, true)
        {
            return;
        }
        let mut pause = self.stagger(cx);
        if is_asking {
            self.consensus.step_down(0);
            // The answers to its own request must pass unused, and the link may be slower than it was last measured.
            pause = pause.max(SILENCE);
        }
        self.election_timer.campaign_at = self.election_timer.campaign_at.max(cx.now + pause);
    }

    pub(super) fn watch_leader(&mut self, cx: &mut Context) {
        let is_in_pause_grace = cx.now < cx.view.pause_grace_until;
        if !is_in_pause_grace && self.gives_up_at(cx.read()).is_some_and(|at| cx.now >= at) {
            let silence = self.election_timer.leader_heard_at.map(|at| cx.now - at).unwrap_or_default();
            tracing::info!(shard = self.shard.0, ?silence, "the leader has fallen silent");
            if let Some(leader) = self.consensus.leader() {
                cx.out.emit(NodeEvent::LeaderSuspected(leader.node()));
                self.silent_leader = Some(SilentLeader {
                    node: leader.node(),
                    term: self.consensus.term(),
                    given_up_at: cx.now,
                });
            }
            self.lose_leader(cx.read());
        }
        if self.election_timer.has_leader() || self.is_repairing() {
            return;
        }
        if let Some(candidate) =
            self.election_timer.candidate.filter(|&node| !is_in_pause_grace && !is_there(node, cx.read()))
        {
            let patience_ends_at = self.election_timer.campaign_at;
            self.await_turn(Some(candidate), cx.read());
            self.election_timer.campaign_at = self.election_timer.campaign_at.min(patience_ends_at);
        }
        self.answer_pre_vote_request(cx.read());
        if is_in_pause_grace
            || cx.now < self.election_timer.campaign_at
            // The sync that is under way has the replica advanced, and the campaign begins then.
            || !self.consensus.is_log_durable()
            || self.election_timer.awaits_votes
                && cx.now < self.election_timer.campaign_at + self.vote_sync_delay(cx.read())
        {
            return;
        }
        self.election_timer.awaits_votes = false;
        self.consensus.campaign();
        self.redate_if_first_of_generation();
        let pause = TICK * (2 << self.election_timer.campaigns.min(2));
        // Not at the very moment at which the next in the list begins.
        self.election_timer.campaign_at = cx.now + TICK / 2 + pause + jitter(pause, cx);
        self.election_timer.campaigns += 1;
    }

    /// Call when Raft may have gone on from pre-votes to an election.
    pub(super) fn note_candidacy(&mut self, before: StateRole, cx: &mut Context) {
        if before == StateRole::PreCandidate && self.consensus.role() == StateRole::Candidate {
            self.election_timer.await_election(false, self.election_delay(cx.read()), cx);
        }
    }

    /// A node's connection has broken, or its heartbeat has no claim to this shard.
    pub fn node_lost(&mut self, node: NodeId, cx: &mut Context) {
        if !self.consensus.leads()
            && self.election_timer.has_leader()
            && self.consensus.leader().is_some_and(|leader| leader.node() == node)
        {
            self.lose_leader(cx.read());
            self.watch_leader(cx);
        }
    }

    /// Takes a node's heartbeat that has no report on this shard.
    pub fn reported_none(&mut self, from: NodeId, cx: &mut Context) {
        if self.consensus.leads() && self.member_nodes().any(|node| node == from) {
            self.followers.without_replica.insert(from);
        }
        self.node_lost(from, cx);
    }

    /// Takes a node's report on its replica of this shard, made after `moment` if that is known.
    pub fn reported(&mut self, from: NodeId, report: Report, moment: Option<Instant>, cx: &mut Context) {
        let (replica, term) = (ReplicaId(report.replica), self.consensus.term());
        self.followers.without_replica.remove(&from);
        match report.lead {
            Some(lead) if report.term >= term && replica.node() == from => {
                let (applied, led_at) = (self.state.summary.index, self.followers.majority_at());
                let committed = lead.commit.max(lead.committed_beyond);
                self.log_distance.observe(committed, self.consensus.last_index(), led_at, cx.now);
                self.apply_distance.observe(committed, applied, led_at, cx.now);
                self.apply_lag.observe(&report, applied, cx.now);
                let in_copy = if report.is_whole() { lead.commit } else { 0 };
                self.see_copy(replica, in_copy);
                self.expect_log_only_after(Some(in_copy), cx.read());
                self.led(replica, report.term, lead, cx)
            }
            // A member in a later term ignores this leader, and only an election brings it back.
            _ if report.term > term
                && self.consensus.leads()
                && self.consensus.followers().any(|follower| follower.id == replica) =>
            {
                let is_handing_over = self.followers.is_handing_over(term);
                self.consensus.step_down(report.term);
                if is_handing_over {
                    // This is the successor's election. Its heartbeat has overtaken its request, which waits for a sync.
                    self.election_timer.await_election(false, self.election_delay(cx.read()), cx);
                } else {
                    self.lose_leader(cx.read());
                }
            }
            // One from an earlier term may have been overtaken by the appends of its sender's new term.
            None if report.term >= term || self.consensus.leader() != Some(replica) => {
                self.node_lost(from, cx)
            }
            _ => {}
        }
        self.repair_reported(from, &report, cx);
        self.track_role(cx);
        if self.consensus.leads() {
            self.follower_reported(from, report, moment, cx);
        }
    }

    fn led(&mut self, leader: ReplicaId, term: u64, lead: Lead, cx: &mut Context) {
        let is_member = lead.to == self.id().0;
        if is_member && term == self.consensus.term() && lead.matched > self.last_confirmable() {
            let why = format!("shard {}: the log lacks entries that this node has confirmed", self.shard);
            return cx.out.emit(NodeEvent::Distrusted(why));
        }
        // What the leader has matched is in this log only if that was confirmed in the present term.
        let commit =
            if is_member && term == self.consensus.term() { lead.commit.min(lead.matched) } else { 0 };
        self.consensus.follow(leader, term, if self.has_log() { commit } else { 0 });
        if is_member {
            self.demand.hear(lead.catch_up, cx.now);
        }
        self.election_timer.heard_leader(cx.now);
        self.leases.grant(term, lead.lease_until_micros, Duration::from_micros(lead.lease_micros), cx.now);
        self.everywhere = lead.everywhere;
        if is_member && lead.starts_after != 0 {
            self.out_of_reach(leader.node(), lead.starts_after, cx);
        }
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Member;

    use super::*;
    use crate::context::Fixture;

    #[test]
    fn elections_that_fail_over_slow_links_leave_time_for_another_within_promise_11() {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let mut fixture = Fixture::new(NodeId(1), cluster, Instant::ZERO);
        let mut election_timer = ElectionTimer::default();
        for _ in 0..100 {
            election_timer.await_election(false, SILENCE, &mut fixture.context());
            assert!(election_timer.campaign_at <= Instant::from_secs(6), "{:?}", election_timer.campaign_at);
        }
    }
}
