//! Deletes a conversation whole or not at all, without losing an event.
//!
//! 1. The deleter proves that the feed takes its events, and that the unreported records can be read. That changes nothing.
//! 2. **The point of no return** is one append, which needs `admin`. It adds a `deleted` record and closes the channel, so
//!    the records are final, and every later write is refused. A failure from here on is an unknown outcome.
//! 3. Anybody may [`finish`]: report the turns, of which the unfinished ones count as stopped, report the deletion, and
//!    delete the channel. All who do that at once write the same events.
//!
//! The `deleted` record is unread, so a worker is lent the conversation, and finishes for a deleter that has died. So does
//! a writer that meets the closed channel, and so does another deleter.

use std::time::Duration;

use runnel_client_core::{Failure, Operation, Outcome};
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::{Append, ChannelInfo, Effects, Form, effects};
use runnel_proto::{Code, Position};

use super::{Feed, damaged};
use crate::conversation::writes::WAKE_ANY;
use crate::conversation::{Conversation, GONE, Want, index};
use crate::io::{outgoing, unknown, unless};
use crate::json::Object;
use crate::patience::Patience;
use crate::server::outputs;
use crate::topic::{Topic, check_conversation};
use crate::transcript::Transcript;

/// Others leave a deletion to its deleter for this long, and look this often whether it has ended.
const GRACE: Duration = Duration::from_secs(1);
pub const POLL: Duration = Duration::from_millis(20);

/// Says whether it has deleted the channel. It leaves that to the caller if there is no feed, or the name is no conversation's.
pub async fn delete(topic: &Topic, name: &str, force: bool) -> Outcome<bool> {
    let Some(feed) = Feed::of(topic).await?.filter(|_| check_conversation(name).is_ok()) else {
        return Ok(false);
    };
    let condition = if force { Condition::None } else { Condition::AllCommitted };
    feed.delete(name, condition).await?.then_some(true).ok_or(Failure::Refused(Code::NoSuchChannel.into()))
}

/// What a conversation must be like at its deletion's point of no return.
#[derive(Clone, Copy, PartialEq)]
pub enum Condition {
    None,
    /// Otherwise the deletion is refused with `UNREAD`.
    AllCommitted,
    /// Otherwise the deletion is refused with `WRONG_POSITION`.
    EndsAt(Position),
}

pub fn is_closed(info: &ChannelInfo) -> bool {
    info.form.as_ref().is_some_and(|form| form.closed)
}

impl Feed {
    /// Says whether there was a conversation.
    pub async fn delete(&self, name: &str, condition: Condition) -> Outcome<bool> {
        let (feed, topic) = (self.clone().for_removal(name), &self.topic);
        let (io, channel) = (topic.io.ending_by(topic.io.deadline()), topic.channel(name));
        let life = loop {
            let info = Patience::new(&io).repeat(|| io.inspect(channel.clone())).await?;
            let outcome = match info.last {
                // A name can be suspended before its first message.
                None => io
                    .call(Operation::DeleteIfEndsAt(channel.clone(), Position::default()))
                    .await
                    .map(|_| None),
                Some(last) => feed.close(name, &info, last, condition).await.map(|()| Some(last.life)),
            };
            match outcome {
                Ok(Some(life)) => break life,
                Ok(None) => return Ok(true),
                Err(Failure::Refused(error)) if error.code() == Code::NoSuchChannel => {
                    return Ok(info.last.is_some());
                }
                Err(Failure::Refused(error))
                    if matches!(error.code(), Code::WrongPosition | Code::NotHeld)
                        && !matches!(condition, Condition::EndsAt(_)) => {}
                Err(failure) => return Err(failure),
            }
        };
        Patience::new(&io).repeat(|| finish(topic, Some(&feed), name, life)).await.map_err(unknown)?;
        Ok(true)
    }

    /// Takes a deletion through its point of no return.
    async fn close(
        &self,
        name: &str,
        info: &ChannelInfo,
        last: Position,
        condition: Condition,
    ) -> Outcome<()> {
        let has_unread = info.groups.iter().any(|group| group.unread > 0);
        let expected_last = match condition {
            Condition::AllCommitted if has_unread && !is_closed(info) => {
                return Err(Failure::Refused(Code::Unread.into()));
            }
            Condition::AllCommitted => Some(last),
            Condition::EndsAt(end) if end != last => {
                return Err(Failure::Refused(Code::WrongPosition.into()));
            }
            Condition::EndsAt(end) => Some(end),
            Condition::None => None,
        };
        self.prove(name).await?;
        if has_unread {
            unreported(&self.topic, name, info, committed_in(info)).await?;
        }
        // A trim needs `admin`, even if it takes no record.
        let trim_through = Some(Position::new(last.life, 0));
        let append = Append {
            mode: Mode::Existing.into(),
            messages: vec![outgoing(Object::of_type("deleted").with("committed", committed_in(info)))],
            form: Some(Form { closed: true, ..Form::default() }),
            effects: Some(Effects { group: Some(effects::Group::Wake(WAKE_ANY)), trim_through }),
            expected_last,
            expected_life: last.life,
            expected_generation: Some(info.generation),
            removes: name.to_owned().into(),
            ..Append::default()
        };
        unless(&[Code::ChannelClosed], self.topic.io.append(self.topic.channel(name), append).await).map(drop)
    }
}

