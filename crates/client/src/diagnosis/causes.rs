//! The faults of nodes and of the links between them, and which of those explain a shard that does not serve.

use std::collections::{BTreeMap, BTreeSet};

use runnel_proto::NodeId;
use runnel_proto::wire::node_status::State;
use runnel_proto::wire::replica_status::{Repair, Role, Service};
use runnel_proto::wire::{Cluster, NodeStatus, PeerStatus};

use super::{ShardHealth, ShardState, ShardView};

/// A round trip of this many milliseconds can explain a stalled shard. It is no fault while shards serve.
const SLOW_ROUND_TRIP: u32 = 400;
/// This one is a fault even then, since disk witnesses record writes too late over such a link.
const USELESS_ROUND_TRIP: u32 = 900;

/// Why something is wrong. The more particular causes come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// A node has started, and waits for its disk witnesses or for a clock that agrees with its own.
    Waiting,
    /// A node confirms no writes, because too few of its disk witnesses record them.
    Witnesses,
    /// A node lacks an intact copy of some messages, or has a replica that neither votes nor leads until it has been repaired.
    Damage,
    /// A node's disk is nearly full, or has no room for a replica to catch up.
    DiskFull,
    /// A node's disk is slow or hangs.
    SlowDisk,
    /// A leader has no clock to believe.
    Clock,
    /// A node's replica is being rebuilt, or lacks entries that the shard has committed.
    CatchingUp,
    /// Nodes that are running do not hear each other.
    Partition,
    /// The round trips between nodes are too long.
    SlowLinks,
    /// A node loses many more packets than its peers.
    PacketLoss,
    /// A node does not answer, and no other node hears from it.
    Down,
    /// A leader has more work than it can do.
    Overload,
    /// A node's disk has more reads waiting than it can do, so backlogs and replays are slow.
    ReadsBehind,
    /// A node did not answer the asker, but is not known to be down.
    Unreachable,
    /// A node waits to be admitted to the cluster.
    Joining,
    /// The faults that were found do not explain it.
    Unknown,
}

impl Cause {
    /// The word for it in JSON and in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Cause::Waiting => "waiting",
            Cause::Witnesses => "witnesses",
            Cause::Damage => "damage",
            Cause::DiskFull => "disk_full",
            Cause::SlowDisk => "slow_disk",
            Cause::Clock => "clock",
            Cause::CatchingUp => "catching_up",
            Cause::Partition => "partition",
            Cause::SlowLinks => "slow_links",
            Cause::PacketLoss => "packet_loss",
            Cause::Down => "down",
            Cause::Overload => "overload",
            Cause::ReadsBehind => "reads_behind",
            Cause::Unreachable => "unreachable",
            Cause::Joining => "joining",
            Cause::Unknown => "unknown",
        }
    }
}

/// Each cause, with the nodes that have it.
pub type Causes = BTreeMap<Cause, BTreeSet<u32>>;

/// What is known of every member, from its own answer or from those of its peers.
pub struct Nodes<'a> {
    pub cluster: &'a Cluster,
    statuses: BTreeMap<u32, &'a NodeStatus>,
    /// By the node that reports, and the peer that it reports on.
    links: BTreeMap<(u32, u32), &'a PeerStatus>,
    /// For each node that some other node hears, whether all of those say that it is waiting.
    heard: BTreeMap<u32, bool>,
    down: BTreeSet<u32>,
    were_all_asked: bool,
}

