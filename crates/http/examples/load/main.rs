//! Open-loop appends to a Durable Streams server, with live readers and a final read-back.
//!
//! `bench/compare/http/run` starts it. Usage: load PREFIX PORT,PORT,... STREAMS READERS SECONDS RATE,RATE,... PID-FILE
//!
//! With `WRITERS` in the environment they go in [batches], and with `PRODUCERS=0` those name no producers.

mod batches;
mod lanes;
mod times;

use std::collections::HashSet;
use std::io::{Error, Result};
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use batches::Batches;
use lanes::Lane;
use times::{Requests, Totals};

const BODY: usize = 256;
const IN_FLIGHT: usize = 4096;
type Connection = BufReader<TcpStream>;

struct Load {
    prefix: String,
    batches: Option<Batches>,
    /// How many messages have been put in batches for each stream.
    sent: Vec<AtomicU64>,
    ports: Vec<u16>,
    /// For all requests but single appends, which have [lanes](Lane).
    pool: Pool,
    /// The node that last answered for each stream. A redirect updates it.
    route: Vec<AtomicU16>,
    epoch: Instant,
    acked: Vec<AtomicU64>,
    delivered: Vec<AtomicU64>,
    retries: AtomicU64,
    last_error: Mutex<String>,
    requests: Mutex<Requests>,
}

/// The idle connections to each node, and the requests that may still begin.
struct Pool {
    idle: Vec<Mutex<Vec<Connection>>>,
    slots: Semaphore,
}

impl Pool {
    fn new(nodes: usize, slots: usize) -> Pool {
        Pool { idle: (0..nodes).map(|_| Mutex::default()).collect(), slots: Semaphore::new(slots) }
    }
}

#[derive(Default)]
struct Answer {
    status: u16,
    location: String,
    next_offset: String,
    server_timing: String,
    up_to_date: bool,
    chunked: bool,
    length: usize,
    body: Vec<u8>,
}

async fn connect(port: u16) -> Result<Connection> {
    let socket = TcpStream::connect(("127.0.0.1", port)).await?;
    socket.set_nodelay(true)?;
    Ok(BufReader::new(socket))
}

async fn read_head(connection: &mut Connection) -> Result<Answer> {
    let mut head = Vec::with_capacity(512);
    while !head.ends_with(b"\r\n\r\n") {
        if connection.read_until(b'\n', &mut head).await? == 0 {
            return Err(Error::other("closed"));
        }
    }
    let mut headers = [httparse::EMPTY_HEADER; 48];
    let mut parsed = httparse::Response::new(&mut headers);
    parsed.parse(&head).map_err(Error::other)?;
    let mut answer = Answer { status: parsed.code.unwrap(), ..Answer::default() };
    for header in parsed.headers.iter() {
        let value = String::from_utf8_lossy(header.value);
        match header.name.to_ascii_lowercase().as_str() {
            "content-length" => answer.length = value.parse().unwrap(),
            "transfer-encoding" => answer.chunked = true,
            "location" => answer.location = value.into(),
            "stream-next-offset" => answer.next_offset = value.into(),
            "server-timing" => answer.server_timing = value.into(),
            "stream-up-to-date" => answer.up_to_date = true,
            _ => {}
        }
    }
    Ok(answer)
}

/// Appends one chunk to `into`, and returns false at the last one.
async fn read_chunk(connection: &mut Connection, into: &mut Vec<u8>) -> Result<bool> {
    let mut line = String::new();
    connection.read_line(&mut line).await?;
    let size = usize::from_str_radix(line.trim(), 16).map_err(Error::other)?;
    let from = into.len();
    into.resize(from + size + 2, 0);
    connection.read_exact(&mut into[from..]).await?;
    into.truncate(from + size);
    Ok(size > 0)
}

fn ids(text: &[u8]) -> impl Iterator<Item = usize> {
    text.split(|&byte| byte == b'#')
        .skip(1)
        .filter_map(|rest| std::str::from_utf8(rest.get(..10)?).ok()?.parse().ok())
}