/// For whoever has met a closed conversation. Returns once that has gone, or says no if it is not being deleted.
pub async fn outlast(topic: &Topic, name: &str, is_worker: bool) -> Outcome<bool> {
    let info = topic.io.inspect(topic.channel(name)).await?;
    let Some(last) = info.last.filter(|_| is_closed(&info)) else { return Ok(true) };
    let Some(end) = unless(GONE, last_record(topic, name, &info).await)? else { return Ok(true) };
    // In any other topic, whoever may send may close.
    let holds_turns = topic
        .io
        .cluster(Operation::Ready)
        .await?
        .topic(topic.name.as_bytes())
        .is_some_and(|it| it.holds_turns);
    if !holds_turns || !end.ends_with_deletion() {
        return Ok(false);
    }
    let given_up_at = topic.io.now() + GRACE;
    while topic.io.now() < given_up_at {
        topic.io.sleep(POLL).await;
        if !has_life(topic, name, last.life).await? {
            return Ok(true);
        }
    }
    let feed =
        Feed::of(topic).await?.map(|it| if is_worker { it.for_worker() } else { it }.for_removal(name));
    finish(topic, feed.as_ref(), name, last.life).await?;
    // The next compaction makes up for this.
    _ = index::unlist(topic, name).await;
    Ok(true)
}

fn committed_in(info: &ChannelInfo) -> u64 {
    info.groups
        .iter()
        .find(|group| group.name == DEFAULT)
        .and_then(|group| group.committed)
        .unwrap_or_default()
        .seq
}

async fn last_record(topic: &Topic, name: &str, info: &ChannelInfo) -> Outcome<Transcript> {
    let Position { life, seq } = info.last.unwrap_or_default();
    let before = if info.first.is_some() { seq.saturating_sub(1) } else { seq };
    Ok(Conversation::loaded_after(topic, name, info, Position::new(life, before)).await?.transcript)
}

async fn has_life(topic: &Topic, name: &str, life: u64) -> Outcome<bool> {
    Ok(topic.io.inspect(topic.channel(name)).await?.last.is_some_and(|last| last.life == life))
}

/// Reports and deletes a life of a conversation that has been closed, unless somebody else has.
async fn finish(topic: &Topic, feed: Option<&Feed>, name: &str, life: u64) -> Outcome<()> {
    let (io, channel) = (&topic.io, topic.channel(name));
    let (mut conversation, last, committed) = loop {
        let info = io.inspect(channel.clone()).await?;
        let Some(last) = info.last.filter(|last| last.life == life) else { return Ok(()) };
        let Some(end) = unless(GONE, last_record(topic, name, &info).await)? else { continue };
        // In a closed channel, an operator's skip commits a message and leaves no record.
        let committed = end.committed_before_deletion().unwrap_or(u64::MAX).min(committed_in(&info));
        let loaded = unless(GONE, unreported(topic, name, &info, committed).await)?;
        if let Some(conversation) = loaded.filter(|it| it.transcript.position == last) {
            break (conversation, last, committed);
        }
    };
    let mut output = None;
    if let Some(epoch) = conversation.transcript.output {
        let form = Some(Form { closed: true, ..Form::default() });
        let close = Append {
            mode: Mode::Existing.into(),
            form,
            removes: name.to_owned().into(),
            ..Append::default()
        };
        let closed = unless(&[Code::NoSuchChannel], io.append(topic.output(name, epoch), close).await)?;
        output = closed.and_then(|it| it.end).map(|end| (topic.output(name, epoch), end));
        conversation.catch_up_output().await?;
        // The output goes after its conversation, so this shows that no usage was missing.
        if !has_life(topic, name, life).await? {
            return Ok(());
        }
    }
    if let Some(feed) = feed {
        conversation.transcript.stop_all();
        feed.report(&conversation, committed, 0).await?;
        feed.report_removal("deleted", name, last).await?;
    }
    if let Err(failure) = io.call(Operation::DeleteIfEndsAt(channel, last)).await
        && has_life(topic, name, life).await?
    {
        return Err(failure);
    }
    if let Some((output, end)) = output {
        outputs::release(io, output, end).await;
    }
    Ok(())
}

/// A turn is reported before it is committed, so the uncommitted records say whether any is owed. Only then does it read
/// further back, as far as that is possible.
async fn unreported(topic: &Topic, name: &str, info: &ChannelInfo, committed: u64) -> Outcome<Conversation> {
    let last = info.last.unwrap_or_default();
    let first = info.first.unwrap_or(last.next()).seq;
    let from = |seq: u64| {
        Conversation::loaded_after(topic, name, info, Position::new(last.life, seq.max(first) - 1))
    };
    let unread = committed + 1;
    let part = from(unread).await?;
    let has_only_the_mark = unread == last.seq && part.transcript.ends_with_deletion();
    if unread > last.seq || has_only_the_mark {
        return Ok(part);
    }
    let whole = Conversation::loaded(topic, name, Want::Last(0)).await;
    if let Some(whole) = unless(&[Code::BadRequest, Code::Damaged], whole)? {
        return Ok(whole);
    }
    // An operator's skip has committed its turn's message.
    match part.transcript.skips.keys().copied().min().filter(|&skipped| skipped < unread) {
        Some(skipped) => match unless(&[Code::Damaged], from(skipped).await)? {
            Some(conversation) => Ok(conversation),
            None => damaged::read_around(topic, name, info, skipped.max(first)).await,
        },
        None => Ok(part),
    }
}
