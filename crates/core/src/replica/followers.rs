//! How a leader looks after the other members: its lease, their progress, and which of them should lead.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use runnel_proto::NodeId;
use runnel_proto::wire::Shard;
use smallvec::SmallVec;

use super::Replica;
use crate::config::{BEAT, Instant, QUORUM_LOST, SILENCE};
use crate::consensus::{APPEND_BYTES, Follower};
use crate::host::{Host, Purpose};
use crate::ids::ReplicaId;
use crate::peer::{Lead, Report};
use crate::storage::{Job, Missing};

/// How many reads for lagging followers a node has under way at once.
const MAX_FETCHES: usize = 4;
/// A handover that takes longer is called off.
const HANDOVER_PATIENCE: Duration = Duration::from_millis(500);
/// A leader hands over no sooner than this after it began, or after its last attempt.
const HANDOVER_PAUSE: Duration = Duration::from_secs(2);
/// A node gets its shards back once it has been fit for this long.
const PROBATION: Duration = Duration::from_secs(3);
/// Or for this long, if the shard's clients have not connected to it. Its peers may reach it while they can't.
const LONELY_PROBATION: Duration = Duration::from_secs(300);
/// Each handover has the shard's holders present their tokens again, and calls wait behind those. So
/// handovers are this far apart, unless a disk is in trouble.
const HANDOVER_GAP: Duration = Duration::from_millis(200);
/// A node that is stopping waits only this long for each hold, so that idle shards go all at once.
const GAP_PER_HOLD: Duration = Duration::from_micros(8);

/// What a leader has heard of one node's replica.
#[derive(Clone, Copy, Default)]
struct Heard {
    replica: ReplicaId,
    at: Instant,
    /// It was in this term at or after then.
    confirmed: Instant,
    /// Its `matched`, and the leader's last index, at its previous report.
    matched: u64,
    owed: u64,
    /// It then had everything that the leader had at the report before.
    keeps_up: bool,
    members_known_at: u64,
    fetching: bool,
}

#[derive(Default)]
pub struct Followers {
    term: u64,
    heard: BTreeMap<NodeId, Heard>,
    /// When a majority was last known to be in this term.
    majority_at: Instant,
    handing_over_until: Option<Instant>,
    handed_over_at: Instant,
}

impl Followers {
    /// Says whether the term is a new one.
    pub fn begin(&mut self, term: u64, now: Instant) -> bool {
        let is_new = self.term != term;
        if is_new {
            *self = Followers { term, majority_at: now, handed_over_at: now, ..Followers::default() };
        }
        is_new
    }

    pub fn is_handing_over(&self, term: u64) -> bool {
        self.term == term && self.handing_over_until.is_some()
    }

    fn of(&self, replica: ReplicaId, now: Instant) -> Option<&Heard> {
        self.heard.get(&replica.node()).filter(|heard| heard.replica == replica && now < heard.at + SILENCE)
    }

    /// The replica that a node has just said it has.
    pub fn replica_on(&self, node: NodeId, now: Instant) -> Option<ReplicaId> {
        self.heard.get(&node).filter(|heard| now < heard.at + 3 * BEAT).map(|heard| heard.replica)
    }

    pub fn keeps_up(&self, replica: ReplicaId, now: Instant) -> bool {
        self.of(replica, now).is_some_and(|heard| heard.keeps_up)
    }

    pub fn members_known_at(&self, replica: ReplicaId) -> u64 {
        let heard = self.heard.get(&replica.node()).filter(|heard| heard.replica == replica);
        heard.map_or(0, |heard| heard.members_known_at)
    }
}

impl Replica {
    /// This replica's part of a beat to `node`.
    pub fn report(&self, node: NodeId) -> Report {
        let lead = self.consensus.leads().then(|| {
            let known = self.followers.heard.get(&node).map(|heard| heard.replica);
            let members = self.consensus.followers().filter(|follower| follower.id.node() == node);
            let mut lead = Lead { everywhere: self.everywhere, ..Lead::default() };
            if let Some(Follower { id, matched, next, .. }) =
                members.max_by_key(|follower| Some(follower.id) == known)
            {
                let base = self.consensus.log().base();
                (lead.to, lead.matched, lead.commit) =
                    (id.0, matched, matched.min(self.consensus.committed()));
                lead.starts_after = if next <= base { base } else { 0 };
            }
            lead
        });
        Report {
            shard: self.shard.0,
            replica: self.id().0,
            term: self.consensus.term(),
            lead,
            members_known_at: self.members_known_at,
        }
    }

