//! How a change of topics comes into force, and when anyone may be told of it.
//!
//! A shard that is cut off from the control group goes on under the topics that it has, and can't know that they are
//! old. So the change must wait for the shard, in three steps:
//!
//! 1. The control group commits a description with a new `topics_version`, and heartbeats spread it.
//! 2. Each shard's leader copies the changed topics into its own log. Once they are applied and its fence has passed, its heartbeats
//!    tell the control group. Every later leader of that shard finds them in the log.
//! 3. When all shards have said so, the control group logs them in the same way. They are now **confirmed**.
//!
//! A call that changes topics is answered only when the topics that it met are confirmed. That goes for a refusal too,
//! since "the topic exists" is how a retry learns that the first try took effect. `describe` shows the confirmed topics.
//!
//! Step 2 writes a change once for each shard, and all topics for a shard that has missed many deletions. That can be
//! more than a disk has free, so a node's leaders take turns, at a pace that its room allows. A shard goes ahead of its
//! turn only for a call that needs the new settings.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use runnel_model::command::Command;
use runnel_model::config::SLOW_HEARTBEAT;
use runnel_model::ids::TopicId;
use runnel_model::stats::Full;
use runnel_model::time::Instant;
use runnel_proto::wire::{Admin, Call, Cluster, Topic, admin};
use runnel_proto::{Code, Error, ShardId};

use crate::context::{NodeEvent, NodeView};
use crate::leader::context::LeaderContext;
use crate::leader::context::rate_limit::TopicsRateLimit;

/// What any change of a topic takes of a shard's log and index, beside the topic's settings.
const CHANGE_BYTES: u64 = 256;

/// What brings a log's topics up to those of a description.
struct Update {
    version: u64,
    encoded: Vec<u8>,
    is_diff: bool,
}

impl Update {
    /// `applied` is the version of the topics that the log has applied. The update also suits any later one.
    fn new(cluster: &Cluster, applied: u64) -> Update {
        let (version, diff) = (cluster.topics_version, cluster.topics_diff_since(applied));
        let encoded = match &diff {
            Some(diff) => diff.encode_to_vec(),
            None => Cluster { version, topics: cluster.topics.clone(), ..Cluster::default() }.encode_to_vec(),
        };
        Update { version, encoded, is_diff: diff.is_some() }
    }

    /// What it takes of a shard's room.
    fn bytes(&self) -> u64 {
        CHANGE_BYTES + self.encoded.len() as u64
    }

