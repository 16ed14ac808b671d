//! What a node writes to its log besides entries: its replicas and their votes, its record as a
//! witness, its description of the cluster, and its clock.
//!
//! A later note overrides an earlier one, item by item. Each checkpoint begins by writing all of it
//! afresh, so recovery never needs a note from before that.

use prost::Message;
use runnel_proto::wire::{Cluster, ClusterDiff};

use crate::ids::SpaceId;
use crate::message::Address;
use crate::storage::{Log, Logged, Mark};
use crate::summary::LogEnd;
use crate::summary::Summary;

#[derive(Clone, PartialEq, Message)]
pub struct Note {
    #[prost(message, repeated, tag = "1")]
    pub replicas: Vec<Identity>,
    #[prost(message, repeated, tag = "2")]
    pub witnessed: Vec<Witnessed>,
    #[prost(message, optional, tag = "3")]
    pub cluster: Option<Cluster>,
    /// The next description, as its difference from the last one in the log.
    #[prost(message, optional, tag = "1880")]
    pub cluster_diff: Option<ClusterDiff>,
    /// The lowest space that has never been used.
    #[prost(uint32, tag = "4")]
    pub next_space: u32,
    /// The disk has had replicas, though it may have none now.
    #[prost(bool, tag = "5")]
    pub has_served: bool,
    /// What each of this node's witnesses has recorded of it, if this is not empty.
    #[prost(message, repeated, tag = "6")]
    pub entrusted: Vec<Witnessed>,
    #[prost(message, optional, tag = "15")]
    pub clock: Option<SavedClock>,
    /// The witnesses that this node has excused, if that has changed.
    #[prost(message, optional, tag = "80")]
    pub excuse: Option<ExcuseNote>,
    /// Checkpoints that have just been taken or received. The index has the same facts, but it may be damaged.
    #[prost(message, repeated, tag = "120")]
    pub checkpoints: Vec<CheckpointNote>,
    /// In the note that ends a checkpoint, the address from which recovery must read the log.
    #[prost(uint64, optional, tag = "121")]
    pub replay_from: Option<u64>,
    // Format 5 used tag 830, which is skipped.
}

/// The durable part of a node's excuse for its absent disk witnesses.
#[derive(Clone, PartialEq, Message)]
pub struct ExcuseNote {
    /// A watermark that only these have recorded does not count as witnessed. Empty if there is no excuse.
    #[prost(uint32, repeated, tag = "1")]
    pub witnesses: Vec<u32>,
    /// This disk may also start without their answers.
    #[prost(bool, tag = "2")]
    pub is_granted: bool,
}

/// What a node knew of the time of day at one moment. A later process can use it until the machine reboots.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct SavedClock {
    /// The [id of the boot](crate::config::Boot::id).
    #[prost(fixed64, tag = "1")]
    pub boot: u64,
    /// The machine's uptime at that moment.
    #[prost(uint64, tag = "2")]
    pub uptime_micros: u64,
    /// The earliest that the time of day could be, in milliseconds since the Unix epoch.
    #[prost(uint64, tag = "3")]
    pub earliest: u64,
    /// The latest that the time of day could be.
    #[prost(uint64, tag = "4")]
    pub latest: u64,
    /// What the node's wall clock showed.
    #[prost(uint64, tag = "5")]
    pub wall: u64,
    /// What the wall clock showed when its present leap began, if it had leapt.
    #[prost(uint64, optional, tag = "6")]
    pub leap_began: Option<u64>,
    /// What the node voted with, if its wall clock was in quarantine.
    #[prost(message, optional, tag = "7")]
    pub reckoning: Option<Reckoning>,
    /// How many billionths faster than the monotonic clock the wall clock had been found to run.
    #[prost(sint64, optional, tag = "8")]
    pub wall_rate: Option<i64>,
    /// What it had last heard of the cluster's wall clocks.
    #[prost(message, repeated, tag = "9")]
    pub wall_errors: Vec<WallError>,
    /// When the cluster last started after a reboot of all its machines, or 0.
    #[prost(uint64, tag = "10")]
    pub powered_on_at: u64,
    /// The time to which the cluster has last followed a lasting leap ahead, or 0.
    #[prost(uint64, tag = "11")]
    pub leapt_to: u64,
    /// From this time on, the node's bounds have not moved towards wall clocks that were ahead.
    #[prost(uint64, tag = "12")]
    pub steady_since: u64,
    /// The present or the last leap ahead of most wall clocks.
    #[prost(message, optional, tag = "13")]
    pub leap_ahead: Option<LeapAhead>,
    /// The last time that the node knew most clocks to have reached.
    #[prost(message, optional, tag = "14")]
    pub measured: Option<Measured>,
    /// The latest such time that it knew of from before a reboot.
    #[prost(message, optional, tag = "15")]
    pub before_gap: Option<Measured>,
}

/// A time that most members' clocks had reached, and that a leader on the node which saw this would have logged.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct Measured {
    /// The cluster's last start after a reboot of all its machines. Monotonic clocks had kept the time since.
    #[prost(uint64, tag = "1")]
    pub powered_on_at: u64,
    /// The time.
    #[prost(uint64, tag = "2")]
    pub time: u64,
    /// The end of the cluster's last leap ahead.
    #[prost(uint64, tag = "3")]
    pub leapt_to: u64,
}

