//! Brings stopped folders to the newest state that they have together, as [`runnel_engine::offline`] describes.
//!
//! Each folder is opened twice: once to compare the logs, and once to apply them. Only one folder's log is in memory at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use runnel_engine::offline::{LogOutline, StoppedNode};
use runnel_model::ids::ReplicaId;
use runnel_model::notes::Measured;
use runnel_model::summary::{LogEnd, Summary};
use runnel_proto::wire::{Cluster, Shard};
use runnel_proto::{NodeId, ShardId};
use runnel_shard::StartError;
use runnel_store::{Identity, Opened, Options, SpaceReader, StoppedFolder};

use crate::Error;
use crate::replay::{Replay, outline_logs};
use crate::scratch::Scratch;

/// The index is read in order, so a small cache is enough. There is one for each folder.
const INDEX_CACHE_BYTES: u64 = 8 << 20;

/// A folder that the operator has named.
pub struct Source {
    pub path: PathBuf,
    folder: StoppedFolder,
}

impl Source {
    pub fn lock(path: &Path) -> Result<Source, Error> {
        let shown = path.display();
        match StoppedFolder::lock(path) {
            Ok(Some(folder)) => Ok(Source { path: path.into(), folder }),
            Ok(None) => Err(Error::Refused(format!(
                "{shown} is not a node's data folder, since it has no file named identity"
            ))),
            Err(runnel_store::Error::Locked { holder, .. }) => Err(Error::Refused(format!(
                "a node is running on {shown} (process {holder}). Stop it, or back up an atomic snapshot of its volume"
            ))),
            Err(error) => Err(Error::folder(path)(error)),
        }
    }

    /// Whether its node knows that it has been removed, and so may have deleted its data.
    pub fn is_of_removed_node(&self) -> bool {
        let Ok(Identity { address, cluster: Some(first), latest: Some(latest), .. }) = self.folder.identity()
        else {
            return false;
        };
        first.members.iter().any(|member| member.address == address && latest.has_removed(NodeId(member.id)))
    }

    /// Whether a release of format 7 or earlier can still run on it.
    pub fn has_earlier_format(&self) -> Result<bool, Error> {
        self.folder.has_earlier_format().map_err(Error::folder(&self.path))
    }

    /// See [`StoppedFolder::mark_backed_up`].
    pub fn mark_backed_up(&self, cluster: &Cluster) -> Result<(), Error> {
        self.folder.mark_backed_up(cluster).map_err(Error::io(&self.path))
    }

    /// The folder's store in a new scratch folder, and its replicas.
    pub fn open(&self) -> Result<(Opened, StoppedNode, Scratch), Error> {
        let failed = Error::folder(&self.path);
        let Identity { disk, address, cluster, latest, .. } = self.folder.identity().map_err(&failed)?;
        let member = cluster.iter().flat_map(|it| &it.members).find(|member| member.address == address);
        let (Some(node), Some(cluster)) = (member.map(|member| NodeId(member.id)), latest.or(cluster)) else {
            return Err(Error::Refused(format!(
                "{} has no data, since its node has never belonged to a cluster",
                self.path.display()
            )));
        };
        let scratch = Scratch::create().map_err(Error::io(&std::env::temp_dir()))?;
        let options = Options { index_cache_bytes: INDEX_CACHE_BYTES, ..Options::default() };
        let mut opened = scratch.fill(|path| self.folder.open(path, options)).map_err(&failed)?;
        match StoppedNode::recover(cluster, node, disk, std::mem::take(&mut opened.recovered)) {
            Ok(node) => Ok((opened, node, scratch)),
            Err(StartError::Unreadable(what)) => Err(failed(runnel_store::Error::Unreadable(what))),
            Err(StartError::Distrusted(why)) => Err(failed(runnel_store::Error::Damaged(why))),
        }
    }
}

/// One replica that has applied its part of the newest log.
pub struct ShardCopy<'a> {
    pub folder: &'a Path,
    pub reader: SpaceReader,
    /// The time of its last entry. That of the reader's summary may be later.
    pub last_entry_at: u64,
    replica: ReplicaId,
    /// The last time at which its node is known to have run.
    ran_at: Measured,
}

