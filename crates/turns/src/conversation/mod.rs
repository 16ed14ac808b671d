//! One conversation as a task has read it, and what applications do with conversations.

mod cold;
pub mod index;
mod load;
pub mod memory;
pub mod proviso;
mod recall;
pub mod removal;
mod title;
pub mod transfer;
mod view;
pub mod watch;
pub mod writes;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
pub use load::Want;
pub use recall::PATIENCE as RECALL_PATIENCE;
use runnel_client_core::{Channel, Outcome};
use runnel_proto::limits::MAX_WAIT;
use runnel_proto::wire::{Append, Appended, Follow, Followed, follow};
use runnel_proto::{Code, Position};
use view::Standing;

use crate::feed::deletion;
use crate::gaps::Gaps;
use crate::io::{Tail, unless};
use crate::json::Fields;
use crate::topic::Topic;
use crate::transcript::{Answer, Part, Transcript, Turn};
use crate::watched::lock;

/// The refusals which say that what was being read has been deleted, has expired, or has been undone by a restore.
pub const GONE: &[Code] = &[Code::NoSuchChannel, Code::NotHeld];

/// A write to a conversation that is being deleted is refused with `CHANNEL_CLOSED` after this long at most.
const DELETION_PATIENCE: Duration = Duration::from_secs(5);

/// The turns that one conversation's watchers have loaded and not yet passed on, of which they keep one copy.
/// A turn is shared only if it equals what a watcher has read itself, so nothing here can be stale.
pub type Shared = Mutex<BTreeMap<u64, Weak<Turn>>>;

pub struct Conversation {
    pub topic: Topic,
    pub name: String,
    pub transcript: Transcript,
    /// The generation in which the transcript's position was read. A follow from one that is undone is refused.
    pub generation: u64,
    output_read: Option<OutputRead>,
    standing: Standing,
    /// Those of its shard, at the latest inspect.
    gaps: Gaps,
    shared: Option<Arc<Shared>>,
    /// Whether it has only the uncommitted records, because the bucket held the others up.
    lacks_cold_records: bool,
    /// While a snapshot is loaded: the last record that it may have.
    limit: Option<Position>,
}

#[derive(Clone, Copy)]
struct OutputRead {
    epoch: u64,
    position: Position,
    generation: u64,
}

fn follow_from(after: Option<(Position, u64)>, wait: u32) -> Follow {
    let (start, generation) =
        after.map(|(position, generation)| (follow::Start::After(position), generation)).unzip();
    Follow { start, generation, wait, goes_on: wait > 0, ..Follow::default() }
}

impl Conversation {
    /// Nothing has been read yet.
    pub fn new(topic: &Topic, name: &str) -> Conversation {
        let (transcript, generation, output_read, standing, shared) = Default::default();
        Conversation {
            topic: topic.clone(),
            name: name.into(),
            transcript,
            generation,
            output_read,
            standing,
            gaps: Gaps::default(),
            shared,
            lacks_cold_records: false,
            limit: None,
        }
    }

    pub fn channel(&self) -> Channel {
        self.topic.channel(&self.name)
    }

    /// An append that meets a deletion comes after it, and is judged by what is there then.
    pub async fn append(&self, append: Append) -> Outcome<Appended> {
        let io = &self.topic.io;
        let patience = DELETION_PATIENCE.min(io.deadline().saturating_duration_since(io.now()).mul_f32(0.8));
        let given_up_at = io.now() + patience;
        loop {
            match self.append_at_once(append.clone()).await {
                Err(failure) if failure.code() == Code::ChannelClosed && io.now() < given_up_at => {
                    match Box::pin(deletion::outlast(&self.topic, &self.name, false)).await {
                        Ok(true) => {}
                        Ok(false) => return Err(failure),
                        // A token that may only send leaves it to a worker.
                        Err(_) => io.sleep(deletion::POLL).await,
                    }
                }
                outcome => return outcome,
            }
        }
    }

    pub async fn append_at_once(&self, append: Append) -> Outcome<Appended> {
        let expected_generation = append.expected_generation.or(Some(self.generation));
        self.topic.io.append(self.channel(), Append { expected_generation, ..append }).await
    }

