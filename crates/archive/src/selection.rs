//! Which of a backup's channels a restore brings back: those with the plan's prefix that no [erasure](crate::erasures) has named.

use runnel_model::ids::TopicId;
use runnel_model::summary::Summary;
use runnel_proto::wire::Topic;

use crate::erasures::Erased;
use crate::format::{Channel, Manifest, Names, Plan, ShardManifest};
use crate::shard_reader::{Channels, malformed};
use crate::{Archive, Error};

/// What one plan restores.
pub struct Selection<'a> {
    /// The backup, without the blocks that the plan has given up.
    pub backup: Manifest,
    archive: &'a Archive,
    plan: &'a Plan,
    erased: Vec<Names>,
}

impl<'a> Selection<'a> {
    /// Fails unless the backup's erasures are those that the plan knows, since all nodes must select alike.
    pub fn of(archive: &'a Archive, plan: &'a Plan, erased: Erased) -> Result<Selection<'a>, Error> {
        erased.require_names(&plan.undone_erasures)?;
        if !erased.named.iter().map(|it| &it.id).eq(&plan.erasures) {
            return Err(Error::Refused(format!(
                "plan {} does not know what was erased from its backup by now. If its cluster is running, start this node on \
                 an empty folder instead. Otherwise make a new plan",
                plan.name()
            )));
        }
        let mut backup = archive.manifest(&plan.backup)?;
        for shard in &mut backup.shards {
            shard.blocks.retain(|block| !plan.lost_blocks.contains(block));
        }
        let heeded = erased.named.into_iter().filter(|it| !plan.undone_erasures.contains(&it.backup));
        let erased = heeded.map(|it| it.names).collect();
        Ok(Selection { backup, archive, plan, erased })
    }

    /// The selected channels of one of the backup's shards, which has this summary.
    pub fn channels(
        &'a self,
        shard: &'a ShardManifest,
        summary: &Summary,
    ) -> impl Iterator<Item = Result<Channel, Error>> + use<'a> {
        let (summary, cluster, unknown) = (summary.clone(), &self.backup.cluster, Topic::default());
        let selects = move |channel: &Channel| {
            let topic = summary.eras(TopicId(channel.topic)).map_or(&unknown, |eras| eras.topic());
            channel.name.starts_with(self.plan.prefix.as_bytes())
                && !self.erased.iter().any(|names| names.include(cluster, topic, &channel.name))
        };
        Channels::new(self.archive, shard).filter(move |channel| channel.as_ref().map_or(true, &selects))
    }

    /// Makes the stats in a shard's summary those of the selected channels.
    pub fn recount(&self, shard: &ShardManifest, summary: &mut Summary) -> Result<(), Error> {
        if self.plan.prefix.is_empty() && self.erased.is_empty() && self.plan.lost_blocks.is_empty() {
            return Ok(());
        }
        let time = summary.time;
        for eras in &mut summary.topics {
            eras.stats.clear();
        }
        for channel in self.channels(shard, summary) {
            let channel = channel?;
            let topic = TopicId(channel.topic);
            let record = summary.record(topic, &channel.record).map_err(|_| malformed(self.archive))?;
            if let Some(eras) = summary.eras_mut(topic) {
                eras.stats.replace(None, record.stats_entry(eras.topic()), time);
            }
        }
        Ok(())
    }
}
