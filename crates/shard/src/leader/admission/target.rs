//! The topic, channel and group that a call names.

use runnel_model::channel::Key;
use runnel_model::command::EVERY_GROUP;
use runnel_model::ids::{GroupId, TopicId};
use runnel_proto::wire::{Call, Topic, call};
use runnel_proto::{Code, Error, name};

use crate::leader::context::LeaderContext;

/// What a call names, once it has been checked.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub key: Key<'a>,
    pub group: GroupId,
}

#[inline]
pub fn topic<'a>(call: &Call, cx: &'a LeaderContext) -> Result<&'a Topic, Error> {
    cx.topic_named(&call.topic).ok_or_else(|| {
        let topic = name::or_default(&call.topic);
        let unknown = format!(
            "there is no topic `{}`; create it with `runnel topic create`",
            String::from_utf8_lossy(topic)
        );
        name::check_label("topic", topic).err().unwrap_or(Error::new(Code::UnknownTopic, unknown))
    })
}

#[inline]
pub fn topic_of_channel<'a>(call: &Call, cx: &'a LeaderContext) -> Result<&'a Topic, Error> {
    name::check_channel(&call.channel)?;
    let topic = topic(call, cx)?;
    // Only the shard's own log says whether a split has happened.
    let (cluster, hash) = (&cx.view.cluster, name::hash(&call.topic, &call.channel));
    let was_own = cluster.shard_at(hash).is_some_and(|it| cluster.lineage(it).any(|it| it.id == cx.shard.0));
    if was_own && cx.state.summary.covers(hash) { Ok(topic) } else { Err(Code::WrongShard.into()) }
}

#[inline]
pub fn target<'c>(call: &'c Call, kind: &call::Kind, cx: &LeaderContext) -> Result<Target<'c>, Error> {
    let topic = topic_of_channel(call, cx)?;
    let group = match kind {
        call::Kind::Read(_) | call::Kind::Inspect(_) | call::Kind::Delete(_) => EVERY_GROUP,
        call::Kind::Follow(_) if call.token == 0 => EVERY_GROUP,
        call::Kind::Suspend(_) | call::Kind::Resume(_) if call.token == 0 && call.group.is_empty() => {
            EVERY_GROUP
        }
        _ => GroupId(topic.group(&call.group).ok_or(Code::UnknownGroup)?.id),
    };
    Ok(Target { key: Key { topic: TopicId(topic.id), name: &call.channel }, group })
}
