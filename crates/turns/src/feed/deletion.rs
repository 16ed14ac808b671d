//! Deletes a conversation without losing an event.
//!
//! 1. It takes a lease, which displaces the worker. Nobody else commits from then on.
//! 2. It records an `end` for each unfinished turn, so the records decide how a turn has ended, here as everywhere.
//! 3. It reports the turns and the deletion, since nobody could do that after a crash that followed the deletion.
//! 4. It commits for every group, and deletes on condition that the conversation still ends where its event says. If the
//!    broker refuses that, it begins again. So the last call is safe however late it comes.

use std::time::Duration;

use runnel_client_core::{Channel, Failure, HoldOperation, LeaseOperation, Operation, Outcome, Reply};
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::{Append, Effects, Held};
use runnel_proto::{Code, Position, Token};

use super::Feed;
use crate::conversation::{Conversation, Want};
use crate::gaps::Since;
use crate::io::{Io, outgoing, refused, unless};
use crate::server::draft::Ending;
use crate::server::outputs;
use crate::topic::{Topic, check_conversation};
use crate::transcript::Status;

/// If the deleter dies, workers get the conversation back after this long.
const LEASE: Duration = Duration::from_secs(10);
/// These say that somebody else has written to the conversation, has taken it or has deleted it.
const RACES: &[Code] =
    &[Code::Unread, Code::WrongPosition, Code::Displaced, Code::HoldLost, Code::NoSuchChannel, Code::NotHeld];
/// A deletion is refused once other records have got in first this often.
const MAX_ROUNDS: u32 = 100;
const ENDS_AT_ONCE: usize = 1_000;

/// Says whether it has deleted the channel. It leaves that to the caller if there is no feed, or the name is no conversation's.
pub async fn delete(topic: &Topic, name: &str, force: bool) -> Outcome<bool> {
    match Feed::of(topic).await? {
        Some(feed) if check_conversation(name).is_ok() => feed
            .delete(name, force)
            .await?
            .then_some(true)
            .ok_or(Failure::Refused(Code::NoSuchChannel.into())),
        _ => Ok(false),
    }
}

impl Feed {
    /// Says whether there was a conversation. Without `force`, one with uncommitted records is refused.
    pub async fn delete(&self, name: &str, force: bool) -> Outcome<bool> {
        let (io, channel) = (&self.topic.io, self.topic.channel(name));
        for _ in 0..MAX_ROUNDS {
            let info = io.inspect(channel.clone()).await?;
            let round = if info.last.is_none() {
                // A name can be suspended before its first message.
                let deleted = io.call(Operation::DeleteIfEndsAt(channel.clone(), Position::default())).await;
                unless(&[Code::NoSuchChannel], deleted).map(|deleted| deleted.is_some())
            } else if force || info.groups.iter().all(|group| group.unread == 0) {
                self.delete_under_lease(name, force).await.map(|()| true)
            } else {
                return Err(Failure::Refused(Code::Unread.into()));
            };
            if let Some(was_there) = unless(RACES, round)? {
                return Ok(was_there);
            }
        }
        let why = format!("other records keep getting into the conversation {name:?}; try again");
        Err(refused(Code::Overloaded, why))
    }

    async fn delete_under_lease(&self, name: &str, force: bool) -> Outcome<()> {
        let (io, channel) = (&self.topic.io, self.topic.channel(name));
        let deletion = async |held: Held| {
            let info = io.inspect(channel.clone()).await?;
            let mut last = info.last.ok_or(Failure::Refused(Code::NoSuchChannel.into()))?;
            if held.committed != Some(last) {
                force.then_some(()).ok_or(Failure::Refused(Code::Unread.into()))?;
                last = self.end_and_report(name).await?;
            }
            self.report_removal("deleted", name, last).await?;
            // It is refused if the lease has ended while the feed was slow.
            commit(io, &channel, &held, last).await?;
            for group in info.groups.into_iter().filter(|group| force && group.name != DEFAULT) {
                let channel = channel.clone().for_group(group.name);
                with_lease(io, &channel, async |held| commit(io, &channel, &held, last).await).await?;
            }
            io.call(Operation::DeleteIfEndsAt(channel.clone(), last)).await.map(drop)
        };
        with_lease(io, &channel, deletion).await
    }

