//! One thread's share of the clients that store, replay and drain the conversations.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::future::{join, join_all, try_join_all};
use futures_util::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, LogNormal};
use runnel_client::limits::MAX_MESSAGE_BYTES;
use runnel_client::{Client, Hold, Pending, Position, Start};
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use super::conversations::Conversations;
use super::{Seen, Spec};
use crate::audit::body;
use crate::stage::Stage;
use crate::time::Schedule;
use crate::traffic::Share;

/// Only replays of conversations that are expected to have at most this much are timed.
const TIMED_REPLAY_BYTES: u64 = 1_000_000;
/// How many sends all threads together have under way while they store.
const SENDS_AT_ONCE: u64 = 8_000;
/// How many conversations a thread reads back at once.
const READ_BACK_AT_ONCE: usize = 16;

pub struct Clients {
    runtime: Runtime,
    random: SmallRng,
    calls: Calls,
}

/// What a thread's concurrent calls share.
struct Calls {
    spec: Spec,
    stage: Arc<Stage>,
    share: Share,
    conversations: Conversations,
    clients: Vec<Client>,
    /// An agent goes on holding the conversations that it has caught up with.
    holds: RefCell<Vec<Hold>>,
    seen: RefCell<Seen>,
}

/// Why a conversation did not come whole.
enum Trouble {
    /// The broker may refuse a call, or miss its deadline.
    Failed,
    Violation(String),
}

impl Clients {
    pub fn connect(
        spec: &Spec,
        stage: &Arc<Stage>,
        share: Share,
        conversations: Conversations,
    ) -> Result<Clients> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let connect = |_| {
            let builder = Client::builder().servers(stage.servers.clone()).tls(stage.tls.clone());
            builder.deadline(stage.scenario.limits.deadline).connect()
        };
        let clients = runtime.block_on(try_join_all(share.items(spec.clients).map(connect)))?;
        let random = SmallRng::seed_from_u64(body::scramble(!stage.seed).wrapping_add(share.index));
        let (spec, stage) = (spec.clone(), stage.clone());
        let calls = Calls {
            spec,
            stage,
            share,
            conversations,
            clients,
            holds: RefCell::default(),
            seen: RefCell::default(),
        };
        Ok(Clients { runtime, random, calls })
    }

    /// Sends this thread's conversations. Each one's messages are spread over the whole time that this takes.
    pub fn store(&mut self) -> Result<()> {
        self.runtime.block_on(self.calls.store(&mut self.random)).context("storing the cold conversations")
    }

    /// Replays and drains for the measured time, and waits for the last replays.
    pub fn read(&mut self, schedule: Schedule) {
        let Clients { runtime, random, calls } = self;
        runtime.block_on(async {
            sleep(schedule.start.since(calls.stage.clock.now())).await;
            join(calls.replay_at_random(schedule, random), calls.drain_all(schedule)).await
        });
    }

    /// In a whole cluster with no other load, a replay that fails is a violation too.
    pub fn read_back(self) -> Seen {
        let Clients { runtime, mut random, calls } = self;
        let chosen = calls.own().filter(|_| random.random_bool(calls.spec.read_back));
        let check = async |(conversation, client)| {
            let violation = match calls.replay(client, conversation).await {
                Ok(_) => return calls.seen.borrow_mut().read_back += 1,
                Err(Trouble::Violation(violation)) => violation,
                Err(Trouble::Failed) => {
                    format!("{} can't be read back", calls.conversations.channel(conversation).name())
                }
            };
            calls.seen.borrow_mut().violations.push(violation);
        };
        let replays = stream::iter(chosen.zip(calls.clients.iter().cycle()));
        runtime.block_on(replays.for_each_concurrent(READ_BACK_AT_ONCE, check));
        calls.seen.into_inner()
    }
}

impl Calls {
    fn own(&self) -> impl Iterator<Item = usize> {
        self.share.items(self.conversations.lengths.len() as u64).map(|conversation| conversation as usize)
    }

    async fn store(&self, random: &mut SmallRng) -> Result<()> {
        let Calls { spec, conversations, .. } = self;
        let sigma = spec.size.sigma;
        let sizes = LogNormal::new(f64::from(spec.size.mean).ln() - sigma * sigma / 2.0, sigma)?;
        let mut order = Vec::from_iter(
            self.own().flat_map(|it| std::iter::repeat_n(it, conversations.lengths[it] as usize)),
        );
        order.shuffle(random);

        let confirm = async |(send, seq): (Pending<Position>, u32)| {
            let position = send.await?;
            ensure!(position.seq == u64::from(seq), "message {seq} was stored at {position}");
            Ok(())
        };
        let (mut sent, mut sends) = (vec![0; conversations.lengths.len()], VecDeque::new());
        for conversation in order {
            sent[conversation] += 1;
            let bytes = (random.sample(sizes) as usize).clamp(body::MIN_BYTES, MAX_MESSAGE_BYTES);
            let body = conversations.body(conversation, sent[conversation], bytes);
            sends.push_back((
                self.clients[0].send(conversations.channel(conversation), body),
                sent[conversation],
            ));
            self.seen.borrow_mut().stored_bytes += bytes as u64;
            if sends.len() as u64 > SENDS_AT_ONCE / self.share.count {
                confirm(sends.pop_front().expect("one has just been added")).await?;
            }
        }
        try_join_all(sends.into_iter().map(confirm)).await.map(drop)
    }

