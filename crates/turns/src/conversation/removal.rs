//! Deleting conversations, and trimming their old turns.

use futures_util::future::try_join_all;
use runnel_client_core::{Channel, Failure, Operation, Outcome};
use runnel_proto::name::TURNS_INDEX;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::{Append, ChannelInfo, Effects};
use runnel_proto::{Code, Position};

use super::index::{self, AT_ONCE, check_folder};
use super::load::SHORT_PAGE_BYTES;
use super::{Conversation, GONE, Want};
use crate::io::{outgoing, unless};
use crate::topic::{Topic, check_conversation};

async fn delete_channel(topic: &Topic, channel: Channel) -> Outcome<()> {
    unless(&[Code::NoSuchChannel], topic.io.call(Operation::Delete { channel, force: true }).await).map(drop)
}

async fn delete_listed(topic: &Topic, topic_name: &str, channels: &[ChannelInfo]) -> Outcome<()> {
    for some in channels.chunks(AT_ONCE) {
        let channel = |info: &ChannelInfo| Channel::new(info.name.clone()).in_topic(topic_name.to_owned());
        let deletions: Vec<_> = some.iter().map(|info| delete_channel(topic, channel(info))).collect();
        try_join_all(deletions).await?;
    }
    Ok(())
}

pub async fn delete(topic: Topic, name: String) -> Outcome<()> {
    check_conversation(&name)?;
    // The outputs are listed first, so that those of a new conversation with this name are spared.
    let mut outputs = topic.io.channels(&topic.outputs, &format!("{name}/"), false).await?;
    outputs.retain(|output| Topic::parse_output(&output.name).is_some_and(|(owner, _)| owner == name));
    delete_channel(&topic, topic.channel(&name)).await?;
    delete_listed(&topic, &topic.outputs, &outputs).await?;
    if let Some((folder, leaf)) = name.rsplit_once('/') {
        // No list shows the name any more. A token for this one conversation, or a full disk, leaves it in the index.
        unless(&[Code::Forbidden, Code::DiskFull], index::compact(&topic, folder, Some(leaf)).await)
            .map_err(|failure| Failure::Unknown(failure.error().clone()))?;
    }
    Ok(())
}

/// Asks every shard, and so does not depend on an index. Counts the conversations.
pub async fn delete_all(topic: Topic, folder: String) -> Outcome<usize> {
    check_folder(&folder)?;
    let mut outputs = topic.io.channels(&topic.outputs, &folder, false).await?;
    outputs.retain(|output| {
        Topic::parse_output(&output.name).is_some_and(|(owner, _)| owner.starts_with(&folder))
    });
    let channels = topic.io.channels(&topic.name, &folder, false).await?;
    let (indexes, conversations): (Vec<_>, Vec<_>) =
        channels.into_iter().partition(|channel| channel.name.ends_with(TURNS_INDEX.as_bytes()));
    delete_listed(&topic, &topic.name, &conversations).await?;
    delete_listed(&topic, &topic.outputs, &outputs).await?;
    delete_listed(&topic, &topic.name, &indexes).await?;
    Ok(conversations.len())
}

/// Removes the oldest turns, as far as they all ended more than so many milliseconds ago, and counts them.
pub async fn trim(topic: Topic, name: String, older_than: u64) -> Outcome<usize> {
    check_conversation(&name)?;
    let cutoff = topic.io.time().saturating_sub(older_than);
    loop {
        let mut conversation = Conversation::loaded(&topic, &name, Want::Last(0)).await?;
        if let Some(count) = unless(GONE, conversation.trim(cutoff).await)? {
            return Ok(count);
        }
    }
}

impl Conversation {
    async fn trim(&mut self, cutoff: u64) -> Outcome<usize> {
        let (end, mut start, mut passed) = (self.transcript.position, None, 0);
        self.rewind(end.life, self.transcript.summary.trim).await?;
        'reading: while self.transcript.position < end {
            for message in &self.follow(self.transcript.position, 0, SHORT_PAGE_BYTES).await?.messages {
                if message.time > cutoff {
                    break 'reading;
                }
                self.transcript.apply(message);
                if let count @ 1.. = self.transcript.forget_finished() {
                    passed += count;
                    start = self.transcript.checkpoint().map(|checkpoint| (checkpoint, passed)).or(start);
                }
            }
        }
        let Some((start, count)) = start else { return Ok(0) };
        let effects =
            Some(Effects { group: None, trim_through: Some(Position::new(end.life, start.first() - 1)) });
        let messages = vec![outgoing(start.to_record("trim"))];
        self.append(Append { mode: Mode::Existing.into(), messages, effects, ..Append::default() }).await?;
        Ok(count)
    }
}