    fn follow(&self, after: Position, max_bytes: u32) -> BoxFuture<'static, Outcome<Box<Followed>>> {
        let page = self.topic.io.follow(self.channel(), Follow { max_bytes, ..self.follow_after(after, 0) });
        let Some(limit) = self.limit else { return page };
        let cut = move |mut page: Box<Followed>| {
            page.messages.retain(|message| message.position <= Some(limit));
            page.end = page.end.min(Some(limit));
            page
        };
        page.map_ok(cut).boxed()
    }

    /// The records that the transcript lacks, as they come. The conversation need not have begun.
    fn tail(&self) -> Tail {
        let first = Follow { await_creation: true, ..self.follow_after(self.transcript.position, MAX_WAIT) };
        self.topic.io.tail(self.channel(), first)
    }

    fn follow_after(&self, after: Position, wait: u32) -> Follow {
        follow_from((after.life != 0).then_some((after, self.generation)), wait)
    }

    /// Applies the records that the conversation has now.
    pub async fn catch_up(&mut self) -> Outcome<()> {
        let mut end = None;
        while end.is_none_or(|end| self.transcript.position < end) {
            let page = self.follow(self.transcript.position, 0).await?;
            end.get_or_insert(page.end.unwrap_or_default());
            self.pass_on(&page);
            self.generation = page.generation;
            for message in &page.messages {
                self.transcript.apply(message).into_iter().for_each(|seq| self.share(seq));
            }
        }
        Ok(())
    }

    /// Applies a page, and further ones until the end that it gives, or until `is_done`.
    async fn read_on(
        &mut self,
        mut page: Box<Followed>,
        max_bytes: u32,
        is_done: impl Fn(&Transcript) -> bool,
    ) -> Outcome<()> {
        let end = page.end.unwrap_or_default();
        loop {
            self.generation = page.generation;
            for message in std::mem::take(&mut page.messages) {
                self.transcript.apply(&message).into_iter().for_each(|seq| self.share(seq));
                if is_done(&self.transcript) {
                    return Ok(());
                }
            }
            if self.transcript.position >= end {
                return Ok(());
            }
            page = self.follow(self.transcript.position, max_bytes).await?;
        }
    }

    fn share(&mut self, seq: u64) {
        let (Some(shared), Some(turn)) = (&self.shared, self.transcript.turns.get_mut(&seq)) else { return };
        let mut shared = lock(shared);
        match shared.get(&seq).and_then(Weak::upgrade) {
            Some(known) if known == *turn => return *turn = known,
            Some(known) if known.content == turn.content && turn.ended_at.is_none() => {
                return Arc::make_mut(turn).content = known.content.clone();
            }
            _ => {}
        }
        shared.insert(seq, Arc::downgrade(turn));
    }

    fn follow_output(&self) -> Option<BoxFuture<'static, Outcome<Box<Followed>>>> {
        let epoch = self.transcript.output?;
        Some(self.topic.io.follow(self.topic.output(&self.name, epoch), self.rest_of_output(epoch, 0)))
    }

    /// The running attempt's epoch, and its chunks as they come.
    fn tail_output(&self) -> Option<(u64, Tail)> {
        let epoch = self.transcript.output?;
        Some((
            epoch,
            self.topic.io.tail(self.topic.output(&self.name, epoch), self.rest_of_output(epoch, MAX_WAIT)),
        ))
    }

    fn rest_of_output(&self, epoch: u64, wait: u32) -> Follow {
        let read = self.output_read.filter(|read| read.epoch == epoch);
        follow_from(read.map(|read| (read.position, read.generation)), wait)
    }

    /// Applies all of a page of the output but its parts, which it gives merged. Also says whether the turn has changed.
    fn open_output(&mut self, page: Outcome<Box<Followed>>) -> Outcome<(Answer, bool)> {
        let (mut fresh, mut has_changed) = (Answer::default(), false);
        let (Some(page), Some(epoch)) = (unless(GONE, page)?, self.transcript.output.take()) else {
            // The output has expired, so a later record has its answer.
            return Ok((fresh, has_changed));
        };
        self.output_read =
            Some(OutputRead { epoch, position: page.next_after(), generation: page.generation });
        self.transcript.output = (!page.is_finished()).then_some(epoch);
        let Some(turn) = self.transcript.current_mut() else { return Ok((fresh, has_changed)) };
        for message in &page.messages {
            let body = String::from_utf8_lossy(&message.body);
            let record = Fields::of(&body);
            // Only records without parts can come before one with `resumed`.
            if let Some(resumed) = record.get("resumed") {
                turn.resume(resumed);
                has_changed = true;
            }
            turn.take_usage(&record);
            for part in Part::all_in(&record) {
                fresh.push(part);
            }
        }
        Ok((fresh, has_changed))
    }

    /// Applies what the running attempt has written so far.
    pub async fn catch_up_output(&mut self) -> Outcome<()> {
        while let Some(follow) = self.follow_output() {
            let page = follow.await;
            let is_last = page.as_ref().is_ok_and(|page| Some(page.next_after()) == page.end);
            let (fresh, _) = self.open_output(page)?;
            if let Some(turn) = self.transcript.current_mut() {
                fresh.parts().iter().for_each(|part| _ = turn.answer.push(part.clone()));
            }
            if is_last {
                break;
            }
        }
        Ok(())
    }
}
