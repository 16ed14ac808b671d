//! How a leader looks after the other members: its lease, their progress, and which of them should lead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use runnel_cluster::peer::{Health, Lead, Membership, Reluctance, Report};
use runnel_model::config::{HEARTBEAT, LONGEST_ROUND_TRIP, QUORUM_LOST, SILENCE, TICK};
use runnel_model::ids::ReplicaId;
use runnel_model::storage::{Job, Missing};
use runnel_model::summary::LogEnd;
use runnel_model::time::Instant;
use runnel_proto::{NodeId, ShardId, wire};
use smallvec::SmallVec;

use super::Shard;
use super::catch_up_pace::CatchUpPace;
use crate::consensus::{APPEND_BYTES, Follower, JOINING_BYTES, Laggard};
use crate::context::{Context, Extremes, Fetch, Load, NodeEvent, Peer, Purpose, ReadContext};

/// How many reads for lagging followers a node has under way at once. A shard's entries lie apart, so on a network disk
/// a few reads could not keep up with the new entries of all shards.
const MAX_FETCHES: usize = 32;
/// An entry that is not committed after this long shows that the shard needs its laggards.
const LATE_COMMIT: Duration = Duration::from_millis(200);
/// A handover that takes longer is called off.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);
/// A leader hands over no sooner than this after it began, or after its last attempt.
const HANDOVER_PAUSE: Duration = Duration::from_secs(2);
/// A node gets its shards back once it has been fit for this long.
const PROBATION: Duration = Duration::from_secs(3);
/// Or for this long, if the shard's clients have not connected to it. Its peers may reach it while they can't.
const LONELY_PROBATION: Duration = Duration::from_secs(300);
/// Or for this long, if the node says that it is still settling. The limit keeps a node that is never at rest, or a
/// client that keeps it so, from leaving the leaders uneven for ever.
const UNSETTLED_PROBATION: Duration = Duration::from_secs(60);
/// Each handover has all of the shard's clients open it again. So handovers are this far apart, unless
/// the node is stopping or a disk is in trouble.
const HANDOVER_GAP: Duration = Duration::from_millis(200);
/// They are closer if a node would otherwise need longer than this to get its share. Each shard then has less of the load.
const RETURN_TIME: Duration = Duration::from_secs(15);
/// A reluctant node hands its shards over this far apart, or closer if it would otherwise need longer than this for all.
const LEAVING_GAP: Duration = Duration::from_millis(100);
const LEAVING_TIME: Duration = Duration::from_secs(2);
/// A node that declines to lead only because writes wait hands no shard to one whose writes wait so much longer.
const SLOWER_WRITE_MILLIS: u32 = 100;
/// An overburdened node waits this long to see what each handover has done for it.
const RELIEF_GAP: Duration = Duration::from_millis(750);
/// A leader whose input waits this long does not wait for a much calmer node to settle.
const PRESSING_WAIT: Duration = Duration::from_millis(8);
/// A leader makes way for a follower if its own round trip to a majority is twice the follower's and this much more.
const SLOW_LINK: Duration = Duration::from_millis(200);
/// From this round trip on, a handover stops a shard for most of the 10 s of promise 11. Even leaders are not worth that.
const TOO_SLOW_TO_BALANCE: Duration = Duration::from_millis(1_000);
/// A leader whose disk hangs makes way for a unwilling to lead node only if that one's syncs take no longer than this, or
/// twice as long once calls wait for the hung disk.
const SYNC_OF_A_SUCCESSOR: Duration = Duration::from_millis(250);
/// A failover that needs slower syncs than the first of these may take over 10 s, so it is begun only if calls wait for
/// the hung disk. Beyond the second it would stop all calls for much longer than that.
const SYNC_FOR_A_FAILOVER: Duration = Duration::from_millis(1_200);
const SYNC_FOR_A_LATE_FAILOVER: Duration = Duration::from_millis(1_400);

/// A disk whose syncs are quicker than this keeps promise 11.
const SYNC_THAT_SERVES_MILLIS: u32 = 500;

/// Whether a node has room, and declines to lead only for syncs that still keep promise 11.
fn serves_slowly(health: &Health) -> bool {
    !health.nearly_full && health.longest_sync_millis.is_some_and(|it| it < SYNC_THAT_SERVES_MILLIS)
}

fn hears_close_peers(cx: ReadContext) -> bool {
    cx.view.peers.all.values().all(|it| !it.close || it.round_trips.extremes(cx.now).is_some())
}

/// What a leader has heard of one node's replica.
#[derive(Clone, Copy, Default)]
struct Heard {
    replica: ReplicaId,
    at: Instant,
    /// It was in this term at or after then.
    confirmed: Instant,
    /// The end of the lease that it has granted by heartbeat.
    granted_until: Instant,
    /// How quickly it could hear back from a majority if it led.
    quorum_round_trip: Option<Duration>,
    /// If it led, it could commit nothing without the present leader.
    needs_leader: bool,
    /// Its `matched`, and the leader's last index, at the last report that was judged, and when that came.
    matched: u64,
    owed: u64,
    owed_since: Instant,
    /// It then had everything that the leader had at the report before.
    keeps_up: bool,
    /// Since when it has confirmed nothing although it had entries to confirm.
    stuck_since: Option<Instant>,
    members_known_at: u64,
    needs_old_copies: bool,
    fetching: bool,
    /// Entries have been read back for it since it last kept up.
    is_fed: bool,
    pace: CatchUpPace,
    /// As in its last [`Report`].
    last_index: u64,
    takes_no_entries: bool,
    waits_for_room: bool,
    has_no_copy: bool,
    is_damaged: bool,
    seeks_messages: bool,
}

impl Heard {
    /// A follower without one may have every entry, but it can neither lead nor stand in for another voter.
    fn has_good_copy(&self) -> bool {
        !self.has_no_copy && !self.is_damaged
    }
}

