//! One tail for all of a node's readers of a channel, and a ring of the steps that some of them have yet to take.
//!
//! A feed has no task. The reader that comes to its head takes the tail's next page, so it goes at the pace of the fastest.
//! It waits for no other: a reader that falls off the ring is told so, and reads for itself.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker, ready};

use axum::http::StatusCode;
use parking_lot::Mutex;
use runnel_client::limits::message_bytes;
use runnel_client::{Channel, Client, Code, Error, Follow, Position, Tail, wire};
use tokio::sync::Notify;

use super::step::{STEP_BYTES, Step};
use crate::Problem;
use crate::streams::chunk::Chunk;
use crate::streams::offset::Bookmark;

/// Each has a ring, and a tail that keeps at most [`STEP_BYTES`] and one message.
const MAX_FEEDS: usize = 200_000;
/// Of one ring, apart from its newest step, and of all rings.
const RING_BYTES: usize = 1 << 20;
const ALL_BYTES: usize = 64 << 20;
const STEP_COST: usize = 512;
/// In milliseconds. A channel that has expired is noticed when a wait ends.
const WAIT: u32 = 20_000;
/// A reader that is still beyond the head after so many answers moves the head to itself. The first answer may be
/// from before it came, and the second brings any feed to the end that is less than a step behind.
const ANSWERS_BEFORE_SKIP: u32 = 2;

/// One life of a channel, as one generation has it. The feed of life 0 only waits for the channel to be created.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    channel: Channel,
    life: u64,
    generation: u64,
}

#[derive(Default)]
pub struct Feeds {
    all: Mutex<HashMap<Key, Weak<Feed>>>,
    bytes: AtomicUsize,
}

struct Feed {
    feeds: Arc<Feeds>,
    key: Key,
    client: Client,
    state: Mutex<State>,
    changed: Arc<Changed>,
}

/// Wakes all of a feed's readers, since any one of them may leave before it has looked.
#[derive(Default)]
struct Changed(Notify);

impl Wake for Changed {
    fn wake(self: Arc<Self>) {
        self.0.notify_waiters();
    }
}

#[derive(Default)]
struct State {
    /// Each step begins where the one before it ends, and the last ends at `head`.
    ring: VecDeque<Entry>,
    bytes: usize,
    head: Position,
    readers: usize,
    /// It goes on from `head`, and is opened by the first reader that waits there.
    tail: Option<Tail>,
    /// How many pages have been taken from tails.
    answers: u32,
    /// The last tail has failed for a cause that may pass, and the present one is to show whether it has.
    is_retrying: bool,
    /// Why nothing more will come.
    end: Option<Box<Problem>>,
}

struct Entry {
    step: Arc<Step>,
    bytes: usize,
    /// The readers that it had when this came, less those that have taken it.
    awaited: usize,
}

pub enum Found {
    Step(Arc<Step>),
    /// The reader must read for itself.
    Gone,
    Failed(Problem),
    NotYet,
}

pub struct Subscription {
    feed: Arc<Feed>,
    /// The feed's head at the time. Steps before it don't await this reader.
    since: Position,
}

impl Feeds {
    /// For a reader that has just been at the channel's end.
    pub fn subscribe(
        self: &Arc<Self>,
        client: &Client,
        channel: &Channel,
        Bookmark { position: at, generation }: Bookmark,
    ) -> Result<Subscription, Error> {
        let key = Key { channel: channel.clone(), life: at.life, generation };
        let mut all = self.all.lock();
        let feed = match all.get(&key).and_then(Weak::upgrade) {
            Some(feed) => feed,
            None if all.len() >= MAX_FEEDS => {
                return Err(Error::new(Code::Overloaded, "the node follows all the channels that it can"));
            }
            None => {
                let (feeds, client, changed) = (self.clone(), client.clone(), Arc::default());
                let state = Mutex::new(State { head: at, ..State::default() });
                let feed = Arc::new(Feed { feeds, key: key.clone(), client, state, changed });
                all.insert(key, Arc::downgrade(&feed));
                feed
            }
        };
        drop(all);
        let since = {
            let mut state = feed.state.lock();
            state.readers += 1;
            state.head
        };
        Ok(Subscription { feed, since })
    }
}