impl<'a> Nodes<'a> {
    /// Unless `were_all_asked`, a node is down only if another expects its heartbeats and gets none.
    pub fn new(
        cluster: &'a Cluster,
        statuses: impl IntoIterator<Item = &'a NodeStatus>,
        were_all_asked: bool,
    ) -> Nodes<'a> {
        let members: BTreeSet<u32> = cluster.members.iter().map(|member| member.id).collect();
        let statuses = statuses.into_iter().filter(|status| members.contains(&status.node));
        let statuses: BTreeMap<_, _> = statuses.map(|status| (status.node, status)).collect();
        let (mut links, mut heard, mut expected) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for (&node, status) in &statuses {
            for peer in status.peers.iter().filter(|peer| members.contains(&peer.node)) {
                links.insert((node, peer.node), peer);
                expected.insert(peer.node);
                if peer.is_heard {
                    *heard.entry(peer.node).or_insert(true) &= peer.is_waiting;
                }
            }
        }
        let is_down = |node: &u32| {
            !statuses.contains_key(node)
                && !heard.contains_key(node)
                && (were_all_asked || expected.contains(node))
        };
        let down = members.into_iter().filter(is_down).collect();
        Nodes { cluster, statuses, links, heard, down, were_all_asked }
    }

    pub fn statuses(&self) -> impl Iterator<Item = &'a NodeStatus> {
        self.statuses.values().copied()
    }

    pub fn status(&self, node: u32) -> Option<&'a NodeStatus> {
        self.statuses.get(&node).copied()
    }

    pub fn address(&self, node: u32) -> &str {
        self.cluster.member(NodeId(node)).map_or("?", |member| &member.address)
    }

    /// Whether a node is known to be running.
    pub fn is_heard_of(&self, node: u32) -> bool {
        self.statuses.contains_key(&node) || self.heard.contains_key(&node)
    }

    /// Whether a node can confirm writes, for all that is known.
    pub fn may_confirm(&self, node: u32) -> bool {
        self.absence(node).is_none()
    }

    /// Whether a node would know of any leader among `voters`. One that lacks witnesses does, unless it is cut off as well.
    pub fn would_know_leader(&self, node: u32, voters: &[u32]) -> bool {
        let is_heard = |&voter: &u32| !self.is_cut(node, voter);
        self.may_confirm(node) || self.absence(node) == Some(Cause::Witnesses) && voters.iter().all(is_heard)
    }

    /// Why a node takes no part in any shard, if that is so.
    fn absence(&self, node: u32) -> Option<Cause> {
        match self.status(node) {
            Some(status) if status.state() == State::Waiting => Some(Cause::Waiting),
            Some(status) => status.lacks_witnesses().then_some(Cause::Witnesses),
            None if self.down.contains(&node) => Some(Cause::Down),
            None => (self.heard.get(&node) == Some(&true)).then_some(Cause::Waiting),
        }
    }

    /// Everything that is wrong with nodes, whether or not it stops a shard.
    pub fn faults(&self) -> Causes {
        let mut faults = Causes::new();
        // A leader refuses a subject for the sake of its shard's disks, which need not include its own.
        let are_subjects_refused = self.statuses().any(|status| status.shows("refuses_subjects"));
        for node in self.cluster.members.iter().map(|member| member.id) {
            let fault = self.absence(node).or_else(|| match self.status(node) {
                None => Some(Cause::Unreachable),
                Some(status) if status.shows("repairing_replicas") => Some(Cause::Damage),
                Some(status) if has_hung_disk(status) => Some(Cause::SlowDisk),
                Some(status) if has_full_disk(status) => Some(Cause::DiskFull),
                Some(status) if status.shows("replicas_without_room") => Some(Cause::DiskFull),
                Some(status) if are_subjects_refused && status.shows("disk_short") => Some(Cause::DiskFull),
                Some(status) if status.state() == State::CatchingUp => Some(Cause::CatchingUp),
                Some(status) if status.shows("losing_packets") => Some(Cause::PacketLoss),
                Some(status) if status.shows("disk_slower_than_peers") => Some(Cause::SlowDisk),
                Some(status) if status.shows("reads_behind") => Some(Cause::ReadsBehind),
                Some(status) => has_lost_data(status).then_some(Cause::Damage),
            });
            blame(&mut faults, fault, [node]);
        }
        let broken = self.links.keys().copied().filter(|&(one, other)| self.is_cut(one, other));
        blame(&mut faults, Some(Cause::Partition), likeliest_ends(broken));
        let useless =
            self.links.iter().filter(|(_, link)| link.is_heard && link.round_trip >= USELESS_ROUND_TRIP);
        blame(&mut faults, Some(Cause::SlowLinks), likeliest_ends(useless.map(|(&ends, _)| ends)));
        faults
    }

    /// Whether two nodes are running, and one of them does not hear the other.
    pub(super) fn is_cut(&self, one: u32, other: u32) -> bool {
        self.is_heard_of(one)
            && self.is_heard_of(other)
            && self.both_ways(one, other).any(|link| !link.is_heard)
    }

    fn is_slow(&self, one: u32, other: u32) -> bool {
        self.both_ways(one, other).any(|link| link.is_heard && link.round_trip >= SLOW_ROUND_TRIP)
    }

    pub(super) fn is_useless(&self, one: u32, other: u32) -> bool {
        self.both_ways(one, other).any(|link| link.is_heard && link.round_trip >= USELESS_ROUND_TRIP)
    }

    fn both_ways(&self, one: u32, other: u32) -> impl Iterator<Item = &PeerStatus> {
        [(one, other), (other, one)].into_iter().filter_map(|ends| self.links.get(&ends).copied())
    }

    /// Why a shard is not [`ShardState::Serving`].
    pub(super) fn explain(&self, view: &ShardView, health: &ShardHealth) -> Causes {
        let mut causes = Causes::new();
        let voters = || view.members.voters.iter().copied();
        match health.state {
            ShardState::Serving => {}
            ShardState::Overloaded => blame(&mut causes, Some(Cause::Overload), health.leader),
            ShardState::Unseen => {
                let unseen = voters().filter(|&node| self.status(node).is_none() && self.may_confirm(node));
                blame(&mut causes, Some(Cause::Unreachable), unseen);
            }
            _ => return self.explain_stop(view, health),
        }
        causes
    }

    fn explain_stop(&self, view: &ShardView, health: &ShardHealth) -> Causes {
        let (mut causes, voters) = (Causes::new(), &view.members.voters);
        // Whatever else is wrong, such as a survivor's lack of witnesses, is then secondary.
        if !view.members.has_majority(|node| !self.down.contains(&node.0)) {
            blame(
                &mut causes,
                Some(Cause::Down),
                voters.iter().copied().filter(|node| self.down.contains(node)),
            );
            return causes;
        }
        let mut sound = Vec::new();
        for &node in voters {
            match self.voter_fault(node, view) {
                None => sound.push(node),
                fault => blame(&mut causes, fault, [node]),
            }
        }
        let pairs = || voters.iter().flat_map(|&one| voters.iter().map(move |&other| (one, other)));
        let cuts = pairs().filter(|&(one, other)| self.is_cut(one, other));
        blame(&mut causes, Some(Cause::Partition), likeliest_ends(cuts));
        let slow = pairs().filter(|&(one, other)| self.is_slow(one, other));
        blame(&mut causes, Some(Cause::SlowLinks), likeliest_ends(slow));

        let of_leader = match view.leading.map(|(_, replica)| replica.service()) {
            Some(Service::NotApplying | Service::NotReading) => Some(Cause::SlowDisk),
            // A node that hears too few witnesses does not vote on the time, however right its clock is.
            Some(Service::NoClock)
                if health.leader.is_none_or(|it| self.absence(it) != Some(Cause::Witnesses)) =>
            {
                Some(Cause::Clock)
            }
            _ => None,
        };
        blame(&mut causes, of_leader, health.leader);

        // One node that is down does not stop a shard, so naming only that would send the operator the wrong way.
        let is_well_linked = |one, other| !self.is_cut(one, other) && !self.is_slow(one, other);
        let could_lead = |&leader: &u32| {
            view.members.has_majority(|node| sound.contains(&node.0) && is_well_linked(leader, node.0))
        };
        let is_unexplained = match health.leader {
            Some(leader) => of_leader.is_none() && sound.contains(&leader) && could_lead(&leader),
            None => sound.iter().any(could_lead),
        };
        let committed = view.leading.map_or(0, |(_, leader)| leader.applied_index);
        let is_behind =
            |&node: &u32| view.replica_on(node).is_some_and(|replica| replica.last_index < committed);
        let (behind, current): (Vec<u32>, Vec<u32>) = sound.iter().copied().partition(is_behind);
        if is_unexplained
            && !behind.is_empty()
            && !view.members.has_majority(|node| current.contains(&node.0))
        {
            blame(&mut causes, Some(Cause::CatchingUp), behind);
        } else if (is_unexplained || causes.is_empty()) && !self.blame_late_witnesses(&sound, &mut causes) {
            blame(&mut causes, Some(Cause::Unknown), health.leader.map_or(sound, |leader| vec![leader]));
        }
        causes
    }

    /// Blames the slow links and disks of the witnesses that some of `voters` may have to wait for, and says whether there
    /// are any. A node reports only the witnesses that are seconds late, but less than that delays each of its writes.
    fn blame_late_witnesses(&self, voters: &[u32], causes: &mut Causes) -> bool {
        let has_slow_disk = |node: u32| self.status(node).is_some_and(has_slow_disk);
        let (mut links, mut disks) = (Vec::new(), Vec::new());
        for member in voters.iter().filter_map(|&node| self.cluster.member(NodeId(node))) {
            for witnesses in [&member.witnesses, &member.next_witnesses] {
                let heard = || {
                    witnesses
                        .iter()
                        .copied()
                        .filter(|&it| self.is_heard_of(it) && !self.is_cut(member.id, it))
                };
                let prompt = heard().filter(|&it| !self.is_useless(member.id, it) && !has_slow_disk(it));
                // Half are enough only if they are not the half that the node has excused.
                if 2 * prompt.count() <= witnesses.len() {
                    links.extend(
                        heard().map(|it| (member.id, it)).filter(|&(one, it)| self.is_useless(one, it)),
                    );
                    disks.extend(heard().filter(|&it| has_slow_disk(it)));
                }
            }
        }
        blame(causes, Some(Cause::SlowLinks), likeliest_ends(links.iter().copied()));
        blame(causes, Some(Cause::SlowDisk), disks.iter().copied());
        !links.is_empty() || !disks.is_empty()
    }

    /// Why one voter cannot help its shard to accept a message.
    fn voter_fault(&self, node: u32, view: &ShardView) -> Option<Cause> {
        if let Some(absence) = self.absence(node) {
            return Some(absence);
        }
        // A node that is heard and cannot be asked may well hear nothing itself.
        let Some(status) = self.status(node) else {
            return self.were_all_asked.then_some(Cause::Unreachable);
        };
        let replica = view.replica_on(node);
        if replica.is_some_and(|replica| replica.repair() != Repair::None) {
            Some(Cause::Damage)
        } else if has_hung_disk(status) {
            Some(Cause::SlowDisk)
        } else if has_full_disk(status) || replica.is_some_and(|replica| replica.lacks_room) {
            Some(Cause::DiskFull)
        } else if has_slow_disk(status) {
            Some(Cause::SlowDisk)
        } else if replica.is_none_or(|replica| replica.role() == Role::Learner) {
            Some(Cause::CatchingUp)
        } else {
            None
        }
    }
}