#[derive(Default)]
pub struct Followers {
    term: u64,
    began_at: Instant,
    heard: BTreeMap<NodeId, Heard>,
    /// The nodes whose last heartbeats had no report, as when they have yet to split this shard off.
    pub(super) without_replica: BTreeSet<NodeId>,
    /// When a majority was last known to be in this term.
    majority_at: Instant,
    handing_over_until: Option<Instant>,
    handed_over_at: Instant,
    /// If a handover away from a hung disk fails, the shard serves as well as it can until then.
    next_hurried_handover_at: Instant,
    /// The shard has no majority with room, or its leader has none.
    pub(super) needs_all_voters: bool,
    /// It has no majority that could confirm new entries promptly, even counting nearly full disks.
    pub(super) is_stopped: bool,
    /// The voters that have room on their disks, and could confirm new entries promptly.
    pub(super) with_room: SmallVec<[ReplicaId; 4]>,
}

impl Followers {
    /// When this replica last led with a majority behind it.
    pub(super) fn majority_at(&self) -> Instant {
        self.majority_at
    }

    /// Says whether the term is a new one.
    pub fn begin(&mut self, term: u64, now: Instant) -> bool {
        let is_new = self.term != term;
        if is_new {
            *self = Followers {
                term,
                began_at: now,
                majority_at: now,
                handed_over_at: now,
                ..Followers::default()
            };
        }
        is_new
    }

    pub fn is_handing_over(&self, term: u64) -> bool {
        self.term == term && self.handing_over_until.is_some()
    }

    /// Notes that a follower has answered an append. A new leader may have to read entries back for it before its
    /// first heartbeat comes, and does that only for a follower that it has heard from.
    pub fn answered(&mut self, replica: ReplicaId, last_index: u64, now: Instant) {
        let first_heard = Heard { replica, at: now, owed: last_index, owed_since: now, ..Heard::default() };
        self.heard.entry(replica.node()).or_insert(first_heard);
    }

    fn of(&self, replica: ReplicaId, now: Instant) -> Option<&Heard> {
        self.heard.get(&replica.node()).filter(|heard| heard.replica == replica && now < heard.at + SILENCE)
    }

    /// The replica that a node has just said it has.
    pub fn replica_on(&self, node: NodeId, now: Instant) -> Option<ReplicaId> {
        self.heard.get(&node).filter(|heard| now < heard.at + 3 * HEARTBEAT).map(|heard| heard.replica)
    }

    /// The replica that a node last reported in this term, and the last index of its log.
    pub fn last_report(&self, node: NodeId) -> Option<(ReplicaId, u64)> {
        let heard = self.heard.get(&node).filter(|heard| heard.replica.0 != 0);
        heard.map(|heard| (heard.replica, heard.last_index))
    }

    /// Whether a follower's last report said that it ignores entries.
    pub fn takes_no_entries(&self, replica: ReplicaId) -> bool {
        self.heard
            .get(&replica.node())
            .is_some_and(|heard| heard.replica == replica && heard.takes_no_entries)
    }

    /// Whether a follower's last report said that it has no room to catch up.
    pub fn waits_for_room(&self, replica: ReplicaId) -> bool {
        self.heard.get(&replica.node()).is_some_and(|heard| heard.replica == replica && heard.waits_for_room)
    }

    /// Whether a follower's last report said that it is log-only.
    pub fn is_log_only(&self, replica: ReplicaId) -> bool {
        let heard = self.heard.get(&replica.node()).filter(|heard| heard.replica == replica);
        heard.is_some_and(|heard| heard.has_no_copy && heard.last_index > 0)
    }

    /// How far a follower's copy of the shard has been known to reach in this term, or `None` if that is unknown.
    /// `matched` alone does not show it, since it stays when a copy is discarded, and rises for a log-only replica.
    pub fn copy_reaches(&self, follower: &Follower) -> Option<u64> {
        let heard = self.heard.get(&follower.id.node()).filter(|heard| heard.replica == follower.id)?;
        let reaches = follower.matched.min(heard.last_index);
        if !heard.has_good_copy() || heard.seeks_messages {
            Some(0)
        } else {
            Some(reaches).filter(|&index| index > 0)
        }
    }

