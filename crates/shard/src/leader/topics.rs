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
use runnel_model::ids::TopicId;
use runnel_proto::wire::{Admin, Call, Cluster, Topic, admin};
use runnel_proto::{Code, Error, ShardId};

use super::Leading;
use crate::context::{NodeEvent, NodeView};

impl Leading<'_> {
    /// A topic as of the description or of the log, whichever is newer. A node may be elected before it has
    /// heard of a topic in which its predecessor has already given out holds.
    #[inline]
    pub(super) fn topic_named(&self, name: &[u8]) -> Option<&Topic> {
        let summary = &self.state.summary;
        if summary.topics_version <= self.cx.view.cluster.version {
            return self.cx.view.cluster.topic(name);
        }
        let mut topics = summary.topics.iter().map(|eras| eras.topic());
        topics.find(|topic| topic.name.as_bytes() == runnel_proto::name::or_default(name))
    }

    /// Logs the newest topics, if the log lacks them and the node's disk has room for that now.
    ///
    /// They are logged even if they equal the log's. A change and its reversal may lie between the two, and only the
    /// version in the log keeps a later leader that has heard of just the change from applying it.
    #[inline]
    pub(super) fn propose_topics(&mut self) {
        if self.leader.shard == ShardId::CONTROL {
            // Its founders begin without a description, since a slow one may only ever see a later version.
            if self.state.summary.cluster.is_none() && !self.leader.has_described {
                self.describe(&self.cx.view.cluster.clone());
            }
        } else if self.lacks_topics() && self.has_room_for_topics() {
            self.log_newest_topics();
        }
    }

    /// Settings reach the state machine only through its log, ahead of any call that relies on them.
    #[inline]
    pub(super) fn propose_topics_for(&mut self, call: &Call) {
        self.propose_topics();
        if self.lacks_topics() && self.needs_newer_settings(&call.topic) {
            self.log_newest_topics();
        }
    }

    #[inline]
    fn lacks_topics(&self) -> bool {
        self.leader.shard != ShardId::CONTROL
            && self.logged_topics_version() < self.cx.view.cluster.topics_version
    }

    #[cold]
    fn has_room_for_topics(&mut self) -> bool {
        let version = self.logged_topics_version();
        let (room, cluster) = (&mut self.cx.quotas.room, &self.cx.view.cluster);
        let bytes = || cluster.topics.iter().map(|topic| topic.encoded_len() as u64).sum();
        room.allows_topics(self.leader.shard, version, bytes, self.cx.now)
    }

    /// Whether the log may have other settings for a topic than the description. One that has been deleted needs none,
    /// since its calls are refused.
    #[cold]
    fn needs_newer_settings(&self, name: &[u8]) -> bool {
        let Some(topic) = self.cx.view.cluster.topic(name) else { return false };
        let summary = &self.state.summary;
        let is_applied =
            self.leader.announced && self.leader.proposed_topics_version <= summary.topics_version;
        !is_applied || summary.eras(TopicId(topic.id)).is_none_or(|eras| eras.topic() != topic)
    }

    #[cold]
    fn log_newest_topics(&mut self) {
        let topics = topics_of(&self.cx.view.cluster);
        self.cx.quotas.room.count_topics(self.leader.shard, topics.encoded_len() as u64, self.cx.now);
        self.log_topics(&topics);
    }

    /// Call when the node has heard of newer topics, so that the change does not wait for the next tick.
    pub fn topics_changed(&mut self) {
        if self.leader.announced {
            self.propose_topics();
        }
    }

    /// Call when topics have been applied, so that the change does not wait for the next slow heartbeat.
    pub(super) fn report_topics(&mut self) {
        self.cx.out.emit(NodeEvent::TopicsApplied);
        for seat in self.cx.view.cluster.shard(ShardId::CONTROL).into_iter().flat_map(|it| it.all_node_ids())
        {
            self.cx.out.emit(NodeEvent::HeartbeatWanted(seat));
        }
    }

    /// Tells the control group's leader that every shard has the topics of `version`, or later ones.
    pub fn confirm_topics(&mut self, version: u64) {
        let logged = self.logged_topics_version();
        let Some(cluster) = self.state.summary.cluster.as_ref().filter(|it| it.topics_version > logged)
        else {
            return;
        };
        // Waiting always for the newest topics would confirm nothing while changes keep coming.
        self.leader.unconfirmed_topics.get_or_insert_with(|| topics_of(cluster));
        if let Some(topics) = self.leader.unconfirmed_topics.take_if(|topics| topics.version <= version) {
            self.log_topics(&topics);
        }
    }

    /// The control group's description, with the confirmed topics in place of any newer ones.
    pub(super) fn confirmed_description(&self) -> Cluster {
        let summary = &self.state.summary;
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

    #[inline]
    fn logged_topics_version(&self) -> u64 {
        self.leader.proposed_topics_version.max(self.state.summary.topics_version)
    }

    /// Refuses a longer `idle` or a new group while a shard has too many of the topic's eras. Other changes pile up no
    /// eras, and an operator may need them to make the room that the recount is waiting for.
    pub(super) fn check_room_for_eras(&self, call: &Admin) -> Result<(), Error> {
        let NodeView { peers, cluster, topics_with_excess_eras: own, .. } = self.cx.view;
        let Some(admin::Kind::SetTopic(change)) = &call.kind else { return Ok(()) };
        let Some(topic) = cluster.topic(change.name.as_bytes()) else { return Ok(()) };
        let is_new =
            |name: &String| topic.group(name.as_bytes()).is_none() || change.remove_groups.contains(name);
        let leaves_era = change.idle > Some(topic.idle) || change.add_groups.iter().any(is_new);
        let heard = peers.all.values().filter(|peer| peer.heard_within(self.cx.now, 3 * SLOW_HEARTBEAT));
        let mut excess = heard.flat_map(|peer| &peer.topics_with_excess_eras).chain(own);
        if leaves_era && excess.any(|&id| id == topic.id) {
            let why = "the topic's channels are still being brought up to date with many earlier changes; \
                       add a group or lengthen `idle` later, and make room if the disks are nearly full";
            return Err(Error::new(Code::Overloaded, why));
        }
        Ok(())
    }

    /// Refuses a change of topics if some shard has too little room to log them all again. While any is short of room,
    /// it gives their size and that shard's allowance, for [`TopicsRateLimit`](super::rate_limit::TopicsRateLimit).
    pub(super) fn check_room_for_topics(&mut self, call: &Admin) -> Result<Option<(u64, u32)>, Error> {
        let NodeView { peers, health, cluster, .. } = self.cx.view;
        let heard = peers.all.values().filter(|peer| peer.heard_within(self.cx.now, 3 * SLOW_HEARTBEAT));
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
        match self.leader.topics_rate_limit.allows(bytes, is_deletion, last, self.cx.now) {
            true => Ok(Some((bytes, last))),
            false => Err(self.refuse_without_headroom()),
        }
    }

    fn log_topics(&mut self, topics: &Cluster) {
        self.leader.batches.push(Command::Topics(&topics.encode_to_vec()), self.cx.now);
        (self.leader.proposed_topics_version, self.leader.active_at) = (topics.version, self.cx.now);
    }
}

/// What [`Command::Topics`] carries of a description.
fn topics_of(cluster: &Cluster) -> Cluster {
    Cluster { version: cluster.topics_version, topics: cluster.topics.clone(), ..Cluster::default() }
}