    /// Replays arrive whether or not earlier ones have ended, and each is timed from when it was due.
    async fn replay_at_random(&self, schedule: Schedule, random: &mut SmallRng) {
        let (lengths, mean) = (&self.conversations.lengths, u64::from(self.spec.size.mean));
        let all_bytes: u64 = lengths.iter().map(|&length| u64::from(length) * mean).sum();
        let per_s = self.spec.replay_bytes_per_s / all_bytes as f64 * lengths.len() as f64;
        let (mean_gap, span) = (self.share.count as f64 / per_s, self.stage.scenario.measure.as_secs_f64());
        let mut elapsed = 0.0;
        let arrivals = std::iter::from_fn(|| {
            elapsed += mean_gap * random.sample::<f64, _>(Exp1);
            let due =
                (elapsed < span).then(|| schedule.start + std::time::Duration::from_secs_f64(elapsed))?;
            Some((due, random.random_range(0..lengths.len()), random.random_range(0..self.clients.len())))
        });
        let arrived = stream::iter(arrivals).then(async |arrival| {
            let wait = arrival.0.since(self.stage.clock.now());
            if !wait.is_zero() {
                sleep(wait).await;
            }
            arrival
        });
        let replay = async |(due, conversation, client): (_, usize, usize)| {
            let outcome = self.replay(&self.clients[client], conversation).await;
            let (seen, now) = (&mut *self.seen.borrow_mut(), self.stage.clock.now());
            if u64::from(lengths[conversation]) * mean <= TIMED_REPLAY_BYTES {
                seen.replays.begin();
                if outcome.is_ok() {
                    seen.replays.end(now.since(due));
                }
            }
            seen.replay_time = seen.replay_time.max(now.max(schedule.end).since(schedule.start));
            match outcome {
                Ok(bytes) => seen.replayed_bytes += bytes,
                Err(Trouble::Failed) => seen.replays_failed += 1,
                Err(Trouble::Violation(violation)) => seen.violations.push(violation),
            }
        };
        arrived.for_each_concurrent(None, replay).await;
    }

    /// Reads a whole conversation as the libraries' `replay` does. Gives the size of its bodies.
    async fn replay(&self, client: &Client, conversation: usize) -> Result<u64, Trouble> {
        let channel = self.conversations.channel(conversation);
        let (mut next, mut count, mut bytes) = (Some(Start::Oldest), 0, 0);
        while let Some(start) = next {
            let page = client.read_some(channel.clone(), start, 0).await.map_err(|_| Trouble::Failed)?;
            for message in &page.messages {
                count += 1;
                self.conversations.check(conversation, count, message).map_err(Trouble::Violation)?;
                bytes += message.body.len() as u64;
            }
            next = page.next_start();
        }
        match self.conversations.lengths[conversation] {
            length if length == count => Ok(bytes),
            length => Err(Trouble::Violation(format!("{} has {count} of {length} messages", channel.name()))),
        }
    }

    /// What is left at the end of the measured time stays unread.
    async fn drain_all(&self, schedule: Schedule) {
        if self.spec.drain_at_once == 0 {
            return;
        }
        let drain = async |client, conversation| match self.drain(client, conversation).await {
            Ok(hold) => self.holds.borrow_mut().push(hold),
            Err(Trouble::Failed) => self.seen.borrow_mut().drains_failed += 1,
            Err(Trouble::Violation(violation)) => self.seen.borrow_mut().violations.push(violation),
        };
        let own = Vec::from_iter(self.own());
        let agents = self.clients.iter().enumerate().map(|(index, client)| {
            let conversations = stream::iter(own.iter().skip(index).step_by(self.clients.len()));
            conversations.for_each_concurrent(self.spec.drain_at_once, |&it| drain(client, it))
        });
        _ = timeout(schedule.end.since(self.stage.clock.now()), join_all(agents)).await;
        self.seen.borrow_mut().drain_time = self.stage.clock.now().since(schedule.start);
    }

    async fn drain(&self, client: &Client, conversation: usize) -> Result<Hold, Trouble> {
        let attach = client.attach(self.conversations.channel(conversation));
        let (mut hold, mut last) = (attach.await.map_err(|_| Trouble::Failed)?, Position::START);
        for seq in 1..=self.conversations.lengths[conversation] {
            let message = hold.next().await.map_err(|_| Trouble::Failed)?;
            self.conversations.check(conversation, seq, &message).map_err(Trouble::Violation)?;
            self.seen.borrow_mut().drained += 1;
            last = message.position;
        }
        hold.commit(last).await.map_err(|_| Trouble::Failed)?;
        Ok(hold)
    }
}