impl Subscription {
    /// Waits for the step that follows `at`. `None` means that the reader must read for itself.
    pub async fn after(&self, at: Position) -> Result<Option<Arc<Step>>, Problem> {
        let mut answers_before = None;
        loop {
            let changed = self.feed.changed.0.notified();
            match self.find(at, Some(&mut answers_before)) {
                Found::Step(step) => return Ok(Some(step)),
                Found::Gone => return Ok(None),
                Found::Failed(problem) => return Err(problem),
                Found::NotYet => changed.await,
            }
        }
    }

    /// The step that follows `at`, if it is in the ring.
    pub fn look(&self, at: Position) -> Found {
        self.find(at, None)
    }

    /// A reader that is going to wait keeps the count of the feed's answers from when it began to.
    fn find(&self, at: Position, mut answers_before: Option<&mut Option<u32>>) -> Found {
        let (feed, state) = (&self.feed, &mut *self.feed.state.lock());
        loop {
            let found = self.find_in_ring(at, state);
            let (Found::NotYet, Some(before)) = (&found, &mut answers_before) else { return found };
            let answers = state.answers.wrapping_sub(*before.get_or_insert(state.answers));
            // Nobody else wants what lies between, or only readers that are far behind.
            if at > state.head && (state.readers == 1 || answers >= ANSWERS_BEFORE_SKIP) {
                (0..state.ring.len()).for_each(|_| state.drop_oldest(&feed.feeds));
                (state.head, state.tail) = (at, None);
                feed.changed.0.notify_waiters();
            }
            if feed.poll_tail(state).is_pending() {
                return Found::NotYet;
            }
        }
    }

    fn find_in_ring(&self, at: Position, state: &mut State) -> Found {
        let feeds = &self.feed.feeds;
        // A closure without messages ends where it begins.
        let index = state.ring.partition_point(|Entry { step, .. }| {
            step.chunk.next() < at || (step.chunk.next() == at && !step.chunk.is_last())
        });
        match state.ring.get_mut(index) {
            Some(Entry { step, awaited, .. }) if step.chunk.after <= at => {
                let step = step.clone();
                *awaited = awaited.saturating_sub((step.chunk.after >= self.since).into());
                if *awaited == 0 || feeds.bytes.load(Relaxed) > ALL_BYTES {
                    (0..=index).for_each(|_| state.drop_oldest(feeds));
                }
                Found::Step(if step.chunk.after == at { step } else { Arc::new(rest_of(&step.chunk, at)) })
            }
            _ if at < state.head => Found::Gone,
            _ => match state.end.as_deref() {
                // It speaks of the head, and this reader is further.
                Some(_) if at > state.head => Found::Gone,
                // It speaks of a deleted topic, and this reader may have begun in a new one of the same name.
                Some(problem) if at == Position::START && problem.status == StatusCode::NOT_FOUND => {
                    Found::Gone
                }
                Some(problem) => Found::Failed(problem.clone()),
                None => Found::NotYet,
            },
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.feed.state.lock().readers -= 1;
    }
}

impl Feed {
    /// Takes the tail's next page into the ring. Every reader that waits has been woken for that page already.
    fn poll_tail(&self, state: &mut State) -> Poll<()> {
        let (generation, await_creation) = (self.key.generation, state.head == Position::START);
        let tail = state.tail.get_or_insert_with(|| {
            let from_head = Bookmark { position: state.head, generation }.follow();
            let (wait, max_bytes, window) =
                (if state.is_retrying { 0 } else { WAIT }, STEP_BYTES, STEP_BYTES);
            let first = Follow { wait, max_bytes, window, goes_on: true, await_creation, ..from_head };
            self.client.tail(&self.key.channel, first)
        });
        let waker = Waker::from(self.changed.clone());
        let answer = ready!(tail.poll_page(&mut Context::from_waker(&waker)));
        let answer = answer.map(|page| page.map(|page| Step::new(page.into()))).map_err(Problem::from);
        let was_retrying = std::mem::take(&mut state.is_retrying);
        state.answers = state.answers.wrapping_add(1);
        match answer {
            Ok(Some(step))
                if await_creation && step.chunk.exists() || step.chunk.generation != generation =>
            {
                // Its readers are now behind its head, so they read for themselves and join the feed of the new life or generation.
                (state.head, state.tail) = (Position::new(u64::MAX, u64::MAX), None);
                self.withdraw();
            }
            Ok(Some(step)) if step.is_news => state.push(step, &self.feeds),
            Ok(Some(_)) => {}
            // This reader has missed the step with the closure, which the next tail gives again.
            Ok(None) => state.tail = None,
            // The deadline may pass only because a failover came at the end of the wait.
            Err(problem) if !was_retrying && problem.status.is_server_error() => {
                (state.is_retrying, state.tail) = (true, None);
            }
            Err(problem) => {
                (state.end, state.tail) = (Some(problem.into()), None);
                self.withdraw();
            }
        }
        if was_retrying {
            state.tail = None;
        }
        Poll::Ready(())
    }