    pub(super) fn follower_reported(
        &mut self,
        from: NodeId,
        report: Report,
        moment: Option<Instant>,
        host: &mut Host,
    ) {
        let (replica, last_index) = (ReplicaId(report.replica), self.consensus.last_index());
        let heard = self.followers.heard.entry(from).or_default();
        if heard.replica != replica {
            *heard = Heard { replica, owed: last_index, ..Heard::default() };
        }
        (heard.at, heard.members_known_at) = (host.now, report.members_known_at);
        if let Some(moment) = moment.filter(|_| report.term == self.consensus.term()) {
            heard.confirmed = heard.confirmed.max(moment);
        }
        let follower = self.consensus.followers().find(|follower| follower.id == replica);
        if let Some(Follower { matched, .. }) = follower {
            let is_stuck = matched == heard.matched && matched < heard.owed;
            (heard.keeps_up, heard.matched, heard.owed) = (matched >= heard.owed, matched, last_index);
            if is_stuck {
                self.consensus.probe(replica);
            }
        } else {
            // It may have been a member before, and may be one again.
            (heard.keeps_up, heard.owed) = (false, last_index);
        }
        self.count_confirmations(host);
    }

    fn count_confirmations(&mut self, host: &mut Host) {
        let confirmed = |id: u64| match self.followers.heard.get(&ReplicaId(id).node()) {
            _ if id == self.id().0 => host.now,
            Some(heard) if heard.replica.0 == id => heard.confirmed,
            _ => Instant::ZERO,
        };
        let [old, new] = self.state.summary.majorities().map(|voters| {
            let mut moments: SmallVec<[Instant; 5]> = voters.map(confirmed).collect();
            moments.sort_unstable();
            moments[(moments.len() - 1) / 2]
        });
        let moment = old.min(new);
        self.followers.majority_at = self.followers.majority_at.max(moment);
        if let Some(mut leading) = self.leading(host).filter(|_| moment != Instant::ZERO) {
            leading.confirm(moment);
        }
    }

    /// Tells the leader whether a replica's disk is nearly full, and how much the shard may then log.
    pub(super) fn watch_disks(&mut self, host: &Host) {
        // A disk that hangs never says that it has room again, and the shard can do without it.
        let peers = self.member_nodes().filter_map(|node| host.peers.all.get(&node));
        let counted = peers.filter(|peer| !peer.health.reluctant && peer.heard_within(host.now, SILENCE));
        let full = counted.map(|peer| peer.health).chain([host.health]).filter(|health| health.nearly_full);
        let allowance = full.map(|health| health.shard_allowance).min();
        if let Some(leader) = &mut self.leader {
            leader.set_allowance(allowance, host.now);
        }
    }

    pub(super) fn tend_followers(&mut self, host: &mut Host) {
        let now = host.now;
        self.count_confirmations(host);
        if now >= host.dazed_until.max(self.followers.majority_at + QUORUM_LOST) {
            tracing::warn!(shard = self.shard.0, "a majority is out of reach: stepping down");
            self.consensus.step_down(0);
            self.lose_leader(host);
            self.member_nodes().for_each(|node| host.peers.beat_soon(node));
            return self.track_role(host);
        }
        if self.followers.handing_over_until.take_if(|until| *until <= now).is_some() {
            self.consensus.stop_handing_over();
        }
        let followers: SmallVec<[Follower; 4]> = self.consensus.followers().collect();
        self.everywhere = followers.iter().map(|follower| follower.matched).min().unwrap_or(u64::MAX);
        for follower in &followers {
            if self.followers.heard.get(&follower.id.node()).is_some_and(|heard| now >= heard.at + SILENCE) {
                self.consensus.unreachable(follower.id);
            }
        }
        self.watch_disks(host);
        let Some(leader) = &mut self.leader else { return };
        // Until the fence has passed, a member that is removed might be an earlier leader still at work.
        if !leader.is_established() {
            return;
        }
        let holds = leader.hold_count() as u32;
        // A leader whose disk hangs never sees its last change through, and must hand over regardless.
        let is_settled = self.consensus.members_are_settled();
        if let Some(change) = self.next_member_change(host).filter(|_| is_settled) {
            tracing::info!(shard = self.shard.0, ?change, "changing members");
            host.counters.member_changes += 1;
            self.consensus.propose(Bytes::from(change.encode()), true);
            self.member_nodes().for_each(|node| host.peers.beat_soon(node));
        } else if let Some(successor) =
            self.successor(&followers, host).filter(|_| is_settled || host.health.reluctant)
        {
            host.counters.handovers += 1;
            (self.followers.handing_over_until, self.followers.handed_over_at) =
                (Some(now + HANDOVER_PATIENCE), now);
            let gap = if host.is_stopping { (GAP_PER_HOLD * holds).min(HANDOVER_GAP) } else { HANDOVER_GAP };
            host.next_handover_at = now + gap;
            self.track_role(host);
            self.consensus.hand_over(successor);
        }
    }