impl Load {
    fn now(&self) -> u64 {
        self.epoch.elapsed().as_nanos() as u64
    }

    async fn exchange(&self, pool: &Pool, node: usize, request: &[u8]) -> Result<Answer> {
        let pooled = pool.idle[node].lock().unwrap().pop();
        let mut connection = match pooled {
            Some(connection) => connection,
            None => connect(self.ports[node]).await?,
        };
        connection.write_all(request).await?;
        let mut answer = read_head(&mut connection).await?;
        if answer.chunked {
            while read_chunk(&mut connection, &mut answer.body).await? {}
        } else {
            answer.body.resize(answer.length, 0);
            connection.read_exact(&mut answer.body).await?;
        }
        pool.idle[node].lock().unwrap().push(connection);
        Ok(answer)
    }

    fn reroute(&self, stream: usize, node: usize, location: &str) {
        let named = self.ports.iter().position(|port| location.contains(&format!(":{port}/")));
        self.route[stream].store(named.unwrap_or((node + 1) % self.ports.len()) as u16, Relaxed);
    }

    fn stream_of(&self, id: usize) -> usize {
        self.batches.map_or(id % self.route.len(), |batches| batches.stream_of(id, self.route.len()))
    }

    async fn request(&self, method: &str, stream: usize, query: &str, body: &[u8]) -> Option<Answer> {
        self.request_at(&self.pool, &format!("{method} {}/s{stream}{query}", self.prefix), stream, body).await
    }

    /// Tries for up to 20 s, following redirects and moving to the next node after a failure.
    async fn request_at(&self, pool: &Pool, route: &str, stream: usize, body: &[u8]) -> Option<Answer> {
        let _slot = pool.slots.acquire().await.unwrap();
        let content_type = if self.batches.is_some() { "application/json" } else { "text/plain" };
        let mut request = format!(
            "{route} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\r\n",
            body.len()
        ).into_bytes();
        request.extend(body);
        let began = Instant::now();
        for attempt in 0.. {
            let node = self.route[stream].load(Relaxed) as usize;
            let outcome =
                tokio::time::timeout(Duration::from_secs(10), self.exchange(pool, node, &request)).await;
            match outcome.unwrap_or_else(|late| Err(Error::other(late))) {
                Ok(answer) if answer.status < 300 => return Some(answer),
                Ok(answer) if answer.status == 307 => self.reroute(stream, node, &answer.location),
                failure => {
                    *self.last_error.lock().unwrap() = match failure {
                        Ok(answer) => {
                            format!("{} {:.150}", answer.status, String::from_utf8_lossy(&answer.body))
                        }
                        Err(error) => {
                            pool.idle[node].lock().unwrap().clear();
                            error.to_string()
                        }
                    };
                    self.retries.fetch_add(1, Relaxed);
                    self.reroute(stream, node, "");
                }
            }
            if began.elapsed() > Duration::from_secs(20) {
                break;
            }
            if attempt > 0 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        None
    }

    async fn follow(&self, stream: usize) -> Result<()> {
        let node = self.route[stream].load(Relaxed) as usize;
        let mut connection = connect(self.ports[node]).await?;
        let request =
            format!("GET {}/s{stream}?offset=now&live=sse HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n", self.prefix);
        connection.write_all(request.as_bytes()).await?;
        let answer = read_head(&mut connection).await?;
        if answer.status != 200 {
            self.reroute(stream, node, &answer.location);
            return Ok(());
        }
        let mut text = Vec::new();
        while read_chunk(&mut connection, &mut text).await? {
            let whole = text.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
            for id in ids(&text[..whole]) {
                let _ = self.delivered[id].compare_exchange(0, self.now(), Relaxed, Relaxed);
            }
            text.drain(..whole);
        }
        Ok(())
    }
}

fn body(id: usize, bytes: usize) -> Vec<u8> {
    let mut body = format!("#{id:010}").into_bytes();
    let mut state = id as u64 + 1;
    body.resize_with(bytes, || {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        b'a' + ((state >> 33) % 26) as u8
    });
    body
}

fn summary(mut waits: Vec<u64>) -> String {
    waits.sort_unstable();
    let at = |q: f64| match waits.get(((waits.len().max(1) - 1) as f64 * q) as usize) {
        None => "-".into(),
        Some(&u64::MAX) => "never".into(),
        Some(&wait) => format!("{:.1}", wait as f64 / 1e6),
    };
    format!("p50 {} p99 {} max {}", at(0.5), at(0.99), at(1.0))
}

fn cpu_seconds<'a>(pids: impl Iterator<Item = &'a str>) -> f64 {
    let stats = pids.filter_map(|pid| std::fs::read_to_string(format!("/proc/{pid}/stat")).ok());
    stats
        .map(|stat| {
            stat.rsplit(") ")
                .next()
                .unwrap()
                .split(' ')
                .skip(11)
                .take(2)
                .map(|ticks| ticks.parse::<f64>().unwrap())
                .sum::<f64>()
        })
        .sum::<f64>()
        / 100.0
}

