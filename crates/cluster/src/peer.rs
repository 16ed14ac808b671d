//! What nodes say to each other. A frame between nodes is a list of [`Item`]s.
//!
//! Any of them may be lost, repeated or late. Raft's own types never meet outside bytes: they are
//! rebuilt from these, which `prost` parses.

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, EntryType, MessageType};
use runnel_model::cold::SingleKeys;
use runnel_model::notes::{Reckoning, WallError, Witnessed};
use runnel_model::storage::{Mark, Positioned, Remainder};
use runnel_model::summary::LogEnd;
use runnel_proto::wire::{Cluster, ClusterDiff};

/// One thing said.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Item {
    /// Absent if it is of a later version.
    #[prost(oneof = "Kind", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 16, 60, 61, 140, 990, 1880")]
    pub kind: Option<Kind>,
}

/// The kinds of [`Item`].
#[derive(Clone, PartialEq, prost::Oneof)]
#[allow(clippy::large_enum_variant, reason = "a message is encoded as soon as it is made")]
pub enum Kind {
    /// For one replica.
    #[prost(message, tag = "1")]
    Raft(RaftMessage),
    /// How far the sender's disk has got. It goes ahead of whatever depends on those writes.
    #[prost(message, tag = "2")]
    Mark(Mark),
    /// The sender is there.
    #[prost(message, tag = "3")]
    Heartbeat(Heartbeat),
    /// A newer description than the receiver has said that it has.
    #[prost(message, tag = "4")]
    Cluster(Cluster),
    /// The same, as its difference from that one.
    #[prost(message, tag = "1880")]
    ClusterDiff(ClusterDiff),
    /// Asks for a chunk of a shard. Its `data` is empty.
    #[prost(message, tag = "5")]
    Pull(Chunk),
    /// Answers a pull. Empty `data` means that the transfer must start again.
    #[prost(message, tag = "6")]
    Chunk(Chunk),
    /// For the control group's leader.
    #[prost(message, tag = "7")]
    Join(Applicant),
    /// Asks for the messages whose tombstones it has.
    #[prost(message, tag = "8")]
    Wanted(MessageCopies),
    /// Answers that with those which the sender has intact.
    #[prost(message, tag = "9")]
    Found(MessageCopies),
    /// Entries for a candidate, from a log-only replica. It is an append whose term is that of the sender's last entry.
    #[prost(message, tag = "140")]
    LogOffer(RaftMessage),
    /// A copy of a heartbeat's time of day, which travels in [`Lane::Clock`]. The rest of the heartbeat is left empty.
    #[prost(message, tag = "990")]
    Time(Heartbeat),
    /// The sender runs, but its heartbeat is waiting for one of its workers. This counts as a Raft message would.
    #[prost(message, tag = "16")]
    Alive(runnel_proto::wire::Empty),
    /// What subjects have used at the sender, for the seat that adds it up.
    #[prost(message, tag = "60")]
    QuotaReport(QuotaReport),
    /// Answers that.
    #[prost(message, tag = "61")]
    QuotaTotals(QuotaTotals),
}

/// Which of two connections to a node a frame must take. No order is kept between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Everything but [`Kind::Time`].
    #[default]
    Main,
    /// Only [`Kind::Time`], so that a reading of the clock never waits behind entries or chunks. A reading says only
    /// that the time is no earlier than it shows, so the log's time would fall behind by as long as readings wait.
    Clock,
}

/// Something that is counted for each subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, prost::Enumeration)]
pub enum Resource {
    /// A rate of messages.
    Messages = 0,
    /// A rate of their bytes.
    Bytes = 1,
    /// A rate of HTTP requests that store no message.
    Requests = 2,
    /// A level of live reads over HTTP.
    LiveReads = 3,
    /// A level of stored bytes.
    Stored = 4,
    /// The part of that which is in records without messages.
    Records = 5,
}

/// One subject's use of one resource.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, prost::Message)]
pub struct Meter {
    /// A `SubjectId`.
    #[prost(fixed64, tag = "1")]
    pub subject: u64,
    /// A topic's id, or 0 for all topics together.
    #[prost(uint32, tag = "2")]
    pub topic: u32,
    /// What is counted.
    #[prost(enumeration = "Resource", tag = "3")]
    pub resource: i32,
}

