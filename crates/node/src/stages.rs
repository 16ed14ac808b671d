//! Where a message waits inside a node. `runnel bench` reads these times from the node's status.
//!
//! They are taken for each batch, so that a message pays nothing for them, and a batch counts once for each KiB.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_proto::wire::Timing;

/// `docs/reference/benchmarks.md` says from when to when each lasts.
#[derive(Clone, Copy)]
pub enum Stage {
    Socket,
    Mailbox,
    Step,
    LogQueue,
    LogSync,
    Output,
    Pause,
}

const NAMES: [&str; 7] = ["socket", "mailbox", "step", "log_queue", "log_sync", "output", "pause"];

#[derive(Default)]
pub struct Stages([Timing; NAMES.len()]);

impl Stages {
    pub fn record(&mut self, stage: Stage, took: Duration, bytes: usize) {
        self.0[stage as usize].record(took, bytes.div_ceil(1_024) as u64);
    }

    /// Moves another thread's counts into these.
    pub fn take_from(&mut self, other: &mut Stages) {
        for (sum, part) in self.0.iter_mut().zip(std::mem::take(other).0) {
            sum.add_between(&Timing::default(), &part);
        }
    }

    pub fn by_name(&self) -> BTreeMap<String, Timing> {
        NAMES.map(String::from).into_iter().zip(self.0.iter().cloned()).collect()
    }
}