/// A disk that hangs no longer reports its room, so what its node says of that may be out of date.
fn has_hung_disk(status: &NodeStatus) -> bool {
    status.shows("disk_stalled") && !status.shows("writes_waiting_for_room")
}

fn has_lost_data(status: &NodeStatus) -> bool {
    status.shows("missing_messages") || status.shows("unrepairable_replicas")
}

fn has_full_disk(status: &NodeStatus) -> bool {
    status.shows("disk_nearly_full") || status.shows("writes_waiting_for_room")
}

fn has_slow_disk(status: &NodeStatus) -> bool {
    status.shows("disk_slow") || status.shows("disk_stalled")
}

fn blame(causes: &mut Causes, cause: Option<Cause>, nodes: impl IntoIterator<Item = u32>) {
    let Some(cause) = cause else { return };
    for node in nodes {
        causes.entry(cause).or_default().insert(node);
    }
}

/// For each faulty link, the end that has more faulty links, or both if they have as many.
fn likeliest_ends(links: impl Iterator<Item = (u32, u32)>) -> BTreeSet<u32> {
    let links: BTreeSet<[u32; 2]> = links.map(|(one, other)| [one.min(other), one.max(other)]).collect();
    let mut counts = BTreeMap::<u32, usize>::new();
    for &end in links.iter().flatten() {
        *counts.entry(end).or_default() += 1;
    }
    let ends = links.iter().flat_map(|&[one, other]| [(one, other), (other, one)]);
    ends.filter(|(end, far_end)| counts[end] >= counts[far_end]).map(|(end, _)| end).collect()
}