/// A meter's value. That of a rate is a time in microseconds: how long the quota takes to allow what has been used.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct MeterReading {
    /// Whose it is.
    #[prost(message, required, tag = "1")]
    pub meter: Meter,
    /// See the lists that hold it.
    #[prost(uint64, tag = "2")]
    pub value: u64,
    /// The quota, or 0 if the sender does not say.
    #[prost(uint64, tag = "3")]
    pub limit: u64,
}

/// See [`crate::quotas`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct QuotaReport {
    /// Counts the sender's reports. With 0 the receiver forgets the sender's levels.
    #[prost(uint64, tag = "1")]
    pub number: u64,
    /// The meters that have just been checked against a quota. A rate has what was spent since it was last reported, and
    /// stored bytes have what was admitted.
    #[prost(message, repeated, tag = "2")]
    pub used: Vec<MeterReading>,
    /// The sender's levels that have changed since they were last reported.
    #[prost(message, repeated, tag = "3")]
    pub levels: Vec<MeterReading>,
    /// The sender knows of a quota on stored bytes.
    #[prost(bool, tag = "4")]
    pub has_stored_quotas: bool,
    /// A subject is near such a quota, so whatever it has freed should be found soon.
    #[prost(bool, tag = "5")]
    pub is_count_urgent: bool,
    /// The sender has not counted just the shards that it now leads, so the cluster's stored bytes may add up to too little.
    #[prost(bool, tag = "5210")]
    pub is_recounting: bool,
    /// In report 0: the cluster's stored bytes as the sender was last told them, for a seat that has just taken over.
    #[prost(message, repeated, tag = "5211")]
    pub last_totals: Vec<MeterReading>,
}

/// See [`crate::quotas`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct QuotaTotals {
    /// For a rate, how far the whole cluster is ahead of it. For a level, the sum of all nodes but the receiver.
    #[prost(message, repeated, tag = "1")]
    pub totals: Vec<MeterReading>,
    /// A report has been missed, so the receiver must report all of its levels again.
    #[prost(bool, tag = "2")]
    pub wants_all: bool,
    /// Some nodes may have yet to report, so a level may be too low.
    #[prost(bool, tag = "3")]
    pub is_partial: bool,
    /// As some node has reported.
    #[prost(bool, tag = "4")]
    pub has_stored_quotas: bool,
    /// As some node has just reported.
    #[prost(bool, tag = "5")]
    pub is_count_urgent: bool,
}

/// A node that wants to be a member, or a member that has been given another zone.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Applicant {
    /// `host:port`.
    #[prost(string, tag = "1")]
    pub address: String,
    /// Empty if it has none.
    #[prost(string, tag = "2")]
    pub zone: String,
    /// The member that asks for a change of its zone, or 0 if a newcomer asks to be admitted.
    #[prost(uint32, tag = "3")]
    pub member: u32,
}

