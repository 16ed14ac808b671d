//! Compares the replicas on stopped disks, shard by shard.
//!
//! Replicas that have applied the same entries must have the same counters, records and messages. So each shard's replicas
//! are brought to the last entry that they share. Nothing is decided by a vote, since a move may have copied a wrong replica.

mod shard;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use rayon::prelude::*;
use runnel_engine::offline::{LogOutline, StoppedNode};
use runnel_model::ids::ReplicaId;
use runnel_proto::ShardId;
use runnel_proto::wire::Cluster;
use runnel_store::{Opened, SpaceReader};

use crate::Error;
use crate::replay::{Replay, outline_logs};
use crate::sources::Source;

/// What the comparison of one shard has found.
#[derive(Debug)]
pub struct ComparedShard {
    /// The shard.
    pub shard: ShardId,
    /// How many of its voters are on none of the disks, or stopped before another's last checkpoint.
    pub voters_left_out: usize,
    /// The replicas that have been compared.
    pub replicas: Vec<ComparedReplica>,
    /// How many channels any of them has.
    pub channels: u64,
    /// How many of those are not the same in all.
    pub differing_channels: u64,
    /// The first few that are not.
    pub examples: Vec<DifferingChannel>,
}

/// One replica of a [`ComparedShard`].
#[derive(Debug)]
pub struct ComparedReplica {
    /// Its disk.
    pub folder: PathBuf,
    /// The place of the first replica that equals this one in everything.
    pub version: usize,
    /// How many channels it lacks that another has.
    pub absent_channels: u64,
    /// How many messages its own records retain, and it neither has nor knows to be damaged.
    pub absent_messages: u64,
    /// Its counts of what is unread disagree with its records, which proves that it is wrong.
    pub is_miscounted: bool,
}

/// A channel on which replicas disagree.
#[derive(Debug)]
pub struct DifferingChannel {
    /// Its topic's name.
    pub topic: String,
    /// Its name.
    pub name: bytes::Bytes,
    /// For each replica, its newest position, if it has the channel.
    pub ends: Vec<Option<runnel_proto::Position>>,
}

impl ComparedShard {
    /// Whether the replicas that have been compared are equal, and each agrees with itself.
    pub fn is_sound(&self) -> bool {
        self.replicas.iter().all(|it| it.version == 0 && it.absent_messages == 0 && !it.is_miscounted)
    }
}

/// Compares every shard of some stopped nodes' folders, which are only read. One whose index or recent log is damaged
/// is left out, and `left_out` is told why. Its node will rebuild it anyway.
pub fn compare_folders(
    mut folders: Vec<PathBuf>,
    left_out: impl Fn(&Error),
) -> Result<Vec<ComparedShard>, Error> {
    loop {
        match compare_sound_folders(&folders) {
            Err(ref error @ Error::Folder { ref path, cause: runnel_store::Error::Damaged(_) })
                if folders.len() > 1 =>
            {
                left_out(error);
                folders.retain(|folder| folder != path);
            }
            result => return result,
        }
    }
}

fn compare_sound_folders(folders: &[PathBuf]) -> Result<Vec<ComparedShard>, Error> {
    let sources = folders.iter().map(|folder| Source::lock(folder)).collect::<Result<Vec<_>, _>>()?;
    let disks = StoppedDisks::replay(folders, |place| sources[place].open(), crate::now())?;
    disks.shards().into_par_iter().map(|shard| disks.compare(shard)).collect()
}

/// Disks whose replicas have applied the entries that they share. `Guard` is whatever must live while a disk is read.
pub struct StoppedDisks<Guard> {
    cluster: Cluster,
    replicas: BTreeMap<ShardId, Vec<Replica>>,
    _guards: Vec<Guard>,
}

struct Replica {
    id: ReplicaId,
    folder: PathBuf,
    reader: SpaceReader,
}

impl<Guard> StoppedDisks<Guard> {
    /// `open` is given a place in `folders`, twice for each, and opens a copy of that disk which may be written to.
    pub fn replay(
        folders: &[PathBuf],
        open: impl Fn(usize) -> Result<(Opened, StoppedNode, Guard), Error>,
        now: u64,
    ) -> Result<StoppedDisks<Guard>, Error> {
        let nodes = folders.iter().enumerate().map(|(place, folder)| Ok((folder.as_path(), open(place)?.1)));
        let (cluster, logs) = outline_logs(nodes)?;
        // A child that only the replay splits off would inherit a generation that its other replicas lack.
        let committed = |_: &_, _: &_, _: &_| u64::MAX;
        let replay =
            Replay { cluster: &cluster, logs: &logs, last_index: LogOutline::common_end, committed, now };
        let (mut replicas, mut guards) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (place, folder) in folders.iter().enumerate() {
            let (opened, node, guard) = open(place)?;
            guards.push(guard);
            for (shard, id, reader) in replay.apply(opened, node).map_err(Error::folder(folder))? {
                replicas.entry(shard).or_default().push(Replica { id, folder: folder.clone(), reader });
            }
        }
        Ok(StoppedDisks { cluster, replicas, _guards: guards })
    }

    /// Every shard and the control group, but for those whose channels are still in their parents.
    pub fn shards(&self) -> BTreeSet<ShardId> {
        let described = self.cluster.shards.iter().filter(|shard| !shard.is_pending);
        described.map(|shard| ShardId(shard.id)).chain(self.replicas.keys().copied()).collect()
    }

    /// Reads all records and messages of one shard's replicas.
    pub fn compare(&self, shard: ShardId) -> Result<ComparedShard, Error> {
        let all = self.replicas.get(&shard).map_or(&[][..], Vec::as_slice);
        let newest = all.iter().map(|it| &it.reader.summary).max_by_key(|summary| summary.index);
        let index = newest.map(|summary| summary.index);
        let level = Vec::from_iter(all.iter().filter(|it| Some(it.reader.summary.index) == index));
        let voters_left_out = match newest {
            Some(summary) => {
                summary.voters.iter().filter(|&&id| level.iter().all(|it| it.id.0 != id)).count()
            }
            None => self.cluster.shard(shard).map_or(1, |placed| placed.nodes.len()),
        };
        Ok(ComparedShard { voters_left_out, ..shard::compare(shard, &level)? })
    }
}