    fn command(&self) -> Command<'_> {
        if self.is_diff { Command::TopicsDiff(&self.encoded) } else { Command::Topics(&self.encoded) }
    }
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
    /// The topics that have reached a limit, by the log and its own proposals. `None` until it has looked at the log.
    full: Option<BTreeMap<TopicId, Full>>,
    /// In the control group: the topics that it will log next, once every shard has them.
    unconfirmed: Option<Update>,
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
    pub fn lacks_topics(&self, cx: &LeaderContext) -> bool {
        cx.shard != ShardId::CONTROL && self.logged_topics_version(cx) < cx.view.cluster.topics_version
    }

    #[cold]
    fn has_room_for_topics(&mut self, cx: &mut LeaderContext) -> bool {
        let version = self.logged_topics_version(cx);
        let (room, cluster, applied) =
            (&mut cx.quotas.room, &cx.view.cluster, cx.state.summary.topics_version);
        let bytes = || Update::new(cluster, applied).bytes();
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
        if self.logged_topics_version(cx) == 0 {
            cx.proposals.push(Command::MarkTimesOfDay, cx.now);
        }
        let update = Update::new(&cx.view.cluster, cx.state.summary.topics_version);
        cx.quotas.room.count_topics(cx.shard, update.bytes(), cx.now);
        self.log_topics(&update, cx);
    }

    /// Tells the control group's leader that every shard has the topics of `version`, or later ones.
    pub fn confirm_topics(&mut self, version: u64, cx: &mut LeaderContext) {
        let logged = self.logged_topics_version(cx);
        let Some(cluster) = cx.state.summary.cluster.as_ref().filter(|it| it.topics_version > logged) else {
            return;
        };
        // Waiting always for the newest topics would confirm nothing while changes keep coming.
        self.unconfirmed.get_or_insert_with(|| Update::new(cluster, cx.state.summary.topics_version));
        if let Some(topics) = self.unconfirmed.take_if(|topics| topics.version <= version) {
            self.log_topics(&topics, cx);
        }
    }

    #[inline]
    fn logged_topics_version(&self, cx: &LeaderContext) -> u64 {
        self.proposed_version.max(cx.state.summary.topics_version)
    }

    /// Refuses a change of topics if some shard has too little room to log it. While any is short of room, it gives the
    /// size of that and that shard's allowance, for [`Self::charge`].
    pub fn check_room_for_topics(
        &mut self,
        call: &Admin,
        cx: &mut LeaderContext,
    ) -> Result<Option<Cost>, Error> {
        let NodeView { peers, health, cluster, .. } = cx.view;
        let heard = peers.all.values().filter(|peer| peer.heard_within(cx.now, 3 * SLOW_HEARTBEAT));
        let short = heard.map(|peer| &peer.health).chain([health]).filter(|it| it.is_full_and_needed);
        let Some(last) = short.map(|it| it.last_allowance).min() else { return Ok(None) };
        let (settings_bytes, is_deletion) = match &call.kind {
            Some(admin::Kind::CreateTopic(change) | admin::Kind::SetTopic(change)) => {
                let before = cluster.topic(change.name.as_bytes()).map_or(0, Topic::settings_bytes);
                (before + change.encoded_len() as u64, false)
            }
            // Deletions of topics that do not exist must not keep a real one waiting.
            Some(admin::Kind::DeleteTopic(name)) if cluster.topic(name.as_bytes()).is_some() => (0, true),
            _ => return Ok(None),
        };
        let bytes = CHANGE_BYTES + settings_bytes;
        match self.rate_limit.allows(bytes, is_deletion, last, cx.now) {
            true => Ok(Some(Cost { bytes, allowance: last })),
            false => Err(cx.refuse_without_headroom()),
        }
    }

    fn log_topics(&mut self, update: &Update, cx: &mut LeaderContext) {
        cx.proposals.push(update.command(), cx.now);
        self.proposed_version = update.version;
        cx.note_activity();
    }

    /// Says in the log which limits the topics have `reached`, where that is news. Unless it `is_sure`, it lifts only
    /// those that have been removed, which must not count against later ones.
    pub fn set_full(
        &mut self,
        reached: &BTreeMap<TopicId, Full>,
        is_sure: impl Fn(TopicId) -> bool,
        cx: &mut LeaderContext,
    ) {
        if !cx.term.is_announced() || cx.shard == ShardId::CONTROL {
            return;
        }
        let summary = &cx.state.summary;
        let said = self.full.get_or_insert_with(|| {
            let full = summary.topics.iter().filter(|eras| eras.stats.full != Full::default());
            full.map(|eras| (TopicId(eras.topic().id), eras.stats.full)).collect()
        });
        for topic in BTreeSet::from_iter(said.keys().chain(reached.keys()).copied()) {
            let before = said.remove(&topic).unwrap_or_default();
            if summary.eras(topic).is_none() {
                continue;
            }
            let may_lift =
                is_sure(topic) || !cx.view.cluster.topic_with_id(topic.0).is_some_and(Topic::has_total_limit);
            let full = reached.get(&topic).copied().unwrap_or_default();
            let full = if may_lift { full } else { full.or(before) };
            if full != before {
                cx.proposals.push(Command::Full(topic, full), cx.now);
            }
            said.extend((full != Full::default()).then_some((topic, full)));
        }
    }

    /// Whether [`Self::set_full`] would certainly find no news in these.
    pub fn has_said_full(&self, reached: &BTreeMap<TopicId, Full>) -> bool {
        self.full.as_ref() == Some(reached)
    }

    /// Proposes the control group's next description.
    pub fn describe(&mut self, cluster: &Cluster, cx: &mut LeaderContext) {
        // A difference that spans one version applies only to the description that it was worked out from.
        let applied = cx.state.summary.cluster.as_ref().filter(|it| it.version + 1 == cluster.version);
        match applied.and_then(|applied| cluster.diff_since(applied.version)) {
            Some(diff) => cx.proposals.push(Command::DescribeDiff(&diff.encode_to_vec()), cx.now),
            None => cx.proposals.push(Command::Describe(&cluster.encode_to_vec()), cx.now),
        };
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
        cluster.set_topics(summary.topics.iter().map(|eras| eras.topic().clone()).collect());
        (cluster.topics_version, cluster.has_earlier_topics) = (summary.topics_version, true);
    }
    cluster
}

/// Refuses a longer `idle` or a new group while a shard has too many of the topic's eras. Other changes pile up no
/// eras, and an operator may need them to make the room that the recount is waiting for.
///
/// It also refuses a new group while one of the topic's extents may have a [single key](runnel_model::cold), which that group's commits would cut.
pub fn check_topic_change(call: &Admin, cx: &LeaderContext) -> Result<(), Error> {
    let NodeView { peers, cluster, topics_with_excess_eras: own, .. } = cx.view;
    let Some(admin::Kind::SetTopic(change)) = &call.kind else { return Ok(()) };
    let Some(topic) = cluster.topic(change.name.as_bytes()) else { return Ok(()) };
    let is_new =
        |name: &String| topic.group(name.as_bytes()).is_none() || change.remove_groups.contains(name);
    let adds_group = change.add_groups.iter().any(is_new);
    if adds_group && !cluster.bucket.is_empty() && cx.view.single_keys.may_be_in(topic.id) {
        let why = "a group can't be added until every shard has said that this topic has no packs of an earlier \
                   release left; add it later, and if this lasts, mend the pack or the bucket that a node's log names";
        return Err(Error::new(Code::Unavailable, why));
    }
    let leaves_era = change.idle > Some(topic.idle) || adds_group;
    let heard = peers.all.values().filter(|peer| peer.heard_within(cx.now, 3 * SLOW_HEARTBEAT));
    let mut excess = heard.flat_map(|peer| &peer.topics_with_excess_eras).chain(own);
    if leaves_era && excess.any(|&id| id == topic.id) {
        let why = "the topic's channels are still being brought up to date with many earlier changes; \
                       add a group or lengthen `idle` later, and make room if the disks are nearly full";
        return Err(Error::new(Code::Overloaded, why));
    }
    Ok(())
}