/// One heartbeat for all the shards that two nodes share.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Heartbeat {
    /// When it was sent.
    #[prost(message, required, tag = "1")]
    pub sent: Moment,
    /// The `sent` of the newest heartbeat from the receiver. All else here was true after that moment.
    #[prost(message, required, tag = "2")]
    pub echo: Moment,
    /// How long the sender had had that heartbeat when it sent this one. The rest of the time was the round trip.
    #[prost(uint64, tag = "90")]
    pub echo_age_micros: u64,
    /// The sender needs a lease, and asks for a heartbeat in return at once.
    #[prost(bool, tag = "91")]
    pub is_probe: bool,
    /// How many millionths of the sender's packets to the receiver have lately been lost.
    #[prost(uint32, tag = "170")]
    pub link_loss: u32,
    /// The shortest election timeout that the sender allows since a mistaken election, or 0.
    #[prost(uint32, tag = "200")]
    pub timeout_floor_millis: u32,
    /// How much longer that floor lasts.
    #[prost(uint32, tag = "201")]
    pub timeout_floor_remaining_seconds: u32,
    /// The sender's time of day.
    #[prost(uint64, tag = "3")]
    pub wall: u64,
    /// What the sender knows of that clock.
    #[prost(enumeration = "Trust", tag = "14")]
    pub trust: i32,
    /// The earliest that the true time can be, as far as the sender knows, or 0.
    #[prost(uint64, tag = "4")]
    pub earliest: u64,
    /// The latest.
    #[prost(uint64, tag = "15")]
    pub latest: u64,
    /// False if `earliest` and `latest` are provisional or not checked. They may then be very wide, and only expose a leap.
    #[prost(bool, tag = "40")]
    pub is_clock_set: bool,
    /// What the sender votes with while its wall clock is in quarantine.
    #[prost(message, optional, tag = "41")]
    pub reckoning: Option<Reckoning>,
    /// What the sender has last heard of the cluster's wall clocks, while any is outside its node's bounds or the receiver asks.
    #[prost(message, repeated, tag = "42")]
    pub wall_errors: Vec<WallError>,
    /// When the cluster last started after a reboot of all its machines, or 0.
    #[prost(uint64, tag = "43")]
    pub powered_on_at: u64,
    /// The time to which the cluster has last followed a lasting leap ahead, or 0.
    #[prost(uint64, tag = "44")]
    pub leapt_to: u64,
    /// The sender has not lately heard most members' clocks, and asks for the receiver's `wall_errors`.
    #[prost(bool, tag = "45")]
    pub asks_for_wall_errors: bool,
    /// The sender has no bounds, and no monotonic clock that it knows of has kept time since it last had any.
    #[prost(bool, tag = "46")]
    pub has_rebooted: bool,
    /// The latest time that the sender knows to have been reached before a reboot.
    #[prost(message, optional, tag = "47")]
    pub before_gap: Option<runnel_model::notes::Measured>,
    /// Since when the sender's bounds have not moved towards clocks that were ahead. It is 0 if the sender does not say.
    #[prost(uint64, tag = "48")]
    pub steady_since: u64,
    /// The sender's disk, once it has begun a run.
    #[prost(message, required, tag = "5")]
    pub mark: Mark,
    /// The highest mark that the sender has heard from the receiver.
    #[prost(message, required, tag = "6")]
    pub heard: Mark,
    /// The highest that it has made durable.
    #[prost(message, required, tag = "7")]
    pub recorded: Mark,
    /// Of the sender's description of the cluster.
    #[prost(uint64, tag = "8")]
    pub cluster_version: u64,
    /// The sender depends on the receiver, and asks for frequent heartbeats.
    #[prost(bool, tag = "9")]
    pub close: bool,
    /// How the sender is.
    #[prost(message, required, tag = "10")]
    pub health: Health,
    /// The sender's replicas of the shards that concern the receiver.
    #[prost(message, repeated, tag = "11")]
    pub replicas: Vec<Report>,
    /// The sender must hear from the receiver, if only now and then.
    #[prost(bool, tag = "12")]
    pub needed: bool,
    /// The latest change of the sender's witnesses that they have recorded it to know of.
    #[prost(uint64, tag = "13")]
    pub witnessed_version: u64,
    /// Of the description on the sender's disk.
    #[prost(uint64, tag = "22")]
    pub durable_version: u64,
    /// For the control group: the moves that are over in the shards which the sender leads.
    #[prost(message, repeated, tag = "16")]
    pub moved: Vec<Moved>,
    /// For the control group: what each of the sender's replicas holds of each topic that has a limit.
    #[prost(message, repeated, tag = "20")]
    pub usage: Vec<ShardUsage>,
    /// From or to a seat of the control group: the sums over all shards.
    #[prost(message, optional, tag = "21")]
    pub sums: Option<UsageSums>,
    /// Where the sender's disk ended when it started. Nobody records this.
    #[prost(message, required, tag = "24")]
    pub at_start: Mark,
    /// The sender runs on an empty folder. Its former disk may yet return, without what it records meanwhile.
    #[prost(bool, tag = "977")]
    pub is_provisional: bool,
    /// For a provisional receiver: the sender's start, or the end of its excuse, waits for a record that will last.
    #[prost(bool, tag = "1120")]
    pub awaits_record: bool,
    /// For a provisional receiver: the sender's replicas of the shards that are placed on the receiver.
    #[prost(message, repeated, tag = "1121")]
    pub memberships: Vec<Membership>,
    /// The nodes for which both are witnesses, and of which the sender has no record.
    #[prost(uint32, repeated, tag = "25")]
    pub asks_about: Vec<u32>,
    /// What the sender has heard from those that the receiver has asked about.
    #[prost(message, repeated, tag = "26")]
    pub relayed_marks: Vec<Witnessed>,
    /// For the control group: the shards that the sender leads, and those for which it has long had no room.
    #[prost(message, repeated, tag = "70")]
    pub shard_rooms: Vec<ShardRoom>,
    /// For the control group: which topics are in force in the shards that the sender leads.
    #[prost(message, repeated, tag = "31")]
    pub topics_in_force: Vec<TopicsInForce>,
    /// For the control group: the topics that have too many eras in a shard that the sender leads.
    #[prost(uint32, repeated, tag = "919")]
    pub topics_with_excess_eras: Vec<u32>,
    /// The receiver's replicas of these shards may have the last copies of messages that their children lack on the sender.
    #[prost(uint32, repeated, tag = "459")]
    pub awaited_copies: Vec<u32>,
}

