//! An operator's command, which is run again and again until it succeeds, and never waited for.
//!
//! A run uses the real commands, so that it tests the procedures as the docs give them. Each must end by
//! itself, since nothing else ends it if this process is killed.

use std::env;
use std::io::Read;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::cluster::LocalCluster;

const RETRY_GAP: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct Errand {
    words: String,
    child: Option<Child>,
    retry_at: Instant,
    /// What it last said when it failed.
    complaint: String,
}

impl Errand {
    /// `words` follow `runnel`.
    pub fn new(words: impl Into<String>) -> Errand {
        Errand { words: words.into(), child: None, retry_at: Instant::now(), complaint: String::new() }
    }

    /// Says whether it has succeeded.
    pub fn poll(&mut self, cluster: &LocalCluster) -> Result<bool> {
        let Some(child) = &mut self.child else {
            if Instant::now() >= self.retry_at {
                let mut command = Command::new(env::current_exe()?);
                command.args(self.words.split(' ')).args(["--servers", &cluster.servers()]);
                cluster.introduce_to(&mut command);
                command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped());
                self.child = Some(command.spawn().with_context(|| format!("running {}", self.words))?);
            }
            return Ok(false);
        };
        let Some(status) = child.try_wait()? else { return Ok(false) };
        let mut said = String::new();
        child.stderr.take().expect("it was piped").read_to_string(&mut said)?;
        self.complaint = said.lines().last().unwrap_or_default().to_owned();
        (self.child, self.retry_at) = (None, Instant::now() + RETRY_GAP);
        Ok(status.success())
    }

    /// Blocks until it has succeeded.
    pub fn finish(mut self, cluster: &LocalCluster, patience: Duration) -> Result<()> {
        let give_up = Instant::now() + patience;
        while !self.poll(cluster)? {
            ensure!(Instant::now() < give_up, self.trouble());
            thread::sleep(RETRY_GAP);
        }
        Ok(())
    }

    pub fn trouble(&self) -> String {
        format!("`runnel {}` has not succeeded. {}", self.words, self.complaint)
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}