    /// For how long a follower has confirmed nothing although it had entries to confirm.
    pub fn stuck_for(&self, replica: ReplicaId, now: Instant) -> Duration {
        let since = self.of(replica, now).and_then(|heard| heard.stuck_since);
        since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn keeps_up(&self, replica: ReplicaId, now: Instant) -> bool {
        self.of(replica, now).is_some_and(|heard| heard.keeps_up && heard.has_good_copy())
    }

    /// Whether a follower has just said that it needs nothing of the nodes that the shard is leaving.
    pub fn can_spare_old_copies(&self, replica: ReplicaId, now: Instant) -> bool {
        self.of(replica, now).is_some_and(|heard| !heard.needs_old_copies)
    }

    pub fn members_known_at(&self, replica: ReplicaId) -> u64 {
        let heard = self.heard.get(&replica.node()).filter(|heard| heard.replica == replica);
        heard.map_or(0, |heard| heard.members_known_at)
    }
}

/// How many shards a node leads if all lead as many.
fn usual_leaders(cx: ReadContext) -> u32 {
    cx.view.cluster.shards.len().div_ceil(cx.view.cluster.members.len()) as u32
}

fn handover_gap(cx: ReadContext) -> Duration {
    HANDOVER_GAP.min(RETURN_TIME / usual_leaders(cx))
}

impl Shard {
    /// This replica's part of a heartbeat to `node`.
    pub fn report(&self, node: NodeId, cx: ReadContext) -> Report {
        let lead = self.consensus.leads().then(|| {
            let known = self.followers.heard.get(&node).map(|heard| heard.replica);
            let members = self.consensus.followers().filter(|follower| follower.id.node() == node);
            let lease_until = self.leases.wanted_until(cx.now);
            let is_starting = cx.view.peers.all.get(&node).is_some_and(|peer| !peer.health.serving);
            let majority_age = cx.now - self.followers.majority_at;
            let mut lead = Lead {
                majority_age_millis: is_starting.then_some(majority_age.as_millis() as u32),
                everywhere: self.everywhere,
                lease_until_micros: lease_until.to_micros(),
                lease_micros: (lease_until - cx.now).as_micros() as u64,
                ..Lead::default()
            };
            if let Some(Follower { id, matched, next, .. }) =
                members.max_by_key(|follower| Some(follower.id) == known)
            {
                let base = self.consensus.log().base();
                (lead.to, lead.matched, lead.commit) =
                    (id.0, matched, matched.min(self.consensus.committed()));
                lead.committed_beyond =
                    Some(self.consensus.committed()).filter(|&it| it > matched).unwrap_or(0);
                lead.starts_after = if next <= base { base } else { 0 };
                let heard = self.followers.heard.get(&node).filter(|heard| heard.replica == id);
                let last_index = heard.map(|heard| heard.last_index.max(matched));
                lead.catch_up = self.catch_up_for(id, last_index, cx);
                // Raft learns nothing about a follower that takes no entries.
                let is_too_far = |index| index < base || self.is_transfer_smaller(index, cx);
                if heard.is_some_and(|it| it.has_no_copy || it.takes_no_entries && is_too_far(it.last_index))
                {
                    lead.starts_after = self.state.saved_index().max(base);
                }
            }
            lead
        });
        Report {
            shard: self.shard.0,
            replica: self.id().0,
            term: self.consensus.term(),
            lead,
            members_known_at: self.members_known_at,
            granted_until_micros: self.leases.granted_until_micros(self.consensus.term()),
            quorum_round_trip_millis: self
                .quorum_round_trip(cx, |it| it.shortest)
                .map(|it| it.as_millis() as u32),
            needs_receiver: self
                .quorum_round_trip_among(cx, |it| it.shortest, |id| id.node() != node)
                .is_none(),
            last_index: self.consensus.last_index(),
            takes_no_entries: self.takes_no_entries(),
            waits_for_room: self.demand.waiting_since.is_some(),
            has_no_copy: !self.has_copy(),
            damaged_at: self.repair.is_damaged.then(|| LogEnd::of(&self.state.summary)),
            offered_bytes: self.offer_to(node, cx),
            needs_old_copies: self.needs_old_copies(cx),
            seeks_messages: cx.view.is_index_doubted
                || self.misses_messages()
                    && self.possible_sources(cx).iter().any(|&source| source != cx.view.node),
        }
    }

    /// What a node that may have an empty disk is told of this replica. Damage may have taken entries that only the
    /// former disk has, so a damaged one tells nothing.
    pub fn membership(&self) -> Option<Membership> {
        if self.repair.is_damaged {
            return None;
        }
        let summary = &self.state.summary;
        let without =
            |these: &[u64]| summary.voters.iter().copied().filter(|id| !these.contains(id)).collect();
        Some(Membership {
            shard: self.shard.0,
            replica: self.id().0,
            index: summary.index,
            old_voters: without(&summary.coming),
            new_voters: without(&summary.going),
            is_intact: self.has_copy(),
            log_end: Some(LogEnd { term: self.consensus.last_term(), index: self.consensus.last_index() }),
            discarded: self.discarded.filter(|_| !self.has_log()),
        })
    }

    /// How long this replica takes to hear back from a majority of the voters, going by one extreme of each peer's
    /// recent round trips. It is unknown while no majority is within reach.
    fn quorum_round_trip(&self, cx: ReadContext, extreme: fn(Extremes) -> Duration) -> Option<Duration> {
        self.quorum_round_trip_among(cx, extreme, |_| true)
    }

    /// Like [`Shard::quorum_round_trip`], with only those of the other voters that `counts` picks.
    fn quorum_round_trip_among(
        &self,
        cx: ReadContext,
        extreme: fn(Extremes) -> Duration,
        counts: impl Fn(ReplicaId) -> bool,
    ) -> Option<Duration> {
        let round_trip = |voter: u64| {
            let node = ReplicaId(voter).node();
            if node == cx.view.node {
                return Duration::ZERO;
            }
            let peer = cx.view.peers.all.get(&node).filter(|peer| peer.heard_within(cx.now, SILENCE));
            let peer = peer.filter(|_| counts(ReplicaId(voter)));
            peer.and_then(|peer| peer.round_trips.extremes(cx.now)).map_or(Duration::MAX, extreme)
        };
        let [old, new] = self.state.summary.majorities().map(|voters| {
            let mut round_trips: SmallVec<[Duration; 5]> = voters.map(round_trip).collect();
            round_trips.sort_unstable();
            round_trips.get(round_trips.len() / 2).copied().unwrap_or(Duration::MAX)
        });
        Some(old.max(new)).filter(|&round_trip| round_trip != Duration::MAX)
    }

    /// What the network adds to every step that needs a majority. The timers of elections and handovers allow for it.
    pub(super) fn link_delay(&self, cx: ReadContext) -> Duration {
        self.quorum_round_trip(cx, |it| it.shortest).unwrap_or_default().min(LONGEST_ROUND_TRIP)
    }

    /// The round trip to a majority whose disks and witnesses keep up, if there is one. Others are slow to vote,
    /// and a leader that has just been given up for its silence will not vote at all.
    pub(super) fn prompt_link_delay(&self, cx: ReadContext) -> Option<Duration> {
        let is_prompt = |id: ReplicaId| {
            cx.view.peers.all.get(&id.node()).is_some_and(|peer| !peer.health.declines_leadership)
                && !cx.suspects(id.node())
        };
        let round_trip = self.quorum_round_trip_among(cx, |it| it.shortest, is_prompt);
        round_trip.map(|it| it.min(LONGEST_ROUND_TRIP))
    }