#[tokio::main]
async fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let ports: Vec<u16> = args[1].split(',').map(|port| port.parse().unwrap()).collect();
    let [streams, readers, seconds]: [usize; 3] = [2, 3, 4].map(|at| args[at].parse().unwrap());
    let rates: Vec<usize> = args[5].split(',').map(|rate| rate.parse().unwrap()).collect();
    let pids = std::fs::read_to_string(&args[6]).unwrap();
    let zeros = || (0..rates.iter().sum::<usize>() * seconds).map(|_| AtomicU64::new(0)).collect();
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<usize>().expect(name));
    let batches =
        setting("WRITERS").map(|writers| Batches { writers, has_producers: setting("PRODUCERS") != Some(0) });
    assert!(
        batches.is_none_or(|it| streams.is_multiple_of(it.writers)),
        "STREAMS must be a multiple of WRITERS"
    );
    let load = Arc::new(Load {
        batches,
        sent: (0..streams).map(|_| AtomicU64::new(0)).collect(),
        prefix: args[0].clone(),
        pool: Pool::new(ports.len(), IN_FLIGHT),
        route: (0..streams).map(|stream| AtomicU16::new((stream % ports.len()) as u16)).collect(),
        ports,
        epoch: Instant::now(),
        acked: zeros(),
        delivered: zeros(),
        retries: AtomicU64::new(0),
        last_error: Mutex::default(),
        requests: Mutex::default(),
    });

    for batch in (0..streams).collect::<Vec<_>>().chunks(500) {
        let mut creations = JoinSet::new();
        for &stream in batch {
            let load = load.clone();
            creations.spawn(async move { load.request("PUT", stream, "", b"").await.is_some() });
        }
        assert!(
            creations.join_all().await.into_iter().all(|made| made),
            "{}",
            load.last_error.lock().unwrap()
        );
    }
    for stream in 0..readers {
        let load = load.clone();
        tokio::spawn(async move {
            for _ in 0..100 {
                let _ = load.follow(stream).await;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    // A wrong answer must end the run, and not only its task.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::exit(1);
    }));

    let (lanes, mut first) = (Lane::all(load.ports.len()), 0);
    for rate in rates {
        let range = first..first + rate * seconds;
        let totals_before = Totals::read(&pids).await;
        let start = load.now();
        let due = move |id: usize| start + (id - first) as u64 * 1_000_000_000 / rate as u64;
        let before = (cpu_seconds(pids.lines()), cpu_seconds(["self"].into_iter()));
        let pending = Arc::new(());
        println!("begin {rate}");
        let mut lags = Vec::new();
        if let Some(batches) = batches {
            for writer in 0..batches.writers {
                let (write, pending) =
                    (batches.write(load.clone(), writer, range.clone(), due), pending.clone());
                tokio::spawn(async move {
                    write.await;
                    drop(pending);
                });
            }
            tokio::time::sleep(Duration::from_secs(seconds as u64)).await;
        } else {
            let offers = lanes.iter().enumerate().map(|(index, lane)| {
                lane.offer(load.clone(), range.clone().skip(index).step_by(lanes.len()), due, pending.clone())
            });
            for offer in Vec::from_iter(offers) {
                lags.extend(offer.await.unwrap());
            }
        }
        let elapsed = (load.now() - start) as f64 / 1e9;
        let (servers, own) =
            (cpu_seconds(pids.lines()) - before.0, cpu_seconds(["self"].into_iter()) - before.1);
        let in_time = range.clone().filter(|&id| load.acked[id].load(Relaxed) != 0).count() as f64;
        let totals = Totals::read(&pids).await;
        for _ in 0..400 {
            if Arc::strong_count(&pending) > 1 {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
        let wait = |times: &[AtomicU64], id: usize| match times[id].load(Relaxed) {
            0 => u64::MAX,
            time => time.saturating_sub(due(id)),
        };
        println!(
            "offered {rate} acked {:.0}/s | ack {} | read {} | retries {} | servers {:.1} cores {:.1} us/msg | generator {:.1} cores lag {} {}",
            in_time / elapsed,
            summary(range.clone().map(|id| wait(&load.acked, id)).collect()),
            summary(
                range
                    .clone()
                    .filter(|&id| load.stream_of(id) < readers)
                    .map(|id| wait(&load.delivered, id))
                    .collect()
            ),
            load.retries.swap(0, Relaxed),
            servers / elapsed,
            servers * 1e6 / in_time,
            own / elapsed,
            summary(lags),
            std::mem::take(&mut *load.last_error.lock().unwrap()),
        );
        let each_second = range.clone().step_by(rate).map(|first| {
            let mut waits = Vec::from_iter((first..first + rate).map(|id| wait(&load.acked, id)));
            *waits.select_nth_unstable(rate * 99 / 100).1 / 1_000_000
        });
        println!("  each second's p99: {:?}", Vec::from_iter(each_second));
        std::mem::take(&mut *load.requests.lock().unwrap()).print();
        totals.print_since(&totals_before, elapsed);
        first = range.end;
        if in_time / elapsed < 0.9 * rate as f64 {
            break;
        }
    }

    let (mut totals, mut by_stream) = ((0, 0), vec![Vec::new(); streams]);
    for id in (0..first).filter(|&id| load.acked[id].load(Relaxed) != 0) {
        by_stream[load.stream_of(id)].push(id);
    }
    for batch in (0..streams).collect::<Vec<_>>().chunks(64) {
        let mut checks = JoinSet::new();
        for &stream in batch {
            let (load, acked) = (load.clone(), std::mem::take(&mut by_stream[stream]));
            checks.spawn(async move {
                let (mut text, mut offset) = (Vec::new(), "-1".to_string());
                while let Some(answer) = load.request("GET", stream, &format!("?offset={offset}"), b"").await
                {
                    match &answer.body[..] {
                        [b'[', elements @ .., b']'] => {
                            text.extend(elements.iter().chain(elements.first().and(Some(&b','))))
                        }
                        bytes => text.extend(bytes),
                    }
                    offset = answer.next_offset;
                    if answer.up_to_date || answer.body.is_empty() {
                        break;
                    }
                }
                if load.batches.is_some() {
                    let mut expected = Vec::new();
                    for &id in &acked {
                        batches::put_body(&mut expected, id);
                        expected.push(b',');
                    }
                    // Anything but the same messages in the same order counts as the loss of them all.
                    return (acked.len(), if text == expected { 0 } else { acked.len().max(1) });
                }
                let stored: HashSet<&[u8]> = text.chunks(BODY).collect();
                (acked.len(), acked.iter().filter(|&&id| !stored.contains(&body(id, BODY)[..])).count())
            });
        }
        totals = checks.join_all().await.into_iter().fold(totals, |sum, one| (sum.0 + one.0, sum.1 + one.1));
    }
    println!(
        "read back: {} acknowledged, {} missing {}",
        totals.0,
        totals.1,
        load.last_error.lock().unwrap()
    );
    std::process::exit((totals.1 > 0).into());
}
