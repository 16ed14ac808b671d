//! A node that is frozen for a part of every moment, as one is whose host gives its CPU to others.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

/// One freeze and one run take this long, which is too short for any peer to suspect the node.
const PERIOD: Duration = Duration::from_millis(40);

/// Freezes and wakes a process in turn. Once this has been dropped, the process runs and gets no further signal.
#[derive(Debug)]
pub struct Stutter {
    /// The thread ends when the sender is gone.
    running: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Stutter {
    pub fn begin(process: Pid, frozen_share: f64) -> io::Result<Stutter> {
        let frozen = PERIOD.mul_f64(frozen_share);
        let (goes_on, ended) = mpsc::channel();
        let thread = thread::Builder::new().name("stutter".into()).spawn(move || {
            while kill_process(process, Signal::STOP).is_ok() {
                thread::sleep(frozen);
                let _ = kill_process(process, Signal::CONT);
                if ended.recv_timeout(PERIOD.saturating_sub(frozen)) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
            }
        })?;
        Ok(Stutter { running: Some((goes_on, thread)) })
    }
}

impl Drop for Stutter {
    fn drop(&mut self) {
        if let Some((goes_on, thread)) = self.running.take() {
            drop(goes_on);
            let _ = thread.join();
        }
    }
}