    /// When a leader steps down, unless it hears from a majority. Word that it leads takes a round trip to come back.
    ///
    /// On a slow link, TCP may wait for a round trip several times on that way, as when it has just cut its window.
    /// A link that has only just become slow shows in its longest round trip, and not yet in its shortest.
    fn steps_down_at(&self, cx: ReadContext) -> Instant {
        let peers = self.member_nodes().filter_map(|node| cx.view.peers.all.get(&node));
        let allowances = peers.map(|peer| {
            let longest =
                peer.round_trips.extremes(cx.now).map(|it| it.longest).filter(|&it| it >= HEARTBEAT);
            (2 * peer.round_trips.slow_link_allowance()).max(longest.unwrap_or_default())
        });
        self.followers.majority_at
            + QUORUM_LOST
            + 2 * allowances.max().unwrap_or_default().min(LONGEST_ROUND_TRIP)
    }

    pub(super) fn fit_lease(&mut self, cx: ReadContext) {
        // A follower grants no lease until it has confirmed an entry, which one with a hung disk never does.
        let can_grant =
            |id| self.consensus.followers().any(|follower| follower.id == id && follower.matched > 0);
        let round_trip = self.quorum_round_trip_among(cx, |it| it.longest, can_grant);
        let round_trip = round_trip.or_else(|| self.quorum_round_trip(cx, |it| it.longest));
        self.leases.fit_to(round_trip.unwrap_or_default(), cx.now);
    }

    pub(super) fn follower_reported(
        &mut self,
        from: NodeId,
        report: Report,
        moment: Option<Instant>,
        cx: &mut Context,
    ) {
        let (replica, last_index) = (ReplicaId(report.replica), self.consensus.last_offered());
        let heard = self.followers.heard.entry(from).or_default();
        if heard.replica != replica {
            *heard = Heard { replica, owed: last_index, ..Heard::default() };
        }
        (heard.at, heard.members_known_at) = (cx.now, report.members_known_at);
        heard.needs_old_copies = report.needs_old_copies;
        heard.seeks_messages = report.seeks_messages;
        (heard.last_index, heard.takes_no_entries, heard.waits_for_room) =
            (report.last_index, report.takes_no_entries, report.waits_for_room);
        (heard.has_no_copy, heard.is_damaged) = (report.has_no_copy, report.damaged_at.is_some());
        if let Some(moment) = moment.filter(|_| report.term == self.consensus.term()) {
            heard.confirmed = heard.confirmed.max(moment);
        }
        heard.quorum_round_trip = report.quorum_round_trip_millis.map(|it| Duration::from_millis(it.into()));
        heard.needs_leader = report.needs_receiver;
        let follower = self.consensus.followers().find(|follower| follower.id == replica);
        if let Some(Follower { matched, next, .. }) = follower {
            // A founder that has made nothing durable would not know after a crash that it had ever run.
            if matched > 0 && moment.is_some() && report.term == self.consensus.term() {
                heard.granted_until =
                    heard.granted_until.max(Instant::from_micros(report.granted_until_micros));
            }
            let is_stuck = matched == heard.matched && matched < heard.owed;
            if report.takes_no_entries {
                self.consensus.unreachable(replica);
                self.consensus.stop_relying_on(replica);
            }
            // A follower is not behind before it has had time to answer, however slow its link or frequent its heartbeats.
            let round_trips = cx.view.peers.all.get(&from).and_then(|peer| peer.round_trips.extremes(cx.now));
            let allowance =
                HEARTBEAT / 2 + round_trips.map_or(Duration::ZERO, |it| it.shortest).min(LONGEST_ROUND_TRIP);
            if matched >= heard.owed || cx.now >= heard.owed_since + allowance {
                (heard.keeps_up, heard.matched) = (matched >= heard.owed, matched);
                (heard.owed, heard.owed_since) = (last_index, cx.now);
                heard.is_fed &= !heard.keeps_up;
                heard.stuck_since = is_stuck.then(|| heard.stuck_since.unwrap_or(cx.now));
                // If an append that was read back is lost, Raft waits for the entries after it, which nobody reads.
                let is_long_stuck = heard.stuck_since.is_some_and(|since| cx.now >= since + SILENCE);
                if is_long_stuck && next < self.consensus.log().first_in_memory() {
                    self.consensus.unreachable(replica);
                }
                if is_stuck && !report.takes_no_entries {
                    // A log-only replica gets no transfer, and after a restart it confirms only what it knows to be committed.
                    if report.has_no_copy && (next..=report.last_index).contains(&self.consensus.log().base())
                    {
                        self.consensus.probe_from_start(replica);
                    }
                    self.consensus.probe(replica);
                }
            }
        } else {
            // It may have been a member before, and may be one again.
            (heard.keeps_up, heard.owed) = (false, last_index);
        }
        self.count_confirmations(cx);
    }

    /// The latest moment that a majority of the voters has reached, given this replica's `own` and each follower's.
    fn reached_by_majority(&self, own: Instant, of_follower: fn(&Heard) -> Instant) -> Instant {
        let moment = |id: u64| match self.followers.heard.get(&ReplicaId(id).node()) {
            _ if id == self.id().0 => own,
            Some(heard) if heard.replica.0 == id => of_follower(heard),
            _ => Instant::ZERO,
        };
        let [old, new] = self.state.summary.majorities().map(|voters| {
            let mut moments: SmallVec<[Instant; 5]> = voters.map(moment).collect();
            moments.sort_unstable();
            moments[(moments.len() - 1) / 2]
        });
        old.min(new)
    }

    fn count_confirmations(&mut self, cx: &mut Context) {
        let confirmed = self.reached_by_majority(cx.now, |heard| heard.confirmed);
        self.followers.majority_at = self.followers.majority_at.max(confirmed);
        let granted = self.reached_by_majority(self.leases.wanted_until(cx.now), |heard| heard.granted_until);
        if let Some(mut leading) = self.leading(cx) {
            leading.extend_lease(granted);
        }
    }