/// What a replica knows of its shard's voters. It tells a node with an empty disk whether they can do without its former one.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Membership {
    /// The shard.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// The replica's id.
    #[prost(uint64, tag = "2")]
    pub replica: u64,
    /// The last entry that it has applied.
    #[prost(uint64, tag = "3")]
    pub index: u64,
    /// The voters as of that entry, without those that an exchange is adding.
    #[prost(uint64, repeated, tag = "4")]
    pub old_voters: Vec<u64>,
    /// The voters without those that an exchange is removing.
    #[prost(uint64, repeated, tag = "5")]
    pub new_voters: Vec<u64>,
    /// The replica has a copy of the shard, and has found no damage in it.
    #[prost(bool, tag = "6")]
    pub is_intact: bool,
    /// Where its log ends.
    #[prost(message, optional, tag = "7")]
    pub log_end: Option<LogEnd>,
    /// Where its log ended, if it has discarded that and begun no new one.
    #[prost(message, optional, tag = "8")]
    pub discarded: Option<LogEnd>,
}

/// A shard has committed a version of the topics, and no earlier leader can still be serving it under older ones.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct TopicsInForce {
    /// The shard.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// The `topics_version` of the description that the topics come from.
    #[prost(uint64, tag = "2")]
    pub version: u64,
    /// The topics whose stamps have yet to be split for a new `history`, each with the newest version for which they have been.
    #[prost(btree_map = "uint32, uint64", tag = "4")]
    pub unsplit: std::collections::BTreeMap<u32, u64>,
    /// Whether the shard may have extents of format 6 or 7 in the bucket.
    #[prost(bool, tag = "5")]
    pub has_single_keys: bool,
    /// If its leader has found out: the only topics that may have them.
    #[prost(uint32, repeated, tag = "6")]
    pub single_key_topics: Vec<u32>,
}

impl TopicsInForce {
    /// Where the shard may have extents of format 6 or 7.
    pub fn single_keys(&self) -> SingleKeys {
        if self.has_single_keys && self.single_key_topics.is_empty() {
            return SingleKeys::Anywhere;
        }
        SingleKeys::OnlyIn(self.single_key_topics.iter().copied().collect())
    }
}

/// What counts against a topic's limits.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Usage {
    /// The topic.
    #[prost(uint32, tag = "1")]
    pub topic: u32,
    /// Its channels.
    #[prost(uint64, tag = "2")]
    pub channels: u64,
    /// Their unread bytes.
    #[prost(uint64, tag = "3")]
    pub unread_bytes: u64,
    /// The part of the unread bytes that borrowers have added.
    #[prost(uint64, tag = "4")]
    pub borrowed_bytes: u64,
    /// How many shards are counting it afresh, and so have counted too little.
    #[prost(uint64, tag = "5")]
    pub recounts: u64,
}

/// What one replica holds of the topics that have limits.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct ShardUsage {
    /// The shard.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// The last entry that the replica has applied.
    #[prost(uint64, tag = "2")]
    pub index: u64,
    /// The replica hears no leader, so it may be behind.
    #[prost(bool, tag = "3")]
    pub is_leaderless: bool,
    /// Only those of which it holds anything.
    #[prost(message, repeated, tag = "4")]
    pub topics: Vec<Usage>,
}

/// Sums that have every shard in them.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct UsageSums {
    /// How old their counts may be.
    #[prost(enumeration = "Freshness", tag = "1")]
    pub freshness: i32,
    /// Only the topics that have reached a limit, or are being counted afresh.
    #[prost(message, repeated, tag = "2")]
    pub full: Vec<Usage>,
}

/// Each telling makes sums less fresh, so nodes cannot keep them fresh between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum Freshness {
    /// A count may be of any age.
    Stale = 0,
    /// The sender has them from a seat that called them fresh.
    Relayed = 1,
    /// The sender has a seat, and has just heard of every shard.
    Fresh = 2,
}