    /// Later readers get another feed.
    fn withdraw(&self) {
        let mut all = self.feeds.all.lock();
        if all.get(&self.key).is_some_and(|feed| std::ptr::eq(feed.as_ptr(), self)) {
            all.remove(&self.key);
        }
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.withdraw();
        self.feeds.bytes.fetch_sub(self.state.get_mut().bytes, Relaxed);
    }
}

impl State {
    fn push(&mut self, step: Step, feeds: &Feeds) {
        while self.bytes > RING_BYTES {
            self.drop_oldest(feeds);
        }
        // Each message is there twice once it has been written as an event.
        let cost = |message: &wire::Message| {
            let headers = message.headers.len() * size_of::<wire::Header>();
            size_of::<wire::Message>() + headers + 2 * message_bytes(&message.body, &message.headers)
        };
        let bytes = STEP_COST + step.chunk.messages.iter().map(cost).sum::<usize>();
        (self.head, self.bytes) = (step.chunk.next(), self.bytes + bytes);
        feeds.bytes.fetch_add(bytes, Relaxed);
        self.ring.push_back(Entry { step: Arc::new(step), bytes, awaited: self.readers });
    }

    fn drop_oldest(&mut self, feeds: &Feeds) {
        let bytes = self.ring.pop_front().map_or(0, |entry| entry.bytes);
        self.bytes -= bytes;
        feeds.bytes.fetch_sub(bytes, Relaxed);
    }
}

fn rest_of(chunk: &Chunk, at: Position) -> Step {
    let messages = chunk.messages.iter().filter(|message| message.position > Some(at)).cloned().collect();
    Step::new(Chunk { messages, form: chunk.form.clone(), after: at, ..*chunk })
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    /// The test never yields, so the feed's follows are not made. It plays their answers itself.
    #[tokio::test]
    async fn a_reader_at_the_end_does_not_wait_for_a_stalled_reader_s_backlog() {
        let client = Client::builder().servers(["127.0.0.1:1"]).build().unwrap();
        let (feeds, channel) = (Arc::new(Feeds::default()), Channel::from("chat"));
        let [behind, end] = [1, 1_000_000].map(|seq| Position::new(1, seq));
        let [stalled, new] = [behind, end].map(|position| {
            feeds.subscribe(&client, &channel, Bookmark { position, generation: 0 }).unwrap()
        });
        let mut waiting = pin!(new.after(end));
        for _ in 0..ANSWERS_BEFORE_SKIP {
            assert!(waiting.as_mut().now_or_never().is_none());
            let mut state = new.feed.state.lock();
            assert!(state.head < end, "readers that are only a step behind must keep their feed");
            (state.head.seq, state.answers) = (state.head.seq + 1_000, state.answers + 1);
            new.feed.changed.0.notify_waiters();
        }
        assert!(waiting.as_mut().now_or_never().is_none());
        assert_eq!(new.feed.state.lock().head, end);
        assert!(matches!(stalled.look(behind), Found::Gone));
    }

    #[tokio::test]
    async fn a_reader_that_awaits_creation_asks_for_itself_whether_its_topic_is_gone() {
        let client = Client::builder().servers(["127.0.0.1:1"]).build().unwrap();
        let feeds = Arc::new(Feeds::default());
        let start = Bookmark { position: Position::START, generation: 0 };
        let reader = feeds.subscribe(&client, &Channel::from("chat"), start).unwrap();
        reader.feed.state.lock().end = Some(Problem::from(Error::from(Code::UnknownTopic)).into());
        assert!(matches!(reader.look(Position::START), Found::Gone));
    }
}