    pub(super) fn tend_followers(&mut self, cx: &mut Context) {
        let now = cx.now;
        self.fit_lease(cx.read());
        self.count_confirmations(cx);
        if now >= cx.view.pause_grace_until.max(self.steps_down_at(cx.read())) {
            tracing::warn!(shard = self.shard.0, "a majority is out of reach: stepping down");
            return self.step_down(cx);
        }
        if self.followers.handing_over_until.take_if(|until| *until <= now).is_some() {
            self.consensus.stop_handing_over();
        }
        let followers: SmallVec<[Follower; 4]> = self.consensus.followers().collect();
        self.everywhere = followers.iter().map(|follower| follower.matched).min().unwrap_or(u64::MAX);
        // A follower without a good copy needs nothing that it has confirmed.
        let reached = |follower: &Follower| match self.followers.copy_reaches(follower) {
            Some(0) => Some(follower.matched),
            _ => self.seen_in_copies.get(&follower.id).copied(),
        };
        self.expect_log_only_after(followers.iter().filter_map(reached).max(), cx.read());
        for follower in &followers {
            if let Some(index) = self.followers.copy_reaches(follower) {
                self.see_copy(follower.id, index.min(self.consensus.committed()));
            }
            if self.followers.heard.get(&follower.id.node()).is_some_and(|heard| now >= heard.at + SILENCE) {
                self.consensus.unreachable(follower.id);
            }
        }
        self.watch_disks(cx.read());
        if self.is_repairing() {
            return self.hand_over_for_repair(&followers, cx);
        }
        if self.followers.handing_over_until.is_some() {
            return;
        }
        // Until the fence has passed, a member that is removed might be an earlier leader still at work.
        // A leader whose disk hangs never applies its first entry, its last change or a due split, and must hand over regardless.
        let is_settled = self.leader.as_ref().is_some_and(|it| it.is_established())
            && self.consensus.members_are_settled();
        if let Some(change) = self.next_member_change(cx.read()).filter(|_| is_settled) {
            tracing::info!(shard = self.shard.0, ?change, "changing members");
            cx.local.counters.member_changes += 1;
            self.consensus.propose(Bytes::from(change.encode()), true);
            self.member_nodes().for_each(|node| cx.out.emit(NodeEvent::HeartbeatWanted(node)));
        } else if let Some(successor) = self.successor_of_hung_disk(&followers, cx.read()) {
            self.followers.next_hurried_handover_at = now + HANDOVER_PAUSE;
            self.begin_handover(cx);
            self.consensus.hand_over_at_once(successor);
        } else if let Some(successor) =
            self.successor(&followers, cx.read()).filter(|_| is_settled || cx.view.health.declines_leadership)
        {
            self.begin_handover(cx);
            self.consensus.hand_over(successor);
        }
    }

    fn begin_handover(&mut self, cx: &mut Context) {
        cx.local.counters.handovers += 1;
        (self.followers.handing_over_until, self.followers.handed_over_at) =
            (Some(cx.now + HANDOVER_TIMEOUT + 2 * self.link_delay(cx.read())), cx.now);
        let usual_leaders = usual_leaders(cx.read());
        cx.quotas.delay_handovers(match cx.view.health.reluctance() {
            Reluctance::None => cx.now + handover_gap(cx.read()),
            _ if cx.view.is_only_overburdened => cx.now + RELIEF_GAP,
            // A backlog grows for as long as any shard stays, and makes each later handover slower.
            _ if Duration::from_micros(cx.view.health.input_wait_micros.into()) >= TICK => cx.now,
            // Handovers begin only at ticks, and the gap may be shorter than a tick.
            _ => {
                cx.quotas.next_handover_at().max(cx.now.saturating_sub(TICK))
                    + LEAVING_GAP.min(LEAVING_TIME / usual_leaders)
            }
        });
        self.track_role(cx);
    }

    /// The voter that should lead, even if it is unwilling to lead to, because this node's disk hangs. The followers can commit
    /// without that disk, but no backlog can be read from it.
    ///
    /// A majority must have quicker disks, and the successor a quick one. So a shard does not go round among
    /// disks that are all slow.
    fn successor_of_hung_disk(&self, followers: &[Follower], cx: ReadContext) -> Option<ReplicaId> {
        let hung_for = cx.view.hung_sync?;
        if cx.now < self.followers.next_hurried_handover_at {
            return None;
        }
        let is_held_up = cx.local.jobs.has_unsynced_read() || cx.view.disk_load >= Load::High;
        let quicker = followers.iter().filter_map(|follower| {
            let peer = cx.view.peers.all.get(&follower.id.node())?;
            let millis = if peer.health.declines_leadership { peer.health.longest_sync_millis? } else { 0 };
            let (sync, is_full) = (Duration::from_millis(millis.into()), peer.health.nearly_full);
            let is_there = peer.health.serving && peer.heard_within(cx.now, 3 * HEARTBEAT);
            let is_quicker = sync + HEARTBEAT < hung_for
                && (sync <= SYNC_FOR_A_FAILOVER
                    || is_held_up && sync <= SYNC_FOR_A_LATE_FAILOVER.min(hung_for / 2));
            (is_there && is_quicker).then_some((follower, sync, is_full))
        });
        if !self.is_majority(&quicker.clone().map(|(it, ..)| it.id).collect::<SmallVec<[_; 4]>>(), None) {
            return None;
        }
        let can_lead = |follower: &Follower| {
            let heard = self.followers.of(follower.id, cx.now);
            self.state.summary.voters.contains(&follower.id.0)
                && follower.matched > 0
                && follower.next > self.consensus.last_offered()
                && heard.is_some_and(|heard| heard.has_good_copy() && !heard.takes_no_entries)
        };
        quicker
            .filter(|&(follower, sync, is_full)| {
                can_lead(follower) && !is_full && sync <= SYNC_OF_A_SUCCESSOR * (1 + u32::from(is_held_up))
            })
            .min_by_key(|&(follower, sync, _)| (sync, follower.id))
            .map(|(follower, ..)| follower.id)
    }

