//! Answers turns: a member of the topic's pool, with a worker for each loan.

mod attempt;
pub mod draft;
mod interrupts;
pub mod metrics;
pub mod outputs;
mod pieces;
pub mod suspects;
mod worker;

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use runnel_client_core::{Failure, Outcome, Pool};
use serde::Deserialize;

use crate::feed::outbox;
use crate::io::race;
use crate::request::Control;
use crate::topic::Topic;
use crate::watched::{Watched, lock};

/// After its drain, a server waits at most this long for its handlers to clean up, and for their usage to be stored.
const HANDOVER: Duration = Duration::from_secs(3);
/// A server looks for abandoned outboxes once in so many of its loans' deadlines, which by default is a minute.
const ADOPTION_DEADLINES: u32 = 15;

#[derive(Deserialize)]
pub struct Serve {
    concurrency: u32,
    deadline: u32,
    /// How many earlier turns a handler is given, if not all.
    history: Option<u64>,
    /// After each turn, those that ended longer ago than this are trimmed.
    keep: Option<u64>,
    /// A fast model's chunks are stored together, once in this long.
    flush_interval: u32,
    /// Whether the handler is another process, which can die without this one.
    #[serde(default)]
    has_separate_handler: bool,
    /// A silent handler's output gets an empty record this often, so that sweeps pass over it.
    #[serde(default = "outputs::renewal")]
    renewal: u32,
}

struct Server {
    topic: Topic,
    /// The host's call, which names the handler.
    call: u64,
    settings: Serve,
    /// Set when its drain has passed.
    is_leaving: Watched<bool>,
}

impl Server {
    fn deadline(&self) -> Duration {
        Duration::from_millis(self.settings.deadline.max(1).into())
    }
}

/// Ends once it has been drained. Dropping it gives its loans back, so that other servers take over at once.
pub async fn serve(topic: Topic, call: u64, control: Watched<Control>, settings: Serve) -> Outcome<()> {
    let server = &Server { topic, call, settings, is_leaving: Watched::default() };
    let Topic { io, name, .. } = &server.topic;
    lock(&server.topic.registry).keep.insert(name.clone(), server.settings.keep);
    lock(&server.topic.registry).memory.forget_unfinished(name);
    // A loan must deliver a stop, however many records come before it.
    let pool = Pool::new().in_topic(name.clone()).room(server.settings.concurrency).turn(u32::MAX);
    let member = io.join(pool.deadline(server.deadline()).keeping_alive(), Some(name.clone()));
    let mut workers = FuturesUnordered::new();
    let taking = poll_fn(|context| {
        if let Poll::Ready(limit) = control.until(|control| control.drain).poll_unpin(context) {
            return Poll::Ready(Ok(limit));
        }
        while let Poll::Ready(loan) = member.next().poll_unpin(context) {
            workers.push(worker::run(server, loan.map_err(Failure::Refused)?).boxed());
        }
        while workers.poll_next_unpin(context) == Poll::Ready(Some(())) {}
        Poll::Pending
    });
    let adopting = outbox::keep_adopting(&server.topic, ADOPTION_DEADLINES * server.deadline());
    let limit =
        race::<Outcome<Duration>>(taking, race(outputs::keep_sweeping(&server.topic), adopting)).await?;
    drop(member);
    let mut ending = workers.collect::<()>();
    if io.within(limit, &mut ending).await.is_none() {
        server.is_leaving.update(|it| *it = true);
        io.within(HANDOVER, ending).await;
    }
    Ok(())
}
