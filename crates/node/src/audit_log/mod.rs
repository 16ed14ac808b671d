//! The audit log: one JSON line for each [`Record`], on standard output or in a file outside the data folder.
//!
//! Whoever reports a call only adds a line to a bounded [queue](queue), and one thread writes. So a sink that blocks or
//! fails delays no call. What finds no room is counted, and the count is written as a line of its own.
//!
//! A kill takes the queue with it. A [tally](tally) outlasts it, so the next process counts what was lost. Lines are written in
//! order, so a run whose `ended` line is there has lost none uncounted, even if the machine has rebooted since.

mod line;
mod queue;
mod sink;
mod tally;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, io};

use parking_lot::{Condvar, Mutex};
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;
use runnel_shard::audit::{Act, Auditor, Purpose, Record, Trail};
use serde_json::json;

pub use queue::AuditCounts;
use queue::Queue;
use sink::Sink;
use tally::Tally;

use crate::GatewayKey;
use crate::link::{Line, Link};

/// How often the counts of repeated polls and of dropped lines are written, and the file is synced.
const PERIOD: Duration = Duration::from_secs(10);
/// After a failed write.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long a process that is ending waits for its last lines to be written.
const LAST_PATIENCE: Duration = Duration::from_secs(2);

/// A node's audit log.
pub struct AuditLog {
    /// Tells this process's first and last line from those of another that writes to the same place.
    run: String,
    queue: Mutex<Queue>,
    has_lines: Condvar,
    is_written: Condvar,
    /// The hash of each node's [`GatewayKey`].
    gateways: Mutex<BTreeMap<NodeId, Vec<u8>>>,
}

impl AuditLog {
    /// Starts writing to `file`, or else to standard output. Every line names the node as `node`, whose folder is `data`.
    pub fn start(file: Option<&Path>, node: &str, data: &Path) -> io::Result<Arc<AuditLog>> {
        let sink = Sink::open(file)?;
        let run = humantime::format_rfc3339_nanos(SystemTime::now()).to_string();
        let queue = Mutex::new(Queue::new(node));
        queue.lock().mark("began", &run);
        match Tally::open(node, data) {
            Ok((tally, left)) => queue.lock().take_over(tally, left),
            Err(error) => {
                tracing::warn!(%error, "can't use /dev/shm, so audit lines that wait at a kill are not counted")
            }
        }
        let log = Arc::new(AuditLog {
            run,
            queue,
            has_lines: Condvar::new(),
            is_written: Condvar::new(),
            gateways: Mutex::default(),
        });
        let own = log.clone();
        std::thread::Builder::new().name("audit".into()).spawn(move || own.write_lines(sink))?;
        Ok(log)
    }

    pub(crate) fn note_gateway(&self, node: NodeId, fingerprint: &[u8]) {
        self.gateways.lock().insert(node, fingerprint.into());
    }

    /// For a client's new connection.
    pub(crate) fn trail(self: &Arc<Self>, link: &Link) -> Trail {
        let address = link.outlet.stream.peer_addr().ok().map(|address| address.ip().to_canonical());
        Trail::new(self.clone(), address, link.is_node)
    }

    /// `runnel cluster init` comes as a node's call, which with TLS needs a node's certificate.
    pub(crate) fn record_init(self: &Arc<Self>, from: &Line, cluster: &Cluster) {
        let address = from.stream.peer_addr().ok().map(|address| address.ip().to_canonical());
        let detail = json!({ "cluster": format!("{:016x}", cluster.id) });
        let act = Act { detail, ..Act::new("init", Purpose::Change) };
        Trail::new(self.clone(), address, from.session.is_some()).report(None, act, None);
    }

    /// For the metrics.
    pub fn counts(&self) -> AuditCounts {
        self.queue.lock().counts()
    }

    /// Gives the sink a little time to take the last lines, and says in the node's own log how many it has not.
    pub fn finish(&self) {
        let mut queue = self.queue.lock();
        queue.end_period(false);
        queue.mark("ended", &self.run);
        self.has_lines.notify_one();
        self.is_written.wait_while_for(&mut queue, |queue| queue.counts().waiting > 0, LAST_PATIENCE);
        queue.close_tally();
        let AuditCounts { waiting, dropped, .. } = queue.counts();
        if waiting > 0 {
            tracing::error!(unwritten = waiting, dropped, "the audit log has not taken its last lines");
        }
    }

    fn write_lines(&self, mut sink: Sink) {
        let mut period_ends = Instant::now() + PERIOD;
        let mut is_short_of_room = false;
        // A full disk or a loss of power has torn an earlier run's last line, which must not spoil the next.
        if sink.is_within_line() == Some(true) {
            write_until_taken(&mut sink, b"\n");
        }
        loop {
            let mut queue = self.queue.lock();
            self.has_lines.wait_while_until(&mut queue, |queue| queue.counts().waiting == 0, period_ends);
            let is_period_over = Instant::now() >= period_ends;
            if is_period_over {
                queue.end_period(is_short_of_room);
                period_ends = Instant::now() + PERIOD;
            }
            let lines = queue.take();
            drop(queue);

            sink.follow_rotation();
            is_short_of_room = sink.is_short_of_room();
            for line in lines {
                let is_kept = !(line.is_refusal() && is_short_of_room);
                if is_kept {
                    write_until_taken(&mut sink, line.text.as_bytes());
                }
                self.queue.lock().settle(&line, is_kept);
            }
            self.is_written.notify_all();
            if is_period_over {
                sink.sync();
            }
        }
    }
}

fn write_until_taken(sink: &mut Sink, line: &[u8]) {
    let (mut rest, mut has_complained) = (line, false);
    while !rest.is_empty() {
        match sink.write(rest) {
            Ok(count) => rest = &rest[count..],
            Err(error) => {
                if error.kind() != io::ErrorKind::WouldBlock && !std::mem::replace(&mut has_complained, true)
                {
                    tracing::error!(%error, "can't write the audit log; its lines wait, as far as there is room");
                }
                std::thread::sleep(RETRY_PAUSE);
                sink.follow_rotation();
                // Whoever has made room has moved the file away or emptied it, with the line's beginning.
                if sink.is_within_line() == Some(false) {
                    rest = line;
                }
            }
        }
    }
}

impl Auditor for AuditLog {
    fn is_gateway_key(&self, secret: &str) -> bool {
        let fingerprint = GatewayKey::fingerprint_of(secret);
        self.gateways.lock().values().any(|known| *known == fingerprint)
    }

    fn record(&self, record: &Record) {
        if self.queue.lock().add(record) {
            self.has_lines.notify_one();
        }
    }
}

impl fmt::Debug for AuditLog {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("AuditLog")
    }
}