    fn step_down(&mut self, cx: &mut Context) {
        self.consensus.step_down(0);
        self.lose_leader(cx.read());
        self.member_nodes().for_each(|node| cx.out.emit(NodeEvent::HeartbeatWanted(node)));
        self.track_role(cx);
    }

    /// Hands the shard to the undamaged voter that has the most entries. A damaged leader does not simply step down,
    /// because that voter may still lack entries which the repair needs.
    ///
    /// If that voter is beyond the reach of the log, it would need a transfer, which a damaged replica cannot give. A
    /// log-only replica may have what it lacks, but offers that only in an election. Then the leader does step down.
    fn hand_over_for_repair(&mut self, followers: &[Follower], cx: &mut Context) {
        let is_there =
            |node| cx.view.peers.all.get(&node).is_some_and(|peer| peer.heard_within(cx.now, 3 * HEARTBEAT));
        let candidates = followers.iter().filter(|follower| {
            let node = follower.id.node();
            self.state.summary.voters.contains(&follower.id.0)
                && is_there(node)
                && self.followers.heard.get(&node).is_some_and(Heard::has_good_copy)
        });
        let Some(successor) = candidates.max_by_key(|follower| (follower.matched, follower.id)) else {
            return;
        };
        let is_in_reach = |follower: &Follower| {
            let reported = self.followers.last_report(follower.id.node()).map_or(0, |(_, index)| index);
            reported.max(follower.matched) >= self.consensus.log().base()
        };
        let can_offer_log = |follower: &Follower| {
            self.followers.is_log_only(follower.id)
                && is_there(follower.id.node())
                && follower.matched >= self.state.summary.index
        };
        if !is_in_reach(successor) && followers.iter().any(can_offer_log) {
            tracing::warn!(
                shard = self.shard.0,
                "only a log-only replica can feed a successor: stepping down"
            );
            self.step_down(cx);
        } else if self.followers.handing_over_until.is_none() {
            cx.local.counters.handovers += 1;
            self.followers.handing_over_until =
                Some(cx.now + HANDOVER_TIMEOUT + 2 * self.link_delay(cx.read()));
            self.consensus.hand_over(successor.id);
        }
    }

    /// When an established leader must next look at its followers. If all is well, that is when one would fall silent.
    pub(super) fn followers_deadline(&self, cx: ReadContext) -> Instant {
        let is_preferred =
            |placed: &wire::Shard| placed.nodes.first() == Some(&cx.view.node.0) && !placed.is_moving();
        if !cx.view.cluster.shard(self.shard).is_some_and(is_preferred)
            || self.next_member_change(cx).is_some()
            || cx.view.health.reluctance() != Reluctance::None
        {
            return cx.now;
        }
        let mut deadline = self.followers.majority_at + QUORUM_LOST;
        for follower in self.consensus.followers() {
            match self.followers.of(follower.id, cx.now) {
                Some(heard) if self.followers.keeps_up(follower.id, cx.now) => {
                    deadline = deadline.min(heard.at + SILENCE)
                }
                _ => return cx.now,
            }
        }
        deadline
    }

    /// Whether a member that is there needs entries from before the last checkpoint.
    pub fn is_feeding(&self, now: Instant) -> bool {
        let is_fed = |it: Follower| {
            it.matched < self.state.saved_index()
                && self.followers.of(it.id, now).is_some_and(|heard| !heard.waits_for_room)
        };
        self.consensus.leads() && self.consensus.followers().any(is_fed)
    }

    /// Whether this replica leads, and another member last said that it has no room to catch up.
    pub fn has_follower_without_room(&self) -> bool {
        let waits = |node| self.followers.heard.get(&node).is_some_and(|heard| heard.waits_for_room);
        self.consensus.leads() && self.member_nodes().any(waits)
    }

    /// Whether this replica is to remain one of the shard's.
    fn may_stay(&self, cx: ReadContext) -> bool {
        cx.view.cluster.shard(self.shard).is_some_and(|placed| placed.nodes.contains(&cx.view.node.0))
            && !self.is_going()
    }

    /// The voter that should lead instead, if any.
    fn successor(&self, followers: &[Follower], cx: ReadContext) -> Option<ReplicaId> {
        let has_room =
            |node: NodeId| cx.view.peers.all.get(&node).is_some_and(|peer| !peer.health.nearly_full);
        let placed = cx.view.cluster.shard(self.shard)?;
        let is_placed = |node: NodeId| placed.nodes.contains(&node.0);
        let (is_unwell, is_full) = (cx.view.health.declines_leadership, cx.view.health.nearly_full);
        let may_stay = self.may_stay(cx);
        // A successor that needs this node's slow confirmations would be no quicker, and its election would wait for them.
        let is_in_vain = |node| {
            cx.view.is_only_slow
                && may_stay
                && !is_full
                && self.followers.heard.get(&node).is_some_and(|it| it.needs_leader)
        };
        let first = |must_go, is_eligible: &dyn Fn(NodeId) -> bool| {
            self.first_fit(followers, must_go, &|node| is_eligible(node) && !is_in_vain(node), cx)
        };
        // A leader writes every entry, so a nearly full one stops the shard's sends even if the others have room.
        let with_room = first(is_unwell || is_full, &|node| has_room(node) && (!is_full || is_placed(node)));
        // So one that has room and still serves, only slowly, does better than that.
        let may_be_full =
            is_unwell && !(serves_slowly(&cx.view.health) && hears_close_peers(cx)) || !may_stay;
        with_room.or_else(|| may_be_full.then(|| first(is_unwell, &|_| true))?)
    }

