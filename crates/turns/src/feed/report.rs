//! Makes the feed's events, and stores them. `docs/build/turns-feed.md` describes their fields.

use std::time::Duration;

use bytes::Bytes;
use runnel_client_core::{Channel, Failure, Operation, Outcome};
use runnel_proto::limits::MAX_REMOVAL_BYTES;
use runnel_proto::wire::{Append, Send};
use runnel_proto::{Code, Position};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{CHANNELS, find, name_of, outbox};
use crate::conversation::Conversation;
use crate::io::{outgoing, refused};
use crate::json::{Object, encode};
use crate::patience::is_setback;
use crate::topic::Topic;
use crate::transcript::Turn;

/// So many events fit in one append, however long their names and their usage are.
pub(super) const EVENTS_AT_ONCE: usize = 64;
/// A conversation's next turn waits for its report. So a channel that does not take it is left for another after this
/// long: first for its outbox, and then so many times for another of the feed's.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);
const DETOURS: u64 = 3;

/// A feed that is on.
#[derive(Clone)]
pub struct Feed {
    pub(super) topic: Topic,
    pub(super) is_of_worker: bool,
    /// The conversation whose removal lends its headroom to the events, if any.
    pub(super) removes: Bytes,
}

impl Feed {
    /// Asks no node, unless the client has yet to connect.
    pub async fn of(topic: &Topic) -> Outcome<Option<Feed>> {
        let cluster = topic.io.cluster(Operation::Ready).await?;
        Ok(find(topic, &cluster).map(|_| Feed {
            topic: topic.clone(),
            is_of_worker: false,
            removes: Bytes::new(),
        }))
    }

    /// One whose reports go to an outbox rather than wait.
    pub fn for_worker(self) -> Feed {
        Feed { is_of_worker: true, ..self }
    }

    /// One whose reports have the headroom of this conversation's removal, if the client may remove it.
    pub fn for_removal(self, name: &str) -> Feed {
        Feed { removes: name.to_owned().into(), ..self }
    }

    /// Is refused as this conversation's events would be, and stores nothing.
    pub async fn prove(&self, name: &str) -> Outcome<()> {
        let longest = event("trimmed", &format!("{:032x}", 0), name, Position::new(u64::MAX, u64::MAX));
        let messages = vec![Send { body: vec![b' '; longest.finish().len()].into(), headers: Vec::new() }];
        self.append(home_of(name), Append { messages, expected_life: u64::MAX, ..Append::default() }).await
    }

    /// Reports the finished turns that a commit from `committed` on would pass, but none whose `seq` is `done` or lower.
    /// Gives the `done` of the next call.
    pub async fn report(&self, conversation: &Conversation, committed: u64, done: u64) -> Outcome<u64> {
        let transcript = &conversation.transcript;
        let end = transcript.current().map_or(u64::MAX, |turn| turn.seq);
        // An operator's skip commits its turn's message, and leaves a record that is not committed.
        let is_due =
            |seq: u64| seq > done && transcript.skips.get(&seq).map_or(seq, |&at| at.max(seq)) > committed;
        let due = transcript.turns.range(..end).filter(|(seq, turn)| is_due(**seq) && !turn.is_imported);
        let due = Vec::from_iter(due);
        let events = Vec::from_iter(due.iter().map(|(_, turn)| outgoing(ended(conversation, turn))));
        let largest = events.iter().map(|it| it.body.len() + 1).fold(1, usize::max);
        let at_once = if self.removes.is_empty() { EVENTS_AT_ONCE } else { MAX_REMOVAL_BYTES / largest };
        for some in events.chunks(at_once.clamp(1, EVENTS_AT_ONCE)) {
            self.store_or_keep(home_of(&conversation.name), some.into()).await?;
        }
        Ok(due.last().map_or(done, |(seq, _)| **seq))
    }

    /// Reports the conversation's latest trim if its record lies after `done`, and gives the `done` of the next call.
    pub async fn report_trim(&self, conversation: &Conversation, done: u64) -> Outcome<u64> {
        let transcript = &conversation.transcript;
        let Some(trim) = transcript.summary.trim.filter(|trim| trim.seq > done) else { return Ok(done) };
        let through = Position::new(transcript.position.life, trim.oldest().saturating_sub(1));
        self.report_removal("trimmed", &conversation.name, through).await.map(|()| trim.seq)
    }

    pub async fn report_removal(&self, kind: &str, name: &str, through: Position) -> Outcome<()> {
        let identity = encode((kind, &self.topic.name, name, through.life, through.seq));
        let key = format!("{:032x}", xxh3_128(identity.as_bytes()));
        self.store_or_keep(home_of(name), vec![outgoing(event(kind, &key, name, through))]).await
    }

    fn channel(&self, number: u64) -> Channel {
        Channel::new((number % u64::from(CHANNELS)).to_string()).in_topic(name_of(&self.topic))
    }

    /// A worker prefers an outbox to a wait. A remover may end at once, so it uses one only if the feed refuses what
    /// its trial has not shown, since the removal can't be taken back.
    async fn store_or_keep(&self, home: u64, messages: Vec<Send>) -> Outcome<()> {
        let (io, append) = (&self.topic.io, Append { messages: messages.clone(), ..Append::default() });
        let is_done = self.is_of_worker
            && (io
                .ending_by(io.deadline().min(io.now() + PATIENCE))
                .append(self.channel(home), append)
                .await
                .is_ok()
                || outbox::put(&self.topic, home, messages.clone()).await.is_ok());
        if is_done {
            return Ok(());
        }
        match self.store(home, messages.clone()).await {
            Err(refusal @ Failure::Refused(_)) if !self.is_of_worker && !self.removes.is_empty() => {
                outbox::put(&self.topic, home, messages).await.map_err(|_| refusal)
            }
            outcome => outcome,
        }
    }

    pub(super) async fn store(&self, home: u64, messages: Vec<Send>) -> Outcome<()> {
        self.append(home, Append { messages, ..Append::default() }).await
    }

    /// Whatever the feed refuses is no fault of the conversation, so it fails only with setbacks.
    async fn append(&self, home: u64, append: Append) -> Outcome<()> {
        let (io, feed) = (&self.topic.io, name_of(&self.topic));
        let (append, mut detours) = (Append { removes: self.removes.clone(), ..append }, 0);
        loop {
            let channel = self.channel(home + detours);
            let deadline = io.deadline();
            let end = if detours < DETOURS { deadline.min(io.now() + PATIENCE) } else { deadline };
            match io.ending_by(end).append(channel, append.clone()).await {
                Ok(_) => return Ok(()),
                // Only a trial has a condition.
                Err(failure) if failure.code() == Code::WrongPosition => return Ok(()),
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

fn home_of(conversation: &str) -> u64 {
    xxh3_64(conversation.as_bytes()) % u64::from(CHANNELS)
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
