//! The broker's limits and timings. Nodes use the defaults; the simulator shrinks the sizes, so that
//! a few messages reach the code that takes gigabytes to reach otherwise.

use std::time::Duration;

use crate::memory::MemoryBudget;

/// One boot of a machine. The machine's uptime lets two processes of the same boot compare their monotonic clocks.
#[derive(Clone, Copy, Debug)]
pub struct Boot {
    /// Differs for every machine and every boot.
    pub id: u64,
    /// The machine's uptime at the moment when this process's monotonic clock read zero.
    pub uptime_at_zero: Duration,
}

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// How often timers are looked at, unless the node is quiet. Each look costs in proportion to shards and peers, never channels.
pub const TICK: Duration = millis(25);
/// How often nodes that depend on each other say that they are there.
pub const HEARTBEAT: Duration = millis(100);
/// How often the other nodes and the control group do.
pub const SLOW_HEARTBEAT: Duration = millis(1_000);
/// The leader lease while round trips are short. After a crash, attaches wait for what is left of it.
pub const SHORTEST_LEASE: Duration = millis(100);
/// No leader asks for a longer lease. Safety rests on all nodes having the same value, since a replica that has
/// restarted assumes that it had granted this much.
pub const LONGEST_LEASE: Duration = millis(2_000);
/// The longest round trip that the timers of leaders and elections allow for.
pub const LONGEST_ROUND_TRIP: Duration = millis(1_500);
/// The election timeout while heartbeats are punctual. It covers a heartbeat's period, and then an iteration of the
/// engine in overload, which can take 150 ms.
pub const SHORTEST_SILENCE: Duration = millis(280);
/// The election timeout beside a leader whose entries have been coming without a gap. The entries may end at any
/// moment, so it still covers a heartbeat's period.
pub const STREAM_SILENCE: Duration = millis(150);
/// The longest election timeout on a quick link. A node that has been silent this long is taken to be down.
pub const SILENCE: Duration = millis(800);
/// A leader that has not heard from a majority for this long, and for what slow links add, steps down.
pub const QUORUM_LOST: Duration = millis(1_000);
/// A node stops confirming writes when it has one this old that too few witnesses have recorded.
pub const UNWITNESSED: Duration = millis(900);
/// Status reports a step of a message's path as stalled once it has taken this long. That is longer than a failover.
pub const STALL: Duration = millis(3_000);
/// A client's machine that acknowledges nothing for this long after a write has vanished or is cut off.
pub const PROBE_TIMEOUT: Duration = millis(1_000);
/// A connection that has been silent this long is closed.
pub const CLIENT_SILENCE: Duration = millis(60_000);

/// What a call costs until it is checkpointed, and again if it is replayed, however small it is.
pub const CALL_BYTES: u64 = 128;
/// What it counts towards the next checkpoint if its record is unsaved already. It then adds no record to that
/// checkpoint, and a replay needs no lookup for it. This is about the memory that a message's place takes until then.
pub const CHEAP_CALL_BYTES: u64 = 48;

/// What one client's connection may ask of a node.
#[derive(Clone, Copy, Debug)]
pub struct PerConnection {
    /// Holds and loans.
    pub holds: usize,
    /// Calls that wait behind the log. Sends and commits don't count, unless they are retries.
    /// It may have as many follows besides.
    pub waiting: usize,
    /// How many times a second it may have the cluster described or a pool begun. A status or a renewal counts ten times.
    pub questions: u32,
}

impl Default for PerConnection {
    fn default() -> PerConnection {
        PerConnection { holds: 1 << 20, waiting: 1 << 18, questions: 1_000 }
    }
}

