//! Applies a stopped disk's logs, as far as they agree with the newest that several disks have together.

use std::collections::BTreeMap;
use std::path::Path;

use runnel_engine::offline::{LogOutline, StoppedNode};
use runnel_model::ids::ReplicaId;
use runnel_model::storage::{Checkpoint, Done, Job, Mark};
use runnel_proto::ShardId;
use runnel_proto::wire::{Cluster, Shard};
use runnel_store::{Error, Opened, SpaceReader};

/// Each shard's logs.
pub type Logs = BTreeMap<ShardId, Vec<LogOutline>>;

/// The newest description that any of one or more disks has, and all of their logs.
pub fn outline_logs<'a>(
    nodes: impl Iterator<Item = Result<(&'a Path, StoppedNode), crate::Error>>,
) -> Result<(Cluster, Logs), crate::Error> {
    let (mut descriptions, mut logs) = (Vec::<(&Path, Cluster)>::new(), Logs::new());
    for node in nodes {
        let (folder, StoppedNode { cluster, replicas, .. }) = node?;
        if let Some((other, first)) = descriptions.first().filter(|(_, first)| first.id != cluster.id) {
            return Err(crate::Error::Refused(format!(
                "{} is of cluster {:016x}, and {} of cluster {:016x}. A backup is of one cluster, and so is a comparison",
                other.display(),
                first.id,
                folder.display(),
                cluster.id
            )));
        }
        descriptions.push((folder, cluster));
        for replica in replicas {
            logs.entry(replica.shard).or_default().push(replica.log);
        }
    }
    let newest = descriptions.into_iter().map(|(_, cluster)| cluster).max_by_key(Cluster::recency);
    Ok((newest.expect("there is a disk"), logs))
}

/// What all the disks say, and how far to go.
pub struct Replay<'a> {
    pub cluster: &'a Cluster,
    pub logs: &'a Logs,
    /// The last index to apply, given a shard's newest log and all of its logs.
    pub last_index: fn(&LogOutline, &[LogOutline]) -> u64,
    /// The last index that needs no generation of its own, given the same and the shard's nodes.
    pub committed: fn(&LogOutline, &[LogOutline], &Shard) -> u64,
    /// In milliseconds since the Unix epoch.
    pub now: u64,
}

impl Replay<'_> {
    /// Stores a checkpoint of each replica that is of use, and of each child that one of them splits off on the way.
    pub fn apply(
        &self,
        Opened { store, mut buffer, mut writer, .. }: Opened,
        node: StoppedNode,
    ) -> Result<Vec<(ShardId, ReplicaId, SpaceReader)>, Error> {
        let spaces = node.replicas.iter().map(|replica| replica.space()).collect();
        let mut checkpoint = Checkpoint { spaces, next_space: node.next_space, ..Checkpoint::default() };
        let mut applied = Vec::new();
        for mut replica in node.replicas {
            let (shard, id, space) = (replica.shard, replica.log.replica, replica.space());
            let (logs, placed) = (&self.logs[&shard], self.cluster.shard(shard));
            let (Some(newest), Some(placed)) = (LogOutline::newest_usable(logs), placed) else { continue };
            let Some(last) = replica.follow(newest, &mut buffer) else { continue };
            let (committed, last) =
                ((self.committed)(newest, logs, placed), last.min((self.last_index)(newest, logs)));
            if let Some(batch) = buffer.seal(Mark::default()) {
                writer.write(batch)?;
            }
            let mut done = Vec::new();
            store.run(Job::Load(space, replica.wanted()), &mut done)?;
            let Some(Done::Loaded(_, records)) = done.pop() else { unreachable!("a load gives records") };
            let changes = replica
                .apply(committed, last, &records, self.now, &mut checkpoint.next_space)
                .map_err(|_| Error::Unreadable(format!("a record of shard {shard}")))?;
            applied.extend(changes.iter().map(|it| (it.fork.map_or(shard, |fork| fork.shard), id, it.space)));
            checkpoint.spaces.extend(changes[1..].iter().map(|child| child.space));
            checkpoint.changes.extend(changes);
        }
        store.run(Job::Checkpoint(checkpoint), &mut Vec::new())?;
        let reader = |space| store.read_space(space).expect("it has just had a checkpoint");
        Ok(applied.into_iter().map(|(shard, id, space)| (shard, id, reader(space))).collect())
    }
}