/// How much room a shard needs, and how busy it is.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct ShardRoom {
    /// The shard.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// About how much a copy of it takes.
    #[prost(uint64, tag = "2")]
    pub bytes: u64,
    /// The sender's replica has long been unable to catch up for lack of room.
    #[prost(bool, tag = "3")]
    pub is_stalled: bool,
    /// That replica is a voter without which the shard can commit nothing.
    #[prost(bool, tag = "4")]
    pub is_blocking: bool,
    /// It is too large or too busy, with the hashes that end here. That tells a report from before a split.
    #[prost(uint32, optional, tag = "450")]
    pub outgrown_end: Option<u32>,
    /// How many calls it has just applied in a second.
    #[prost(uint32, tag = "5")]
    pub calls_per_second: u32,
}

/// A move that is over.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Moved {
    /// The shard.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// The version of the description in which the move began.
    #[prost(uint64, tag = "2")]
    pub version: u64,
    /// A node that the shard is leaving may have the last copy of a message, so those must keep their replicas for now.
    #[prost(bool, tag = "3")]
    pub keeps_old_copies: bool,
}

/// What a node knows of its own wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum Trust {
    /// Nothing: it has just started, or was paused for long enough to miss a jump.
    Unknown = 0,
    /// It agreed with others, and has not jumped since.
    Right = 1,
    /// It has jumped or been outvoted, and has not agreed with others since.
    Wrong = 2,
    /// The node's monotonic clock contradicts its wall clock, and has done so for less than ten minutes.
    Quarantined = 3,
}

/// A reading of one process's monotonic clock.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Moment {
    /// Random for each start.
    #[prost(fixed64, tag = "1")]
    pub process: u64,
    /// Microseconds.
    #[prost(uint64, tag = "2")]
    pub micros: u64,
}

/// How a node is.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Health {
    /// It trusts its disk, and takes part.
    #[prost(bool, tag = "1")]
    pub serving: bool,
    /// It would rather not lead: its disk is slow, it lacks disk witnesses, it doubts the time, or it is about to stop.
    #[prost(bool, tag = "2")]
    pub declines_leadership: bool,
    /// Its disk is nearly full.
    #[prost(bool, tag = "3")]
    pub nearly_full: bool,
    /// How many clients it has heard from lately.
    #[prost(uint32, tag = "4")]
    pub clients: u32,
    /// While its disk is nearly full or it has log-only replicas, how many bytes each of its shards may log in one heartbeat.
    #[prost(uint32, tag = "5")]
    pub shard_allowance: u32,
    /// How many more bytes of deletes each of them may log then. New sessions and reads get less.
    #[prost(uint32, tag = "80")]
    pub last_allowance: u32,
    /// Its disk is nearly full or it has log-only replicas, and yet it must write some shard's entries.
    #[prost(bool, tag = "770")]
    pub is_full_and_needed: bool,
    /// How many bytes of other shards may still move to it.
    #[prost(uint64, tag = "70")]
    pub room_for_moves: u64,
    /// While its disk is getting short, how many bytes one token's subject may have stored lately.
    #[prost(uint64, optional, tag = "600")]
    pub subject_share: Option<u64>,
    /// It has just refused a subject for its share, so the nodes whose disks are short should reclaim all that they can.
    #[prost(bool, tag = "660")]
    pub refuses_subjects: bool,
    /// It is still catching up, or still bringing back the holds of a shard that it has begun to lead.
    /// One more shard to lead would make its users wait.
    #[prost(bool, tag = "6")]
    pub is_settling: bool,
    /// It has been told to stop, so a peer that is stopping too must not count on it.
    #[prost(bool, tag = "946")]
    pub is_stopping: bool,
    /// It is stopping, and still has requests to answer. Peers that are stopping too stay for those.
    #[prost(bool, tag = "947")]
    pub has_last_requests: bool,
    /// While it is unwilling to lead only because its syncs or its witnesses are slow, how long its longest recent sync took.
    #[prost(uint32, optional, tag = "1101")]
    pub longest_sync_millis: Option<u32>,
    /// Its disk was very slow when it last read messages for clients.
    #[prost(bool, tag = "1350")]
    pub reads_crawl: bool,
    /// The newest format that its release reads.
    #[prost(uint32, tag = "14")]
    pub newest_format: u32,
    /// The format with which its folder is durably stamped, or 0 until its driver has said so.
    #[prost(uint32, tag = "15")]
    pub stamp: u32,
    /// How much it prefers that others lead.
    #[prost(enumeration = "Reluctance", tag = "170")]
    pub reluctance: i32,
    /// For how long its oldest unsynced write has lately waited, on average.
    #[prost(uint32, tag = "171")]
    pub write_wait_millis: u32,
    /// How many millionths of the packets are lost on the best of its links.
    #[prost(uint32, tag = "172")]
    pub packet_loss: u32,
    /// Its syncs are very slow, and a split's checkpoint might have to wait for another.
    #[prost(bool, tag = "3764")]
    pub is_unready_to_split: bool,
    /// How late its ticks have lately been, or how long its clients have waited to be read, on average.
    #[prost(uint32, tag = "173")]
    pub input_wait_micros: u32,
    /// How much of its cores' time the host of its virtual machine has lately taken, if it is busy enough to tell.
    #[prost(uint32, optional, tag = "5102")]
    pub steal_percent: Option<u32>,
    /// Its folder has been backed up while it was stopped.
    #[prost(bool, tag = "5140")]
    pub is_backed_up: bool,
}

