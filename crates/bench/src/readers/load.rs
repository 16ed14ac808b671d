//! The readers, and the writers' POSTs. A message is a JSON string that begins with the time for which it was scheduled.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Exp1};
use runnel_client::Position;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::record::{Record, lock};
use crate::cluster::streams::{Connection, Events, Route, text};
use crate::measure::Waits;
use crate::time::Moment;

/// To each node. A POST that finds them all in use waits, and that counts.
const WRITING_CONNECTIONS: usize = 512;
const AT_ONCE: usize = 256;

/// Connections to the nodes that take the POSTs.
pub struct Writers(Vec<(Route, Semaphore, Mutex<Vec<Connection>>)>);

/// What the measured time has asked of the nodes.
pub struct Offered {
    /// For each class.
    pub posts: Vec<u64>,
    /// From a POST's schedule to the moment when the generator got round to it.
    pub lag: Waits,
}

impl Writers {
    pub fn new(routes: impl Iterator<Item = Route>) -> Writers {
        Writers(routes.map(|route| (route, Semaphore::new(WRITING_CONNECTIONS), Mutex::default())).collect())
    }

    pub async fn create(&self, channels: usize) -> Result<()> {
        let puts = stream::iter(0..channels).map(|channel| self.write("PUT", channel, String::new()));
        puts.buffer_unordered(AT_ONCE).try_for_each(async |_| Ok(())).await
    }

    async fn write(&self, method: &str, channel: usize, body: String) -> Result<Position> {
        let (route, places, idle) = &self.0[channel % self.0.len()];
        let _place = places.acquire().await?;
        let kept = lock(idle).pop().filter(|connection| !connection.is_closed());
        let mut connection = match kept {
            Some(connection) => connection,
            None => Box::pin(route.connect()).await?,
        };
        let request = format!("{method} /v1/stream/{channel}");
        let answer = connection.ask(&request, &[("content-type", "application/json")], body).await?;
        ensure!(answer.status().is_success(), "{}: {}", answer.status(), text(answer).await?);
        let offset = answer.headers().get("stream-next-offset").context("it has no offset")?;
        lock(idle).push(connection);
        Ok(offset.to_str()?.parse()?)
    }

    /// Blocks until `end`, and then until every POST has been answered. Arrivals are Poisson, and wait for nothing.
    pub fn run(self: Arc<Self>, record: &Arc<Record>, runtime: &Handle, seed: u64, end: Moment) -> Offered {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut after = |time: Moment, channel: usize| {
            let (gap, class): (f64, _) = (Exp1.sample(&mut random), record.channels[channel].class);
            Reverse((time + Duration::from_secs_f64(gap / record.classes[class].rate), channel))
        };
        let start = record.clock.now();
        let mut due: BinaryHeap<_> =
            (0..record.channels.len()).map(|channel| after(start, channel)).collect();
        let mut offered = Offered { posts: vec![0; record.classes.len()], lag: Waits::default() };
        while let Some(Reverse((time, channel))) = due.pop().filter(|next| next.0.0 < end) {
            due.push(after(time, channel));
            std::thread::sleep(time.since(record.clock.now()));
            let (writers, record, class) = (self.clone(), record.clone(), record.channels[channel].class);
            if record.measures(time) {
                offered.posts[class] += 1;
                offered.lag.record(record.clock.now().since(time));
            }
            runtime.spawn(async move {
                let mut message = format!("{} {channel} ", time.0);
                message += &"x".repeat(record.classes[class].message_bytes - message.len() - 2);
                match writers.write("POST", channel, format!("\"{message}\"")).await {
                    Ok(position) => lock(&record.channels[channel].acknowledged).add(position.seq, &message),
                    Err(error) => record.note_violation(format!("a POST failed: {error:#}")),
                }
            });
        }
        std::thread::sleep(end.since(record.clock.now()));
        while Arc::strong_count(&self) > 1 {
            std::thread::sleep(Duration::from_millis(10));
        }
        offered
    }
}

/// Returns once every reader has had its first event, with those that read no further.
pub async fn open_readers(record: &Arc<Record>, route: &Route) -> Result<Vec<Events>> {
    let readers = record.channels.iter().enumerate().flat_map(|(index, channel)| {
        let class = record.classes[channel.class];
        (0..class.readers + class.stalled).map(move |reader| (index, reader))
    });
    let opened = stream::iter(readers)
        .map(|(channel, reader)| tokio::spawn(open(record.clone(), route.clone(), channel, reader)));
    let opened = opened.buffer_unordered(AT_ONCE).map(|opened| opened?);
    opened.try_filter_map(async |stalled| Ok(stalled)).try_collect().await
}

async fn open(record: Arc<Record>, route: Route, channel: usize, reader: usize) -> Result<Option<Events>> {
    let request = format!("GET /v1/stream/{channel}?offset=-1&live=sse");
    let mut events = Events::of(route.connect().await?.ask(&request, &[], "").await?).await?;
    events.next().await?.context("there was no first event")?;
    if reader >= record.channels[channel].received.len() {
        return Ok(Some(events));
    }
    tokio::spawn(async move {
        let Err(error) = read(&record, events, channel, reader).await;
        record.note_violation(format!("a read failed: {error:#}"));
    });
    Ok(None)
}

async fn read(
    record: &Record,
    mut events: Events,
    channel: usize,
    reader: usize,
) -> Result<std::convert::Infallible> {
    loop {
        let event = events.next().await?.context("it ended")?;
        let mut received = lock(&record.channels[channel].received[reader]);
        match &event.kind[..] {
            "data" => {
                for message in serde_json::from_str::<Vec<&str>>(&event.data)? {
                    let (seq, scheduled) =
                        (received.count + 1, message.split(' ').next().unwrap_or_default());
                    received.add(seq, message);
                    record.note_event(channel, reader, Moment(scheduled.parse()?));
                }
            }
            "control" => ensure!(event.data.contains(&event.id), "an offset is not its event's id"),
            "" => continue,
            kind => bail!("{kind}: {}", event.data),
        }
        ensure!(event.id.parse::<Position>()?.seq == received.count, "an id does not count the messages");
    }
}