    /// The first of the least reluctant among the fit and eligible voters in the shard's list. It must come before this one,
    /// unless this one `must_go`, is more reluctant, or is set far behind by slow links.
    fn first_fit(
        &self,
        followers: &[Follower],
        must_go: bool,
        is_eligible: &dyn Fn(NodeId) -> bool,
        cx: ReadContext,
    ) -> Option<ReplicaId> {
        let now = cx.now;
        let pause = if must_go { HANDOVER_TIMEOUT } else { HANDOVER_PAUSE };
        if now < self.followers.handed_over_at + pause || !must_go && now < cx.quotas.next_handover_at() {
            return None;
        }
        // A node's shards come back from several others, which would otherwise all choose the same moment.
        let clients =
            self.leader().map_or(0, |leader| leader.client_count() as u32).min(cx.view.health.clients);
        let own_wait = cx.view.health.input_wait();
        let would_relieve =
            |peer: &Peer| own_wait >= PRESSING_WAIT && peer.health.waits_far_less_than(own_wait);
        let probation = |node: NodeId| {
            // The counts are of different moments, and clients come and go.
            if cx
                .view
                .peers
                .all
                .get(&node)
                .is_some_and(|peer| peer.health.clients < clients.saturating_sub(1 + clients / 100))
            {
                return LONELY_PROBATION;
            }
            if cx
                .view
                .peers
                .all
                .get(&node)
                .is_some_and(|peer| peer.health.is_settling && !would_relieve(peer))
            {
                return UNSETTLED_PROBATION;
            }
            let earlier = cx.view.cluster.shards.iter().take_while(|shard| shard.id != self.shard.0);
            PROBATION
                + handover_gap(cx)
                    * earlier.filter(|shard| shard.nodes.first() == Some(&node.0)).count() as u32
        };
        let is_relieved =
            cx.view.is_only_overburdened && !cx.view.health.is_strained() && !cx.view.health.has_high_steal();
        let own_reluctance = if is_relieved { Reluctance::None } else { cx.view.health.reluctance() };
        let reluctance = |node: NodeId| {
            cx.view.peers.all.get(&node).map_or(Reluctance::None, |peer| peer.health.reluctance())
        };
        let has_passed_probation = |node: NodeId, peer: &Peer| {
            let is_urgent = must_go || reluctance(node) < own_reluctance;
            // A replica that is being moved away needs a successor, however reluctant.
            let reluctant_at = if self.may_stay(cx) { peer.reluctant_at } else { Instant::ZERO };
            peer.fit_since.is_some_and(|since| is_urgent || now >= since.max(reluctant_at) + probation(node))
                || cx.view.health.nearly_full && serves_slowly(&peer.health)
        };
        // A follower that has yet to apply a change of members would not campaign, and the handover would time out.
        let knows_members = |id| self.followers.members_known_at(id) >= self.state.summary.members_changed_at;
        // A leader lacks witnesses as soon as their disks turn slow, which is before they decline to lead. If a cut may be the
        // cause instead, a slow successor is better than none.
        let has_slower_disk = |peer: &Peer| {
            cx.view.is_only_slow
                && peer.health.write_wait_millis > cx.view.health.write_wait_millis + SLOWER_WRITE_MILLIS
                && hears_close_peers(cx)
        };
        let is_fit = |follower: &&Follower| {
            let peer = cx
                .view
                .peers
                .all
                .get(&follower.id.node())
                .filter(|peer| peer.heard_within(now, 3 * HEARTBEAT));
            self.state.summary.voters.contains(&follower.id.0)
                && is_eligible(follower.id.node())
                && self.followers.keeps_up(follower.id, now)
                && (must_go || knows_members(follower.id))
                && peer.is_some_and(|peer| {
                    has_passed_probation(follower.id.node(), peer) && !has_slower_disk(peer)
                })
        };
        // While the shard moves, its preferred leader may have no vote yet. One handover is enough.
        let placed = cx.view.cluster.shard(self.shard).filter(|placed| {
            must_go || self.is_going() || !placed.is_moving() || self.has_all_voters(placed)
        })?;
        let own_round_trip = self.link_delay(cx);
        let may_stay = self.may_stay(cx);
        let needs_leader = |node| self.followers.heard.get(&node).is_some_and(|heard| heard.needs_leader);
        // Neither even leaders nor one node's relief are worth another's overload.
        let moves_load_only = match own_reluctance {
            Reluctance::None => true,
            Reluctance::Degraded => cx.view.is_only_overburdened,
            Reluctance::Drained => false,
        };
        let is_strained = |node| cx.view.peers.all.get(&node).is_some_and(|peer| peer.health.is_strained());
        let is_better = |follower: &&Follower| {
            let node = follower.id.node();
            let is_preferred = placed.node_ids().take_while(|&it| it != cx.view.node).any(|it| it == node);
            match self.followers.heard.get(&node).and_then(|heard| heard.quorum_round_trip) {
                Some(theirs) if own_round_trip > 2 * theirs + SLOW_LINK => true,
                // The margin is narrower than the one above, so that a shard does not go back and forth.
                Some(theirs) if may_stay && theirs > own_round_trip * 3 / 2 + SLOW_LINK / 2 => false,
                Some(theirs) if may_stay && theirs >= TOO_SLOW_TO_BALANCE => false,
                // A successor that needs this node's confirmations would be no quicker.
                _ if own_reluctance == Reluctance::Degraded && may_stay && needs_leader(node) => false,
                _ if moves_load_only && may_stay && is_strained(node) => false,
                _ => is_preferred || reluctance(node) < own_reluctance,
            }
        };
        let candidates = || followers.iter().filter(is_fit).filter(|follower| must_go || is_better(follower));
        let wanted = if must_go { usize::MAX } else { placed.nodes.len() };
        let nodes = placed.all_node_ids().take(wanted);
        nodes
            .filter_map(|node| candidates().find(|follower| follower.id.node() == node))
            .min_by_key(|follower| reluctance(follower.id.node()))
            .map(|follower| follower.id)
    }

    /// Whether followers that are far behind must leave room for the traffic, because the leader is strained and the shard
    /// serves without them.
    fn must_catching_up_yield(&self, cx: ReadContext) -> bool {
        cx.view.is_busy && cx.view.health.is_strained() && self.serves_without_laggards(cx)
    }