/// A node whose input waits this long has as much as it can carry.
pub const STRAINING_WAIT: Duration = Duration::from_millis(20);

/// From this much steal on, a busy machine's packets and syncs queue, however little its node's input waits (journal 5102).
const HIGH_STEAL_PERCENT: u32 = 25;

impl Health {
    /// See [`Self::steal_percent`].
    pub fn has_high_steal(&self) -> bool {
        self.steal_percent >= Some(HIGH_STEAL_PERCENT)
    }

    /// Whether it is known to have at most half as much steal.
    pub fn has_far_less_steal_than(&self, other: &Health) -> bool {
        self.steal_percent.zip(other.steal_percent).is_some_and(|(own, theirs)| 2 * own <= theirs)
    }

    /// See [`Self::input_wait_micros`].
    pub fn input_wait(&self) -> Duration {
        Duration::from_micros(self.input_wait_micros.into())
    }

    /// Whether a further shard would only make its input wait longer.
    pub fn is_strained(&self) -> bool {
        self.input_wait() >= STRAINING_WAIT
    }

    /// Whether its input waits at most a third as long.
    pub fn waits_far_less_than(&self, wait: Duration) -> bool {
        3 * self.input_wait() <= wait
    }
}

/// Why a node that could lead prefers not to. A leader makes way for a voter whose reason comes earlier in this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
pub enum Reluctance {
    /// It is willing.
    None = 0,
    /// Its disk, its network or its share of CPU is much worse than its peers'.
    Degraded = 1,
    /// An operator has drained its zone.
    Drained = 2,
}

/// How far a node's copy of a shard reaches.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct CopyEnd {
    /// The shard.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// The copy's last entry.
    #[prost(message, required, tag = "2")]
    pub end: LogEnd,
}

/// One replica, in a heartbeat.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Report {
    /// Its shard.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// Its id.
    #[prost(uint64, tag = "2")]
    pub replica: u64,
    /// Its term.
    #[prost(uint64, tag = "3")]
    pub term: u64,
    /// Present if it leads.
    #[prost(message, optional, tag = "4")]
    pub lead: Option<Lead>,
    /// The last change of members that it would know to be committed after a restart.
    #[prost(uint64, tag = "5")]
    pub members_known_at: u64,
    /// The index of the last entry in its log.
    #[prost(uint64, tag = "70")]
    pub last_index: u64,
    /// It ignores entries for now, so the leader should send none.
    #[prost(bool, tag = "71")]
    pub takes_no_entries: bool,
    /// It has no room to catch up, either from the log or by a transfer.
    #[prost(bool, tag = "72")]
    pub waits_for_room: bool,
    /// It has discarded its copy of the shard. If its log does not end at 0, it is log-only.
    #[prost(bool, tag = "140")]
    pub has_no_copy: bool,
    /// The latest [`Lead::lease_until_micros`] that it has granted in this term, or 0.
    #[prost(uint64, tag = "90")]
    pub granted_until_micros: u64,
    /// The shortest time in which it could hear back from a majority of the voters, if it knows.
    #[prost(uint32, optional, tag = "91")]
    pub quorum_round_trip_millis: Option<u32>,
    /// It is within reach of no majority of the voters without the receiver.
    #[prost(bool, tag = "92")]
    pub needs_receiver: bool,
    /// If it is damaged, the last entry that it has applied. A checkpoint that repairs it must be at least as new.
    #[prost(message, optional, tag = "120")]
    pub damaged_at: Option<LogEnd>,
    /// If it has a checkpoint that would repair the receiver's replica, about how large that is.
    #[prost(uint64, optional, tag = "121")]
    pub offered_bytes: Option<u64>,
    /// It may lack a message that a node which the shard is leaving still has.
    #[prost(bool, tag = "122")]
    pub needs_old_copies: bool,
    /// It may lack a message that any other node still has, or its node's index has shown damage.
    #[prost(bool, tag = "123")]
    pub seeks_messages: bool,
}

