//! How a change of topics comes into force, and when anyone may be told of it.
//!
//! A shard that is cut off from the control group goes on under the topics that it has, and can't know that they are
//! old. So the change must wait for the shard, in three steps:
//!
//! 1. The control group commits a description with a new `topics_version`, and heartbeats spread it.
//! 2. Each shard's leader copies the topics into its own log. Once they are applied and its fence has passed, its heartbeats
//!    tell the control group. Every later leader of that shard finds them in the log.
//! 3. When all shards have said so, the control group copies the topics into its own log too. They are now **confirmed**.
//!
//! A call that changes topics is answered only when the topics that it met are confirmed. That goes for a refusal too,
//! since "the topic exists" is how a retry learns that the first try took effect. `describe` shows the confirmed topics.
//!
//! Step 2 writes all topics once for each shard, which can be more than a disk has free. So a node's leaders take turns,
//! at a pace that its room allows. A shard goes ahead of its turn only for a call that needs the new settings.

use prost::Message;
use runnel_model::command::Command;
use runnel_model::config::SLOW_HEARTBEAT;
use runnel_model::ids::{Map, TopicId};
use runnel_model::stats::Full;
use runnel_model::time::Instant;
use runnel_proto::wire::{Admin, Call, Cluster, admin};
use runnel_proto::{Code, Error, ShardId};

use super::context::LeaderContext;
use super::rate_limit::TopicsRateLimit;
use crate::context::{NodeEvent, NodeView};

/// What [`Command::Topics`] carries of a description.
fn topics_of(cluster: &Cluster) -> Cluster {
    Cluster { version: cluster.topics_version, topics: cluster.topics.clone(), ..Cluster::default() }
}

/// What a change of topics takes of the room of the fullest shard.
pub struct Cost {
    bytes: u64,
    allowance: u32,
}

/// What this leader has said in the log about the topics.
#[derive(Default)]
pub struct Topics {
    /// The version of the last topics that it has proposed, or 0.
    proposed_version: u64,
    /// What it has last said of each topic's limits.
    full: Map<TopicId, Full>,
    /// In the control group: the topics that it will log next, once every shard has them.
    unconfirmed: Option<Cluster>,
    has_described: bool,
    rate_limit: TopicsRateLimit,
}

impl Topics {
    /// Logs the newest topics, if the log lacks them and the node's disk has room for that now.
    ///
    /// They are logged even if they equal the log's. A change and its reversal may lie between the two, and only the
    /// version in the log keeps a later leader that has heard of just the change from applying it.
    #[inline]
    pub fn propose_topics(&mut self, cx: &mut LeaderContext) {
        if cx.shard == ShardId::CONTROL {
            // Its founders begin without a description, since a slow one may only ever see a later version.
            if cx.state.summary.cluster.is_none() && !self.has_described {
                self.describe(&cx.view.cluster.clone(), cx);
            }
        } else if self.lacks_topics(cx) && self.has_room_for_topics(cx) {
            self.log_newest_topics(cx);
        }
    }

    /// Settings reach the state machine only through its log, ahead of any call that relies on them.
    #[inline]
    pub fn propose_topics_for(&mut self, call: &Call, cx: &mut LeaderContext) {
        self.propose_topics(cx);
        if self.lacks_topics(cx) && self.needs_newer_settings(&call.topic, cx) {
            self.log_newest_topics(cx);
        }
    }

    #[inline]
    fn lacks_topics(&self, cx: &LeaderContext) -> bool {
        cx.shard != ShardId::CONTROL && self.logged_topics_version(cx) < cx.view.cluster.topics_version
    }

    #[cold]
    fn has_room_for_topics(&mut self, cx: &mut LeaderContext) -> bool {
        let version = self.logged_topics_version(cx);
        let (room, cluster) = (&mut cx.quotas.room, &cx.view.cluster);
        let bytes = || cluster.topics.iter().map(|topic| topic.encoded_len() as u64).sum();
        room.allows_topics(cx.shard, version, bytes, cx.now)
    }

    /// Whether the log may have other settings for a topic than the description. One that has been deleted needs none,
    /// since its calls are refused.
    #[cold]
    fn needs_newer_settings(&self, name: &[u8], cx: &LeaderContext) -> bool {
        let Some(topic) = cx.view.cluster.topic(name) else { return false };
        let summary = &cx.state.summary;
        let is_applied = cx.term.is_announced() && self.proposed_version <= summary.topics_version;
        !is_applied || summary.eras(TopicId(topic.id)).is_none_or(|eras| eras.topic() != topic)
    }

    #[cold]
    fn log_newest_topics(&mut self, cx: &mut LeaderContext) {
        let topics = topics_of(&cx.view.cluster);
        cx.quotas.room.count_topics(cx.shard, topics.encoded_len() as u64, cx.now);
        self.log_topics(&topics, cx);
    }

    /// Tells the control group's leader that every shard has the topics of `version`, or later ones.
    pub fn confirm_topics(&mut self, version: u64, cx: &mut LeaderContext) {
        let logged = self.logged_topics_version(cx);
        let Some(cluster) = cx.state.summary.cluster.as_ref().filter(|it| it.topics_version > logged) else {
            return;
        };
        // Waiting always for the newest topics would confirm nothing while changes keep coming.
        self.unconfirmed.get_or_insert_with(|| topics_of(cluster));
        if let Some(topics) = self.unconfirmed.take_if(|topics| topics.version <= version) {
            self.log_topics(&topics, cx);
        }
    }