impl Measured {
    /// The time, if no gap or leap that a shard has yet to log lies before it. Otherwise 0.
    #[inline]
    pub fn time_for(self, summary: &Summary) -> u64 {
        let is_unbroken = self.powered_on_at == summary.powered_on_at
            && self.leapt_to <= summary.time
            && !summary.awaits_restore_gap();
        if is_unbroken { self.time } else { 0 }
    }
}

/// A period in which most wall clocks were ahead of a node's bounds.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct LeapAhead {
    /// The cluster's time when the node first saw that.
    #[prost(uint64, tag = "1")]
    pub from: u64,
    /// The cluster's time when the node last saw it.
    #[prost(uint64, tag = "2")]
    pub until: u64,
    /// By how many milliseconds they were then ahead of the latest bound.
    #[prost(uint64, tag = "3")]
    pub least: u64,
    /// By how many they were ahead of the earliest.
    #[prost(uint64, tag = "4")]
    pub most: u64,
}

/// A node's word on how far its wall clock is outside its bounds on the time of day.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct WallError {
    /// The node's id.
    #[prost(uint32, tag = "1")]
    pub node: u32,
    /// A later word has a higher one.
    #[prost(uint64, tag = "2")]
    pub version: u64,
    /// Negative if the clock is behind.
    #[prost(sint64, tag = "3")]
    pub millis: i64,
    // Format 7 used tag 4, which is skipped.
    /// How long ago the clock last had that error, unless it is no longer heard.
    #[prost(uint32, optional, tag = "5")]
    pub age_millis: Option<u32>,
}

/// This node's replica of a shard.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Identity {
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// 0 if it has been deleted.
    #[prost(uint64, tag = "2")]
    pub replica: u64,
    #[prost(uint32, tag = "3")]
    pub space: u32,
    #[prost(uint64, tag = "4")]
    pub term: u64,
    #[prost(uint64, tag = "5")]
    pub vote: u64,
    /// The index has a checkpoint of the space.
    #[prost(bool, tag = "7")]
    pub is_saved: bool,
    /// The last change of members that it has applied, and so knows to be committed.
    #[prost(uint64, tag = "8")]
    pub members_changed_at: u64,
    /// Where its log ended, if it has discarded its copy of the shard and has not received a new one.
    #[prost(message, optional, tag = "70")]
    pub discarded: Option<LogEnd>,
    /// It has begun a new log after the entry that `discarded` names, and applies none of it.
    #[prost(bool, tag = "140")]
    pub is_log_only: bool,
    /// It is damaged, and must not vote or answer before it has a good copy.
    #[prost(bool, tag = "120")]
    pub is_repairing: bool,
    /// The newest shard that has been split from this one, and to which this replica has passed its id on.
    #[prost(uint32, tag = "450")]
    pub last_child: u32,
    // Format 5 used the tag 976 for a damaged message in an only copy. Such damage is found again.
}

/// Where a space's checkpoint stands in its replica's log.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct CheckpointNote {
    #[prost(uint32, tag = "1")]
    pub space: u32,
    /// The last entry that the checkpoint reflects.
    #[prost(message, required, tag = "2")]
    pub last_applied: LogEnd,
    /// The entry before those that the checkpoint has left in the replayed log for a member that may lack them.
    #[prost(message, optional, tag = "3")]
    pub kept_after: Option<LogEnd>,
}

/// What a node's wall clock would show if it had not leapt.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Reckoning {
    /// It would show no earlier time than this,
    #[prost(uint64, tag = "1")]
    pub earliest: u64,
    /// and no later one than this.
    #[prost(uint64, tag = "2")]
    pub latest: u64,
}

/// How far a disk has got, and the other node: that whose disk it is, or that which knows.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Witnessed {
    #[prost(uint32, tag = "1")]
    pub node: u32,
    #[prost(message, required, tag = "2")]
    pub mark: Mark,
}

/// Where recovery must begin to read, if this is the note that ends a checkpoint.
pub fn replay_start(logged: &Logged) -> Option<Address> {
    let Logged::Note(note) = logged else { return None };
    Note::decode(&note[..]).ok()?.replay_from.map(Address)
}

impl Note {
    /// Notes a description, in a log to which this run has written the one of version `noted`, or none if that is 0.
    pub fn of_description(cluster: &Cluster, noted: u64) -> Note {
        let cluster_diff = cluster.diff_since(noted);
        Note { cluster: cluster_diff.is_none().then(|| cluster.clone()), cluster_diff, ..Note::default() }
    }

    /// Turns the description that the earlier notes gave into this note's, if it has one. Recovery may begin among
    /// differences whose base is gone. Those are passed over, since a checkpoint's first note follows them.
    pub fn update_description(&mut self, noted: &mut Option<Cluster>) {
        if let (Some(noted), Some(diff)) = (noted.as_mut(), &self.cluster_diff) {
            noted.apply(diff);
        }
        *noted = self.cluster.take().or(noted.take());
    }

    pub fn append(self, next_space: SpaceId, log: &mut impl Log) -> Address {
        log.append_note(&Note { next_space: next_space.0, ..self }.encode_to_vec())
    }
}