impl Report {
    /// Whether the replica lacks nothing that its log says it has, so that another may give up its copy of that.
    pub fn is_whole(&self) -> bool {
        !self.has_no_copy && self.damaged_at.is_none() && !self.seeks_messages
    }
}

/// What a leader tells the receiver's replica.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Lead {
    /// The replica that the rest is meant for, or 0 if the receiver has no member.
    #[prost(uint64, tag = "1")]
    pub to: u64,
    /// What it has confirmed in this term.
    #[prost(uint64, tag = "2")]
    pub matched: u64,
    /// How much of that is committed.
    #[prost(uint64, tag = "3")]
    pub commit: u64,
    /// How far the shard has committed, if the receiver may lack some of that. It only tells the receiver how far behind it is.
    #[prost(uint64, tag = "6")]
    pub committed_beyond: u64,
    /// Every member has the entries up to here.
    #[prost(uint64, tag = "4")]
    pub everywhere: u64,
    /// If not 0, the leader's log no longer reaches it, and starts after this index.
    #[prost(uint64, tag = "5")]
    pub starts_after: u64,
    /// The end of the lease that the leader asks for, on the leader's monotonic clock.
    #[prost(uint64, tag = "90")]
    pub lease_until_micros: u64,
    /// How far away that end was when the heartbeat was sent.
    #[prost(uint64, tag = "91")]
    pub lease_micros: u64,
    /// How long ago a majority last confirmed this leader. Only a receiver that does not serve yet is told.
    #[prost(uint32, optional, tag = "92")]
    pub majority_age_millis: Option<u32>,
    /// What it takes to catch up.
    #[prost(message, required, tag = "70")]
    pub catch_up: CatchUp,
}

/// What a follower must know in order to catch up in the room that it has.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct CatchUp {
    /// The size of the entries that the leader has and the follower lacks, once the follower has said where its log ends.
    /// The shard's size stands in for entries that the leader no longer has.
    #[prost(uint64, optional, tag = "1")]
    pub log_bytes: Option<u64>,
    /// About how much room a transfer of the shard would take.
    #[prost(uint64, tag = "2")]
    pub shard_bytes: u64,
    /// The shard has no majority with room, so it needs every voter. The leader rate-limits what it logs for a full one.
    #[prost(bool, tag = "3")]
    pub is_needed: bool,
    /// Every other voter has a copy of the shard with this committed entry, so a follower whose log ends before it holds
    /// nothing that two others lack. Its index is 0 if there is none. It is absent if the leader does not know.
    #[prost(message, optional, tag = "140")]
    pub on_all_others: Option<LogEnd>,
    /// The leader's log begins after this index.
    #[prost(uint64, tag = "141")]
    pub log_base: u64,
    /// The hashes from this one on have been split off, and the leader does not know that two others have their messages.
    #[prost(uint32, optional, tag = "142")]
    pub unproven_from: Option<u32>,
    /// The shard accepts sends, and would not if the follower's disk were nearly full.
    #[prost(bool, tag = "5")]
    pub is_relied_on: bool,
    /// The shard can commit nothing, not even a move, until another voter returns or catches up.
    #[prost(bool, tag = "6")]
    pub is_stopped: bool,
}

/// A request for single messages of a shard, or its answer.
#[derive(Clone, PartialEq, prost::Message)]
pub struct MessageCopies {
    /// The shard.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// Random, and chosen by the node that asks.
    #[prost(fixed64, tag = "2")]
    pub id: u64,
    /// Of the sender's description of the cluster. A position from before a salvage may mean another message.
    #[prost(uint64, tag = "3")]
    pub cluster_version: u64,
    /// Tombstones in a request, and messages in an answer.
    #[prost(message, repeated, tag = "4")]
    pub messages: Vec<Positioned>,
    /// In a request, the last entry that the sender has applied of each recent term, oldest first.
    #[prost(message, repeated, tag = "5")]
    pub term_ends: Vec<LogEnd>,
    /// In an answer, what is known of the messages that it leaves out.
    #[prost(enumeration = "Remainder", tag = "6")]
    pub remainder: i32,
}