/// Sizes and patience.
#[derive(Clone, Debug)]
pub struct Config {
    /// All the memory that the node may use. [`Config::memory`] has the parts of it that go to channels' records.
    pub memory_bytes: u64,
    /// The channel tables evict above this, and channels that nobody holds above a 32nd of it, or
    /// a quarter while there are pools. A leader's holds and unsaved changes stay regardless.
    pub cache_bytes: u64,
    /// They also evict what has not been used for this long.
    pub cache_age: Duration,
    /// A checkpoint starts after this much log, or sooner if its calls are small, which bounds what a restart must replay.
    pub checkpoint_bytes: u64,
    /// A node that does more work than that in this time waits for up to three times as much. Each checkpoint writes every
    /// streaming channel's record again, and the index must then merge them (journal 4051).
    pub checkpoint_spacing: Duration,
    /// One also starts after this long, if anything has changed.
    pub checkpoint_age: Duration,
    /// How many changed records a worker copies for a checkpoint in one step.
    pub checkpoint_slice: usize,
    /// How many entries' places a node keeps in memory for replicas that lag. Older ones are archived in its log.
    pub retained_entries: usize,
    /// A topic that has more eras of settings than this forgets them after its next recount.
    pub retained_eras: usize,
    /// Sends are refused while a node has this much that is not applied, or not synced.
    pub backlog_bytes: u64,
    /// Deliveries to a connection pause while it has this much that the socket has not taken.
    pub connection_bytes: usize,
    /// A description is only offered to clients, and not sent, if their number times its shards and topics is more than this.
    pub described_shards: usize,
    /// A session is forgotten after being away this long.
    pub session_age: Duration,
    /// The memory that sessions and their remembered outcomes may take on a node. Its shards get equal parts.
    pub session_bytes: u64,
    /// How long a commit may wait for other traffic to ride with.
    pub commit_delay: Duration,
    /// How fast a node takes in shards that are moving to it. Lost replicas are rebuilt as fast as can be.
    pub move_bytes_per_second: u64,
    /// About how many channels a pool keeps in memory in each shard. The rest wait in the index.
    pub pool_channels: usize,
    /// The same for all pools of all shards that a node leads. Each channel takes up to about 500 bytes.
    pub all_pool_channels: usize,
    /// How much memory a node's replicas may together use for their newest messages, which are then read without the disk.
    pub recent_bytes: usize,
    /// They keep none for longer than this.
    pub recent_age: Duration,
    /// A holder that has lost its connection, or its leader, has this long before a pool may take its channels.
    pub absence: Duration,
    /// A pool worker whose end of a connection has closed is taken for dead unless it is back within this time.
    pub reconnect_grace: Duration,
    /// How many deferred holds a session is invited to reattach at a time.
    pub invitation_batch: u32,
    /// A node invites one idle hold in this time, and as many holds with unread messages.
    pub invitation_interval: Duration,
    /// How many fencing tokens a leader keeps in each shard in order to invite their holds first.
    pub invited_tokens: usize,
    /// When many suspensions or back-offs end together, the cluster as a whole resumes one hold in this time, or
    /// several while they commit promptly.
    pub resume_interval: Duration,
    /// Replicas are evened out only when no node has come or gone for this long.
    pub calm: Duration,
    /// A shard is split when it takes more room than this.
    pub split_bytes: u64,
    /// Or when it has applied more calls a second than this, which is about three quarters of what one core can lead.
    pub split_rate: u64,
    /// Both are judged over spans of this length, so that a burst splits nothing.
    pub split_after: Duration,
    /// Leaders are placed by their load once it has been uneven for this long.
    pub balance_after: Duration,
    /// That is only while some node's shards get so many calls a second. A lighter load delays no message.
    pub balance_rate: u64,
    /// Shards are split until each node of a grown cluster can lead at least so many.
    pub shards_per_node: usize,
    /// An extent in the bucket ends once it has so much before compression, and a pack at 16 times as much.
    pub extent_bytes: usize,
    /// A node excuses half of its disk witnesses once they have not answered for this long. Promise 11 allows 10 s.
    /// A shorter time would let more brief outages leave the node dependent on the other half.
    pub excuse_after: Duration,
    /// A disk that knows of no other member serves only once an operator has vouched for it. It is off on a node that has
    /// `--alone`, whose comment in `serve.rs` says when to give that (journal 1330).
    pub waits_when_alone: bool,
    /// The newest format that the node reads. Tests raise it in order to play the next release.
    pub newest_format: u32,
    /// Where the node serves HTTP, or empty. It only reports this in its status, so that consoles can link to each other.
    pub http_address: String,
    /// Hashes of where the data folder is, and of where it was at its first start. The node only reports them.
    pub place: u64,
    pub first_place: u64,
    /// Clients must show an access token, or a node's certificate.
    /// It is on when the node has `--token-keys`, whose comment in `serve.rs` says when to give that (journal
    /// 123).
    pub needs_tokens: bool,
    /// What each of them may ask.
    pub per_connection: PerConnection,
    /// The limits for all connections together are multiples of `per_connection`, or of these if they are higher.
    pub shared_floor: PerConnection,
}

impl Config {
    /// How the node's memory is divided.
    pub fn memory(&self) -> MemoryBudget {
        MemoryBudget(self.memory_bytes)
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            memory_bytes: 8 << 30,
            cache_bytes: 1 << 30,
            cache_age: Duration::from_secs(120),
            checkpoint_bytes: 128 << 20,
            checkpoint_spacing: Duration::from_secs(1),
            checkpoint_age: Duration::from_secs(10),
            checkpoint_slice: 1_024,
            retained_entries: 1 << 20,
            retained_eras: 32,
            backlog_bytes: 64 << 20,
            connection_bytes: 1 << 20,
            described_shards: 32 << 10,
            session_age: Duration::from_secs(600),
            session_bytes: 1 << 30,
            commit_delay: millis(5),
            move_bytes_per_second: 64 << 20,
            pool_channels: 4_096,
            all_pool_channels: 256 << 10,
            recent_bytes: 128 << 20,
            recent_age: Duration::from_secs(10),
            absence: Duration::from_secs(3),
            reconnect_grace: millis(500),
            invitation_batch: 16,
            invitation_interval: Duration::from_micros(20),
            invited_tokens: 1 << 16,
            resume_interval: Duration::from_micros(25),
            calm: Duration::from_secs(3),
            split_bytes: 32 << 30,
            split_rate: 250_000,
            split_after: Duration::from_secs(30),
            balance_after: Duration::from_secs(10),
            balance_rate: 10_000,
            shards_per_node: 4,
            extent_bytes: 1 << 20,
            excuse_after: Duration::from_secs(7),
            waits_when_alone: false,
            newest_format: runnel_proto::versions::DISK_FORMAT.newest,
            http_address: String::new(),
            place: 0,
            first_place: 0,
            needs_tokens: false,
            per_connection: PerConnection::default(),
            shared_floor: PerConnection::default(),
        }
    }
}