/// What some folders have together.
pub struct Gathered<'a> {
    /// The newest description, with the newest topics.
    pub cluster: Cluster,
    logs: BTreeMap<ShardId, Vec<LogOutline>>,
    /// The replicas in folders whose nodes are not known to have written more since, by shard and id.
    final_replicas: BTreeSet<(u32, u64)>,
    /// Each shard's most complete copy comes first.
    copies: BTreeMap<ShardId, Vec<ShardCopy<'a>>>,
    scratch: Vec<Scratch>,
}

impl<'a> Gathered<'a> {
    /// There is at least one source. `now` is in milliseconds since the Unix epoch.
    pub fn new(sources: &'a [Source], now: u64) -> Result<Gathered<'a>, Error> {
        let mut gathered = Gathered::compare_logs(sources)?;
        for source in sources {
            gathered.apply_logs(source, now)?;
        }
        for copies in gathered.copies.values_mut() {
            copies.sort_by_key(|copy| std::cmp::Reverse(LogEnd::of(&copy.reader.summary)));
        }
        gathered.update_description();
        gathered.pass_quiet_time();
        Ok(gathered)
    }

    fn compare_logs(sources: &[Source]) -> Result<Gathered<'a>, Error> {
        let (mut found, mut heard) = (Vec::new(), Vec::new());
        let (cluster, logs) = outline_logs(sources.iter().map(|source| {
            let node = source.open()?.1;
            heard.extend_from_slice(&node.witnessed);
            found.extend(node.replicas.iter().map(|it| (node.own_mark, (it.shard.0, it.log.replica.0))));
            Ok((source.path.as_path(), node))
        }))?;
        found.retain(|(own, _)| !heard.iter().any(|later| later.node == own.node && later.mark > own.mark));
        let final_replicas = found.into_iter().map(|(_, replica)| replica).collect();
        Ok(Gathered { cluster, logs, final_replicas, copies: BTreeMap::new(), scratch: Vec::new() })
    }

    fn apply_logs(&mut self, source: &'a Source, now: u64) -> Result<(), Error> {
        let (opened, node, scratch) = source.open()?;
        self.scratch.push(scratch);
        let replay = Replay {
            cluster: &self.cluster,
            logs: &self.logs,
            last_index: |newest, _| newest.end().index,
            committed: LogOutline::surely_committed,
            now,
        };
        let ran_at = node.ran_at;
        for (shard, replica, reader) in replay.apply(opened, node).map_err(Error::folder(&source.path))? {
            let copy = ShardCopy {
                folder: &source.path,
                last_entry_at: reader.summary.time,
                reader,
                replica,
                ran_at,
            };
            self.copies.entry(shard).or_default().push(copy);
        }
        Ok(())
    }

    /// The control group's log may be ahead of every node's description, and a shard's topics ahead of both.
    fn update_description(&mut self) {
        let summaries = self.copies.values().map(|copies| &copies[0].reader.summary);
        for newer in summaries.clone().filter_map(|summary| summary.cluster.as_ref()) {
            if newer.recency() > self.cluster.recency() {
                self.cluster = newer.clone();
            }
        }
        summaries.for_each(|summary| adopt_newer_topics(&mut self.cluster, summary));
        // A child that has no copy of its own may be in an ancestor's, and is then split off after the restore.
        for place in 0..self.cluster.shards.len() {
            let shard = &self.cluster.shards[place];
            let copy = |it: &Shard| Some((it.id, &self.copies(ShardId(it.id)).first()?.reader.summary));
            let nearest = self.cluster.lineage(shard).find_map(copy);
            let is_pending =
                nearest.is_some_and(|(id, summary)| id != shard.id && summary.covers(shard.first_hash));
            self.cluster.shards[place].is_pending = is_pending;
        }
    }