/// A piece of a shard transfer.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Chunk {
    /// The shard.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// Random, and chosen by the receiver of the shard.
    #[prost(fixed64, tag = "2")]
    pub transfer: u64,
    /// From 0.
    #[prost(uint64, tag = "3")]
    pub number: u64,
    /// In the store's format.
    #[prost(bytes = "bytes", tag = "4")]
    pub data: Bytes,
    /// If not 0, this is only a reminder that the chunk has been pulled so many times, or the receipt for one. A receipt has
    /// no data, and follows the chunk on its link.
    #[prost(uint32, tag = "5")]
    pub reminder: u32,
}

/// The fields of the `raft` crate's message that are used here.
#[derive(Clone, PartialEq, prost::Message)]
#[allow(missing_docs)]
pub struct RaftMessage {
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    #[prost(int32, tag = "2")]
    pub kind: i32,
    #[prost(uint64, tag = "3")]
    pub from: u64,
    #[prost(uint64, tag = "4")]
    pub to: u64,
    #[prost(uint64, tag = "5")]
    pub term: u64,
    #[prost(uint64, tag = "6")]
    pub log_term: u64,
    #[prost(uint64, tag = "7")]
    pub index: u64,
    #[prost(uint64, tag = "8")]
    pub commit: u64,
    #[prost(uint64, tag = "9")]
    pub commit_term: u64,
    #[prost(bool, tag = "10")]
    pub reject: bool,
    #[prost(uint64, tag = "11")]
    pub reject_hint: u64,
    /// They follow `index`.
    #[prost(message, repeated, tag = "12")]
    pub entries: Vec<Entry>,
    /// In an append, the length of the lease that the leader asks for. In a vote, what is left of earlier leaders' leases.
    #[prost(uint64, tag = "90")]
    pub lease_micros: u64,
}

/// One entry of a shard's log.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Entry {
    /// Its term.
    #[prost(uint64, tag = "1")]
    pub term: u64,
    /// Whether it changes the shard's members.
    #[prost(bool, tag = "2")]
    pub membership: bool,
    /// Its commands.
    #[prost(bytes = "bytes", tag = "3")]
    pub data: Bytes,
}

/// Heartbeats and snapshots are not among them: heartbeats and transfers take their place.
const SENT_KINDS: [MessageType; 7] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

impl Entry {
    pub fn into_raft(self, index: u64) -> eraftpb::Entry {
        let entry_type = if self.membership { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        eraftpb::Entry { entry_type, term: self.term, index, data: self.data, ..eraftpb::Entry::default() }
    }
}

impl RaftMessage {
    pub fn from_raft(shard: u32, message: eraftpb::Message, lease: Duration) -> Option<RaftMessage> {
        let eraftpb::Message {
            msg_type,
            from,
            to,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            entries,
            ..
        } = message;
        let entry = |entry: eraftpb::Entry| Entry {
            term: entry.term,
            membership: entry.entry_type != EntryType::EntryNormal,
            data: entry.data,
        };
        let (kind, entries) = (msg_type as i32, entries.into_iter().map(entry).collect());
        let message = RaftMessage {
            shard,
            kind,
            from,
            to,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            entries,
            lease_micros: lease.as_micros() as u64,
        };
        SENT_KINDS.contains(&msg_type).then_some(message)
    }

    pub fn into_raft(self) -> Option<eraftpb::Message> {
        let RaftMessage {
            kind,
            from,
            to,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            entries,
            ..
        } = self;
        // To the `raft` crate, a message without a term is one of its own.
        let msg_type = SENT_KINDS.into_iter().find(|sent| *sent as i32 == kind && term != 0)?;
        index.checked_add(entries.len() as u64 + 1)?;
        let entries =
            entries.into_iter().zip(index + 1..).map(|(entry, index)| entry.into_raft(index)).collect();
        Some(eraftpb::Message {
            msg_type,
            from,
            to,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            entries,
            ..eraftpb::Message::default()
        })
    }
}