    #[inline]
    fn logged_topics_version(&self, cx: &LeaderContext) -> u64 {
        self.proposed_version.max(cx.state.summary.topics_version)
    }

    /// Refuses a change of topics if some shard has too little room to log them all again. While any is short of room,
    /// it gives their size and that shard's allowance, for [`Self::charge`].
    pub fn check_room_for_topics(
        &mut self,
        call: &Admin,
        cx: &mut LeaderContext,
    ) -> Result<Option<Cost>, Error> {
        let NodeView { peers, health, cluster, .. } = cx.view;
        let heard = peers.all.values().filter(|peer| peer.heard_within(cx.now, 3 * SLOW_HEARTBEAT));
        let short = heard.map(|peer| &peer.health).chain([health]).filter(|it| it.is_full_and_needed);
        let Some(last) = short.map(|it| it.last_allowance).min() else { return Ok(None) };
        let (added, is_deletion) = match &call.kind {
            Some(admin::Kind::CreateTopic(change) | admin::Kind::SetTopic(change)) => {
                (change.encoded_len(), false)
            }
            // Deletions of topics that do not exist must not keep a real one waiting.
            Some(admin::Kind::DeleteTopic(name)) if cluster.topic(name.as_bytes()).is_some() => (0, true),
            _ => return Ok(None),
        };
        let bytes = (topics_of(cluster).encoded_len() + added) as u64;
        match self.rate_limit.allows(bytes, is_deletion, last, cx.now) {
            true => Ok(Some(Cost { bytes, allowance: last })),
            false => Err(cx.refuse_without_headroom()),
        }
    }

    fn log_topics(&mut self, topics: &Cluster, cx: &mut LeaderContext) {
        cx.proposals.push(Command::Topics(&topics.encode_to_vec()), cx.now);
        self.proposed_version = topics.version;
        cx.note_activity();
    }
    /// Says in the log which limits a topic has reached, if that is news. Unless it `is_sure`, none is lifted.
    pub fn set_full(&mut self, topic: TopicId, full: Full, is_sure: bool, cx: &mut LeaderContext) {
        let takes_sends = cx.term.is_announced() && cx.shard != ShardId::CONTROL;
        let Some(eras) = cx.state.summary.eras(topic).filter(|_| takes_sends) else { return };
        let said = self.full.entry(topic).or_insert(eras.stats.full);
        let full = if is_sure { full } else { full.or(*said) };
        if std::mem::replace(said, full) != full {
            cx.proposals.push(Command::Full(topic, full), cx.now);
        }
    }

    /// Proposes the control group's next description.
    pub fn describe(&mut self, cluster: &Cluster, cx: &mut LeaderContext) {
        cx.proposals.push(Command::Describe(&cluster.encode_to_vec()), cx.now);
        self.has_described = true;
    }

    /// Counts a change that has been logged.
    pub fn charge(&mut self, cost: Cost, now: Instant) {
        self.rate_limit.charge(cost.bytes, cost.allowance, now);
    }
}

/// Call when topics have been applied, so that the change does not wait for the next slow heartbeat.
pub fn report_topics(cx: &mut LeaderContext) {
    cx.out.emit(NodeEvent::TopicsApplied);
    for seat in cx.view.cluster.shard(ShardId::CONTROL).into_iter().flat_map(|it| it.all_node_ids()) {
        cx.out.emit(NodeEvent::HeartbeatWanted(seat));
    }
}

/// The control group's description, with the confirmed topics in place of any newer ones.
pub fn confirmed_description(cx: &LeaderContext) -> Cluster {
    let summary = &cx.state.summary;
    let mut cluster = summary.cluster.clone().expect("the control group has the description");
    // A control group that has just been founded or salvaged has confirmed none yet.
    if (1..cluster.topics_version).contains(&summary.topics_version) {
        // A client keeps the description with the highest version, which must be one that has the change.
        cluster.version = cluster.topics_version - 1;
        cluster.topics = summary.topics.iter().map(|eras| eras.topic().clone()).collect();
        cluster.topics_version = summary.topics_version;
    }
    cluster
}

/// Refuses a longer `idle` or a new group while a shard has too many of the topic's eras. Other changes pile up no
/// eras, and an operator may need them to make the room that the recount is waiting for.
pub fn check_room_for_eras(call: &Admin, cx: &LeaderContext) -> Result<(), Error> {
    let NodeView { peers, cluster, topics_with_excess_eras: own, .. } = cx.view;
    let Some(admin::Kind::SetTopic(change)) = &call.kind else { return Ok(()) };
    let Some(topic) = cluster.topic(change.name.as_bytes()) else { return Ok(()) };
    let is_new =
        |name: &String| topic.group(name.as_bytes()).is_none() || change.remove_groups.contains(name);
    let leaves_era = change.idle > Some(topic.idle) || change.add_groups.iter().any(is_new);
    let heard = peers.all.values().filter(|peer| peer.heard_within(cx.now, 3 * SLOW_HEARTBEAT));
    let mut excess = heard.flat_map(|peer| &peer.topics_with_excess_eras).chain(own);
    if leaves_era && excess.any(|&id| id == topic.id) {
        let why = "the topic's channels are still being brought up to date with many earlier changes; \
                       add a group or lengthen `idle` later, and make room if the disks are nearly full";
        return Err(Error::new(Code::Overloaded, why));
    }
    Ok(())
}