    /// A quiet shard logs the time seldom, so its state still has what has expired since. This moves each shard on to the last time
    /// at which most of its voters were running. Their folders have every entry that had been committed by then.
    fn pass_quiet_time(&mut self) {
        for shard in Vec::from_iter(self.copies.keys().copied().filter(|&it| !self.may_be_behind(it))) {
            let copies = self.copies.get_mut(&shard).expect("it is a key");
            let summary = &copies[0].reader.summary;
            let ran_at = |voter: u64| {
                let own = copies.iter().filter(|copy| copy.replica.0 == voter);
                own.map(|copy| copy.ran_at.time_for(summary)).max().unwrap_or(0)
            };
            let times = summary.majorities().map(|voters| reached_by_most(voters.map(ran_at).collect()));
            if let Some(time) = times.into_iter().min().filter(|&time| time > summary.time) {
                let summary = Arc::make_mut(&mut copies[0].reader.summary);
                summary.topics.iter_mut().for_each(|eras| _ = eras.stats.pass(time));
                summary.time = time;
            }
        }
    }

    /// A shard's copies, the most complete first. A position means the same message in all of them.
    pub fn copies(&self, shard: ShardId) -> &[ShardCopy<'a>] {
        self.copies.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// Whether some entry was committed that most of its voters' folders lack. Those nodes have then gone on since, and may have
    /// done so in any shard.
    pub fn is_of_several_moments(&self) -> bool {
        self.logs.iter().any(|(&shard, logs)| {
            let (Some(best), Some(newest)) = (self.copies(shard).first(), LogOutline::newest_usable(logs))
            else {
                return false;
            };
            let lacks_it = |voter: &&u64| {
                let end = logs.iter().filter(|log| log.replica.0 == **voter).map(|log| log.end().index).max();
                end.is_some_and(|end| end < newest.committed)
            };
            let majorities = best.reader.summary.majorities().map(Vec::from_iter);
            majorities.iter().all(|voters| 2 * voters.iter().filter(lacks_it).count() > voters.len())
        })
    }

    /// Whether the replicas that are not among the sources, or only as they were earlier, may have committed more than the most complete copy has.
    pub fn may_be_behind(&self, shard: ShardId) -> bool {
        let Some(placed) = self.cluster.shard(shard) else { return true };
        let Some(copy) = self.copies(shard).first() else {
            return !placed.is_pending || self.may_be_behind(ShardId(placed.parent));
        };
        let logs_of = |it: &Shard| self.logs.get(&ShardId(it.id)).map_or(&[][..], Vec::as_slice);
        let (summary, logs): (&Summary, _) = (&copy.reader.summary, logs_of(placed));
        // A voter that has not been split off yet has its parent's id, and nothing that its parent lacks.
        let is_given = |voter: &u64| {
            self.cluster.lineage(placed).any(|it| self.final_replicas.contains(&(it.id, *voter)))
        };
        // A copy from before the shard grew knows of too few voters.
        let settled = placed.nodes.len() + placed.leaving.len() - placed.joining.len();
        let absent_are_majority = summary.majorities().into_iter().any(|voters| {
            let voters: Vec<u64> = voters.collect();
            2 * voters.iter().filter(|voter| is_given(voter)).count() < voters.len().max(settled)
        });
        absent_are_majority
            || summary.term < placed.salvaged_version
            || logs.iter().any(|log| log.end() > LogEnd::of(summary))
    }
}

/// The latest time that more than half of these have reached.
fn reached_by_most(mut times: Vec<u64>) -> u64 {
    times.sort_unstable();
    times.iter().nth_back(times.len() / 2).copied().unwrap_or(0)
}

/// A shard may have logged a change of topics that the description lacks.
pub fn adopt_newer_topics(cluster: &mut Cluster, summary: &Summary) {
    if summary.topics_version > cluster.topics_version {
        cluster.set_topics(summary.topics.iter().map(|eras| eras.topic().clone()).collect());
        cluster.topics_version = summary.topics_version;
        cluster.version = cluster.version.max(summary.topics_version);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_s_time_passes_only_as_far_as_most_of_its_voters_have_run() {
        let times = [vec![7], vec![9, 7], vec![9, 0, 7], vec![0, 9, 0]];
        assert_eq!(times.map(reached_by_most), [7, 7, 7, 0]);
    }
}