    /// Gives the last position.
    async fn end_and_report(&self, name: &str) -> Outcome<Position> {
        let loaded = Conversation::loaded(&self.topic, name, Want::Last(0)).await;
        let mut conversation = match unless(&[Code::BadRequest, Code::Damaged], loaded)? {
            Some(conversation) => conversation,
            None => unreported_part(&self.topic, name).await?,
        };
        if conversation.transcript.position.life == 0 {
            return Err(Failure::Refused(Code::NoSuchChannel.into()));
        }
        while conversation.transcript.current().is_some() {
            end_some_turns(&mut conversation).await?;
        }
        self.report(&conversation, conversation.committed(), 0).await?;
        Ok(conversation.transcript.position)
    }
}

/// Of a conversation that cannot be read whole. A turn is reported before it is committed, so the uncommitted records have all
/// that is owed, but for the messages that an operator has skipped. If those records are damaged too, it fails.
async fn unreported_part(topic: &Topic, name: &str) -> Outcome<Conversation> {
    let info = topic.io.inspect(topic.channel(name)).await?;
    let last = info.last.ok_or(Failure::Refused(Code::NoSuchChannel.into()))?;
    let first = info.first.unwrap_or(last.next()).seq;
    let from = |seq: u64| {
        Conversation::loaded_after(topic, name, &info, Position::new(last.life, seq.max(first) - 1))
    };
    let group = info.groups.iter().find(|group| group.name == DEFAULT);
    let unread = group.and_then(|group| group.committed).unwrap_or_default().seq + 1;
    let part = from(unread).await?;
    match part.transcript.skips.keys().copied().min().filter(|&skipped| skipped < unread) {
        Some(skipped) => Ok(unless(&[Code::Damaged], from(skipped).await)?.unwrap_or(part)),
        None => Ok(part),
    }
}

pub(super) async fn with_lease(
    io: &Io,
    channel: &Channel,
    work: impl AsyncFnOnce(Held) -> Outcome<()>,
) -> Outcome<()> {
    let Reply::Leased(held) = io.call(Operation::Lease(channel.clone(), LEASE)).await? else {
        return Err(Failure::unfitting_answer());
    };
    let detach = Operation::Leased(channel.clone(), Token(held.token), LeaseOperation::Detach);
    let outcome = work(*held).await;
    // A deletion ends no lease, and this one would keep workers away. So the detach may outlast the deadline.
    let detached = io.ending_by(io.now() + io.timeout).call(detach);
    io.within(io.deadline().saturating_duration_since(io.now()), detached).await;
    outcome
}

pub(super) async fn commit(io: &Io, channel: &Channel, held: &Held, last: Position) -> Outcome<()> {
    let commit = LeaseOperation::Hold(HoldOperation::Commit(last));
    io.call(Operation::Leased(channel.clone(), Token(held.token), commit)).await.map(drop)
}

/// Ends the oldest unfinished turns as stopped, with the usage that they have, and reads on.
async fn end_some_turns(conversation: &mut Conversation) -> Outcome<()> {
    let topic = conversation.topic.clone();
    if let Some(epoch) = conversation.transcript.output {
        outputs::close(&topic.io, topic.output(&conversation.name, epoch), Mode::Any).await?;
        conversation.catch_up_output().await?;
    }
    let (transcript, mut room) = (&conversation.transcript, topic.max_record_bytes().await? / 2);
    let mut messages = Vec::new();
    for turn in transcript.unfinished().take(ENDS_AT_ONCE) {
        let end = Ending::halted(turn.halt.unwrap_or(Status::Stopped)).to_record(
            &turn.id,
            turn.resumed,
            Since::default(),
        );
        let end = end.with("keeps", true).with("usage", &turn.usage);
        if end.bytes() > room && !messages.is_empty() {
            break;
        }
        room = room.saturating_sub(end.bytes());
        messages.push(outgoing(end));
    }
    let position = transcript.position;
    let append = Append {
        mode: Mode::Existing.into(),
        messages,
        expected_last: Some(position),
        // It takes no record, but has a trim's headroom above a quota.
        effects: Some(Effects { group: None, trim_through: Some(Position::new(position.life, 0)) }),
        ..Append::default()
    };
    conversation.append(append).await?;
    conversation.catch_up().await
}