    /// Whether this is the leader that the shard should have, and the followers need nothing before `until`.
    pub(super) fn are_followers_quiet(&self, host: &Host, until: Instant) -> bool {
        let is_preferred = |placed: &Shard| placed.nodes.first() == Some(&host.node.0) && !placed.is_moving();
        host.cluster.shard(self.shard).is_some_and(is_preferred)
            && until <= self.followers.majority_at + QUORUM_LOST
            && self.consensus.followers().all(|follower| self.followers.keeps_up(follower.id, until))
            && self.next_member_change(host).is_none()
    }

    /// Whether a member that is there needs entries from before the last checkpoint.
    pub fn is_feeding(&self, now: Instant) -> bool {
        let is_fed =
            |it: Follower| it.matched < self.state.saved_index() && self.followers.of(it.id, now).is_some();
        self.consensus.leads() && self.consensus.followers().any(is_fed)
    }

    /// The voter that should lead instead: the first fit one in the shard's list of nodes.
    fn successor(&self, followers: &[Follower], host: &Host) -> Option<ReplicaId> {
        let (now, must_go) = (host.now, host.health.reluctant || self.damaged);
        let pause = if must_go { HANDOVER_PATIENCE } else { HANDOVER_PAUSE };
        let is_paced = !must_go || host.is_stopping;
        if now < self.followers.handed_over_at + pause || is_paced && now < host.next_handover_at {
            return None;
        }
        // A node's shards come back from several others, which would otherwise all choose the same moment.
        let clients = self.leader().map_or(0, |leader| leader.client_count() as u32).min(host.health.clients);
        let probation = |node: NodeId| {
            // The counts are of different moments, and clients come and go.
            if host
                .peers
                .all
                .get(&node)
                .is_some_and(|peer| peer.health.clients < clients.saturating_sub(1 + clients / 100))
            {
                return LONELY_PROBATION;
            }
            let earlier = host.cluster.shards.iter().take_while(|shard| shard.id != self.shard.0);
            PROBATION
                + HANDOVER_GAP * earlier.filter(|shard| shard.nodes.first() == Some(&node.0)).count() as u32
        };
        let is_fit = |follower: &&Follower| {
            let peer =
                host.peers.all.get(&follower.id.node()).filter(|peer| peer.heard_within(now, 3 * BEAT));
            self.state.summary.voters.contains(&follower.id.0)
                && self.followers.keeps_up(follower.id, now)
                && peer
                    .and_then(|peer| peer.fit_since)
                    .is_some_and(|since| must_go || now >= since + probation(follower.id.node()))
        };
        // While the shard moves, its preferred leader may have no vote yet. One handover is enough.
        let placed = host.cluster.shard(self.shard).filter(|placed| {
            must_go || self.is_going() || !placed.is_moving() || self.has_all_voters(placed)
        })?;
        let wanted = if must_go { usize::MAX } else { placed.nodes.len() };
        let mut better = placed.all_node_ids().take(wanted).take_while(|&node| must_go || node != host.node);
        better
            .find_map(|node| followers.iter().filter(is_fit).find(|follower| follower.id.node() == node))
            .map(|follower| follower.id)
    }

    /// Reads entries back for followers that have fallen behind what is in memory, an append at a time.
    pub(super) fn fetch_for_followers(&mut self, host: &mut Host) {
        if !self.consensus.leads() {
            return;
        }
        let log = self.consensus.log();
        for follower in self
            .consensus
            .followers()
            .filter(|follower| (log.base() + 1..log.first_in_memory()).contains(&follower.next))
        {
            let is_there = |heard: &&mut Heard| heard.replica == follower.id && host.now < heard.at + SILENCE;
            let Some(heard) = self.followers.heard.get_mut(&follower.id.node()).filter(is_there) else {
                continue;
            };
            if follower.waiting && !heard.fetching && host.jobs.for_followers < MAX_FETCHES {
                heard.fetching = true;
                let id = host.jobs.expect(
                    self.shard,
                    Purpose::Follower {
                        replica: follower.id,
                        term: self.consensus.term(),
                        first: follower.next,
                    },
                );
                // An entry may not be durable yet where it now lies, as when it has been carried forward.
                let wanted = log.locate(self.state.space, follower.next, APPEND_BYTES);
                let newest = wanted.iter().map(|(_, location)| location.address).max();
                host.jobs.push_after(newest.unwrap_or_default(), Job::Entries(id, wanted));
            }
        }
    }

    /// Takes entries that were read back in `term`, from `first` on.
    pub fn fetched(
        &mut self,
        (replica, term, first): (ReplicaId, u64, u64),
        result: Result<Vec<Bytes>, Missing>,
        host: &mut Host,
    ) {
        if term != self.consensus.term() || !self.consensus.leads() {
            return;
        }
        self.followers.heard.entry(replica.node()).or_default().fetching = false;
        match result {
            Ok(data) => {
                host.counters.entries_fetched += data.len() as u64;
                self.consensus.send_fetched(replica, first, data);
            }
            // Whoever lags this far gets the whole shard instead.
            Err(_) => self.consensus.log_mut().compact(self.state.saved_index()),
        }
    }
}