    /// Whether the shard may be unable to serve until a replica has copied it.
    pub fn is_transfer_urgent(&self, cx: ReadContext) -> bool {
        if self.consensus.leads() {
            !self.serves_without_laggards(cx)
        } else {
            self.consensus.leader().is_none()
        }
    }

    fn serves_without_laggards(&self, cx: ReadContext) -> bool {
        let is_current = |follower: &Follower| {
            follower.matched + 1 >= self.consensus.log().first_in_memory()
                && self.followers.replica_on(follower.id.node(), cx.now) == Some(follower.id)
                && self.followers.stuck_for(follower.id, cx.now).is_zero()
        };
        let current = self.consensus.followers().filter(is_current).map(|it| it.id).chain([self.id()]);
        // A replica with a slow disk passes for current, since the shard commits no faster than it. This one may be that replica.
        let proposed_at = self.leader().and_then(|it| it.first_proposed_after(self.consensus.committed()));
        let commits_late = proposed_at.is_some_and(|at| cx.now >= at + LATE_COMMIT + self.link_delay(cx));
        !self.followers.needs_all_voters
            && !commits_late
            && self.is_majority(&current.collect::<SmallVec<[_; 4]>>(), None)
    }

    pub(super) fn laggard(&self, now: Instant) -> Laggard {
        let is_absent = |it: &Follower| self.followers.of(it.id, now).is_none();
        let behind = || self.consensus.followers().filter(|it| it.matched < self.state.summary.index);
        if self.has_joining_follower(now) {
            Laggard::Joining
        } else if self.consensus.leads()
            && now >= self.followers.began_at + SILENCE
            && behind().all(|it| is_absent(&it))
        {
            Laggard::Absent
        } else {
            Laggard::Streaming
        }
    }

    /// Whether a follower that is being fed lacks so little that the entries in memory should wait for it.
    fn has_joining_follower(&self, now: Instant) -> bool {
        let log = self.consensus.log();
        let is_joining = |follower: Follower| {
            self.followers
                .of(follower.id, now)
                .is_some_and(|heard| heard.is_fed && heard.stuck_since.is_none())
                && log.bytes_after(follower.next - 1) <= JOINING_BYTES
        };
        self.consensus.leads()
            && self.followers.heard.values().any(|heard| heard.is_fed)
            && self.consensus.followers().any(is_joining)
    }

    /// Reads entries back for followers that have fallen behind what is in memory, an append at a time.
    pub(super) fn fetch_for_followers(&mut self, cx: &mut Context) {
        if !self.consensus.leads() {
            return;
        }
        let log = self.consensus.log();
        for follower in self
            .consensus
            .followers()
            .filter(|follower| (log.base() + 1..log.first_in_memory()).contains(&follower.next))
        {
            let must_yield = follower.waiting && self.must_catching_up_yield(cx.read());
            let is_there = |heard: &&mut Heard| heard.replica == follower.id && cx.now < heard.at + SILENCE;
            let Some(heard) = self.followers.heard.get_mut(&follower.id.node()).filter(is_there) else {
                continue;
            };
            let fixed_rate = cx.view.config.move_bytes_per_second / cx.view.leaders.max(1) as u64;
            // The control group has little, and an operator needs it first.
            let link = cx.view.peers.all.get(&follower.id.node()).map(|peer| &peer.queue);
            let link = link.filter(|_| self.shard != ShardId::CONTROL);
            if follower.waiting
                && link.is_none_or(|link| link.may_feed())
                && (!must_yield || heard.pace.allows_more(log.total_bytes(), fixed_rate, cx.now))
                && !heard.fetching
                && !heard.takes_no_entries
                && cx.local.jobs.for_followers < MAX_FETCHES
            {
                (heard.fetching, heard.is_fed) = (true, true);
                let block = log.block_to_read(follower.next);
                let fetch = Fetch {
                    replica: follower.id,
                    term: self.consensus.term(),
                    first: block.map_or(follower.next, |(header, _)| header.index),
                    is_block: block.is_some(),
                };
                let id = cx.local.jobs.expect(self.shard, Purpose::Follower(fetch));
                let wanted = match block {
                    Some(block) => vec![block],
                    None => log.locate(self.state.space, follower.next, APPEND_BYTES),
                };
                let bytes = wanted.iter().map(|(_, location)| u64::from(location.length)).sum();
                link.inspect(|link| link.count_fed(bytes));
                heard.pace = CatchUpPace::after_reading(bytes, log.total_bytes(), cx.now);
                // An entry may not be durable yet where it now lies, as when it has been carried forward.
                let newest = wanted.iter().map(|(_, location)| location.address).max();
                cx.local.jobs.push_after(newest.unwrap_or_default(), Job::Entries(id, wanted));
            }
        }
    }

    /// Takes what was read back for a follower.
    pub fn fetched(
        &mut self,
        Fetch { replica, term, first, is_block }: Fetch,
        result: Result<Vec<Bytes>, Missing>,
        cx: &mut Context,
    ) {
        if term != self.consensus.term() || !self.consensus.leads() {
            return;
        }
        self.followers.heard.entry(replica.node()).or_default().fetching = false;
        match result {
            Ok(data) if is_block => {
                cx.local.counters.archive_blocks_read += 1;
                self.consensus.log_mut().load_block(first, &data[0]).expect("this process wrote the block");
            }
            Ok(data) => {
                cx.local.counters.entries_fetched += data.len() as u64;
                self.consensus.send_fetched(replica, first, data);
            }
            // The entries have been reclaimed or are damaged, so the follower gets a checkpoint that has them instead.
            Err(missing) => {
                if missing == Missing::Damaged && first > self.state.saved_index() && self.state.has_changes()
                {
                    cx.out.emit(NodeEvent::CheckpointWanted);
                }
                self.consensus.log_mut().compact(self.state.saved_index());
            }
        }
    }
}
