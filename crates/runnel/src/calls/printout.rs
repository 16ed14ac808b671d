//! Messages that `consume` writes out together. Each is committed only once all of it has been written.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Result;
use runnel_client::Position;

use crate::output;

const FULL_BYTES: usize = 64 << 10;
/// A pipe takes a write of up to this size whole or not at all. So if its reader is stuck or has gone, the count of
/// what it has taken is exact, and no short message is left half written.
const ATOMIC_BYTES: usize = if cfg!(target_os = "linux") { 4_096 } else { 512 };

#[derive(Default)]
pub struct Printout {
    text: Vec<u8>,
    /// The text's parts of one write each: where each ends, and its last message.
    parts: Vec<(usize, Position)>,
    /// Where the last part begins.
    part_start: usize,
}

impl Printout {
    pub fn add(&mut self, position: Position, line: &[u8]) {
        match self.text.len() + line.len() - self.part_start <= ATOMIC_BYTES {
            true => drop(self.parts.pop()),
            false => self.part_start = self.text.len(),
        }
        self.text.extend_from_slice(line);
        self.parts.push((self.text.len(), position));
    }

    pub fn is_full(&self) -> bool {
        self.text.len() >= FULL_BYTES
    }

    /// Gives `commit` the last message that has been written, also after a failure or when the future is dropped.
    pub async fn write(self, commit: impl FnMut(Position)) -> Result<()> {
        let (printout, written) = (Arc::new(self), Arc::new(AtomicUsize::new(0)));
        let _progress = Progress { printout: printout.clone(), written: written.clone(), commit };
        let write = move || {
            let mut start = 0;
            for &(end, _) in &printout.parts {
                output::write(&printout.text[start..end])?;
                written.fetch_add(1, Relaxed);
                start = end;
            }
            Ok(())
        };
        // On a thread of its own, so that Ctrl-C works while the reader is stuck.
        tokio::task::spawn_blocking(write).await?
    }
}

struct Progress<F: FnMut(Position)> {
    printout: Arc<Printout>,
    /// How many of its parts have been written.
    written: Arc<AtomicUsize>,
    commit: F,
}

impl<F: FnMut(Position)> Drop for Progress<F> {
    fn drop(&mut self) {
        if let Some(&(_, position)) = self.printout.parts[..self.written.load(Relaxed)].last() {
            (self.commit)(position);
        }
    }
}
