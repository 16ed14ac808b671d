//! How `consume` and `work` end at a signal, without leaving a message that has been printed uncommitted.

use std::time::Duration;

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::output;

/// How long after a signal the reader of standard output may still take what is being printed.
const GRACE: Duration = Duration::from_secs(1);

pub struct Stop {
    signals: [Signal; 2],
    is_asked_for: bool,
}

impl Stop {
    pub fn listen() -> Result<Stop> {
        let signals = [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        Ok(Stop { signals, is_asked_for: false })
    }

    /// Gives `None` once a signal has come.
    pub async fn unless_stopped<T>(&mut self, wait: impl Future<Output = T>) -> Option<T> {
        let [interrupt, terminate] = &mut self.signals;
        if !self.is_asked_for {
            tokio::select! {
                biased;
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
                value = wait => return Some(value),
            }
        }
        self.is_asked_for = true;
        None
    }

    /// [Prints](output::hand_over) records, and says whether they may be committed. If not, a signal has come.
    pub async fn print(&mut self, records: Vec<u8>, last_start: usize) -> Result<bool> {
        let mut printing = std::pin::pin!(output::hand_over(records, last_start));
        let printed = match self.unless_stopped(&mut printing).await {
            None => tokio::time::timeout(GRACE, printing).await.ok(),
            printed => printed,
        };
        // Ctrl-C ends the rest of a pipeline too.
        let printed = printed.filter(|it| it.is_ok() || !self.is_asked_for);
        Ok(printed.transpose()?.is_some())
    }
}
