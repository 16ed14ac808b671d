//! Deletes a conversation without losing a turn's event.
//!
//! 1. If anything is uncommitted, it displaces the worker with a lease, records an `end` for each unfinished turn,
//!    reports the turns, and commits. So the records decide how a turn has ended, here as everywhere.
//! 2. It reports the deletion, since nobody could do that after a crash that followed it.
//! 3. It deletes the channel without `force`. The broker refuses that if a record has come since, and it begins again.

use std::time::Duration;

use runnel_client_core::{Failure, HoldOperation, LeaseOperation, Operation, Outcome, Reply};
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::{Append, ChannelInfo, Effects};
use runnel_proto::{Code, Position, Token};

use super::Feed;
use crate::conversation::{Conversation, Want};
use crate::gaps::Since;
use crate::io::{outgoing, refused, unless};
use crate::server::draft::Ending;
use crate::server::outputs;
use crate::topic::{Topic, check_conversation};
use crate::transcript::Status;

/// If the deleter dies, workers get the conversation back after this long.
const LEASE: Duration = Duration::from_secs(10);
/// These say that somebody else has written to the conversation, has taken it or has deleted it.
const RACES: &[Code] =
    &[Code::WrongPosition, Code::Displaced, Code::HoldLost, Code::NoSuchChannel, Code::NotHeld];
/// A deletion is refused once other records have got in first this often.
const MAX_ROUNDS: u32 = 100;
const ENDS_AT_ONCE: usize = 1_000;

/// Says whether it has deleted the channel. It leaves that to the caller if there is no feed, or no such conversation.
pub async fn delete(topic: &Topic, name: &str, force: bool) -> Outcome<bool> {
    match Feed::of(topic).await? {
        Some(feed) if check_conversation(name).is_ok() => feed.delete(name, force).await,
        _ => Ok(false),
    }
}

fn is_committed(info: &ChannelInfo, is_counted: impl Fn(&str) -> bool) -> bool {
    info.groups.iter().all(|group| group.unread == 0 || !is_counted(&group.name))
}

impl Feed {
    /// Says whether there was a conversation. Without `force`, one with uncommitted records is refused.
    pub async fn delete(&self, name: &str, force: bool) -> Outcome<bool> {
        let (io, channel) = (&self.topic.io, self.topic.channel(name));
        for _ in 0..MAX_ROUNDS {
            let info = io.inspect(channel.clone()).await?;
            let Some(mut last) = info.last else {
                // A name can be suspended before its first message.
                let deleted = io.call(Operation::Delete { channel: channel.clone(), force: false }).await;
                match unless(&[Code::Unread], unless(&[Code::NoSuchChannel], deleted))? {
                    Some(deleted) => return Ok(deleted.is_some()),
                    None => continue,
                }
            };
            if !force && !is_committed(&info, |_| true) {
                return Err(Failure::Refused(Code::Unread.into()));
            }
            // Another group's backlog would refuse the deletion for good.
            let mut force = force && info.groups.iter().any(|group| group.name != DEFAULT);
            if !is_committed(&info, |group| group == DEFAULT) {
                match unless(RACES, self.settle(name).await)? {
                    Some(Some(committed)) => last = committed,
                    Some(None) => force = true,
                    None => continue,
                }
            }
            self.report_removal("deleted", name, last).await?;
            if force && io.inspect(channel.clone()).await?.last != Some(last) {
                continue;
            }
            let deleted = io.call(Operation::Delete { channel: channel.clone(), force }).await;
            if unless(&[Code::Unread], unless(&[Code::NoSuchChannel], deleted))?.is_some() {
                return Ok(true);
            }
        }
        Err(refused(
            Code::Overloaded,
            format!("other records keep getting into the conversation {name:?}; try again"),
        ))
    }

    /// Ends, reports and commits every turn. Gives the last position, or nothing if the conversation cannot be read.
    async fn settle(&self, name: &str) -> Outcome<Option<Position>> {
        let (io, channel) = (&self.topic.io, self.topic.channel(name));
        let Reply::Leased(held) = io.call(Operation::Lease(channel.clone(), LEASE)).await? else {
            return Err(Failure::unfitting_answer());
        };
        let leased = |operation| io.call(Operation::Leased(channel.clone(), Token(held.token), operation));
        let settled = async {
            // One that has lost its start is refused, and deleting it is the only remedy.
            let loaded = Conversation::loaded(&self.topic, name, Want::Last(0)).await;
            let Some(mut conversation) = unless(&[Code::BadRequest, Code::Damaged], loaded)? else {
                return Ok(None);
            };
            while conversation.transcript.current().is_some() {
                end_some_turns(&mut conversation).await?;
            }
            self.report(&conversation, conversation.committed(), 0).await?;
            let last = conversation.transcript.position;
            leased(LeaseOperation::Hold(HoldOperation::Commit(last))).await.map(|_| Some(last))
        };
        let outcome = settled.await;
        // A deletion ends no lease, and this one would keep workers from the name's next conversation.
        _ = leased(LeaseOperation::Detach).await;
        outcome
    }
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
