//! Makes the feed's events, and stores them. `docs/build/turns-feed.md` describes their fields.

use std::time::Duration;

use runnel_client_core::{Channel, Operation, Outcome};
use runnel_proto::wire::Append;
use runnel_proto::{Code, Position};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{CHANNELS, find, name_of};
use crate::conversation::Conversation;
use crate::io::{outgoing, refused};
use crate::json::{Object, encode};
use crate::patience::is_setback;
use crate::topic::Topic;
use crate::transcript::Turn;

/// So many events fit in one append, however long their names and their usage are.
const EVENTS_AT_ONCE: usize = 64;
/// A conversation's next turn waits for its report. So a channel whose shard does not answer is left for another after
/// this long, so many times.
const PATIENCE: Duration = Duration::from_secs(1);
const DETOURS: u64 = 3;

/// A feed that is on.
#[derive(Clone)]
pub struct Feed {
    pub(super) topic: Topic,
}

impl Feed {
    /// Asks no node, unless the client has yet to connect.
    pub async fn of(topic: &Topic) -> Outcome<Option<Feed>> {
        let cluster = topic.io.cluster(Operation::Ready).await?;
        Ok(find(topic, &cluster).map(|_| Feed { topic: topic.clone() }))
    }

    /// Reports the finished turns that a commit from `committed` on would pass, but none whose `seq` is `done` or lower.
    /// Gives the `done` of the next call.
    pub async fn report(&self, conversation: &Conversation, committed: u64, done: u64) -> Outcome<u64> {
        let transcript = &conversation.transcript;
        let end = transcript.current().map_or(u64::MAX, |turn| turn.seq);
        // An operator's skip commits its turn's message, and leaves a record that is not committed.
        let is_due =
            |seq: u64| seq > done && transcript.skips.get(&seq).map_or(seq, |&at| at.max(seq)) > committed;
        let due = Vec::from_iter(transcript.turns.range(..end).filter(|(seq, _)| is_due(**seq)));
        for some in due.chunks(EVENTS_AT_ONCE) {
            let events = Vec::from_iter(some.iter().map(|(_, turn)| ended(conversation, turn)));
            self.store(&conversation.name, events).await?;
        }
        Ok(due.last().map_or(done, |(seq, _)| **seq))
    }

    /// Reports a trim that is about to take the turns whose messages lie before `oldest`, and their ends.
    pub async fn report_trim(&self, conversation: &Conversation, oldest: u64) -> Outcome<()> {
        self.report(conversation, conversation.committed(), 0).await?;
        let through = Position::new(conversation.transcript.position.life, oldest - 1);
        self.report_removal("trimmed", &conversation.name, through).await
    }

    pub(super) async fn report_removal(&self, kind: &str, name: &str, through: Position) -> Outcome<()> {
        let identity = encode((kind, &self.topic.name, name, through.life, through.seq));
        let key = format!("{:032x}", xxh3_128(identity.as_bytes()));
        self.store(name, vec![event(kind, &key, name, through)]).await
    }

    /// Whatever the feed refuses is no fault of the conversation, so it fails only with setbacks.
    async fn store(&self, conversation: &str, events: Vec<Object>) -> Outcome<()> {
        let (io, feed) = (&self.topic.io, name_of(&self.topic));
        let append = Append { messages: events.into_iter().map(outgoing).collect(), ..Append::default() };
        let (home, mut detours) = (xxh3_64(conversation.as_bytes()), 0);
        loop {
            let number = home.wrapping_add(detours) % u64::from(CHANNELS);
            let channel = Channel::new(number.to_string()).in_topic(feed.clone());
            let deadline = io.deadline();
            let end = if detours < DETOURS { deadline.min(io.now() + PATIENCE) } else { deadline };
            match io.ending_by(end).append(channel, append.clone()).await {
                Ok(_) => return Ok(()),
                Err(failure) if !is_setback(&failure) => {
                    let why = format!("the topic {feed} takes no event: {failure}");
                    return Err(refused(Code::LimitReached, why));
                }
                Err(failure) if end == deadline => return Err(failure),
                Err(_) => detours += 1,
            }
        }
    }
}

fn event(kind: &str, key: &str, conversation: &str, Position { life, seq }: Position) -> Object {
    Object::of_type(kind)
        .with("key", key)
        .with("conversation", conversation)
        .with("life", life)
        .with("seq", seq)
}

/// It has nothing that a user or a model wrote. An error's message may quote them.
fn ended(conversation: &Conversation, turn: &Turn) -> Object {
    event("ended", &conversation.key_of(turn), &conversation.name, conversation.cursor(turn).position)
        .with("id", &turn.id)
        .with("parent", &turn.parent)
        .with("status", turn.status)
        .with("error", turn.error.as_ref().map(|error| &error.code))
        .with("attempt", turn.attempt)
        .with("usage", &turn.usage)
        .with("created_at", turn.created_at)
        .with("started_at", turn.started_at)
        .with("ended_at", turn.ended_at)
}
