//! Passes the news of each sync from the log's thread to the workers that wait for it, and later to the node.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Mailbox;
use crate::disk::Synced;

#[derive(Default)]
pub struct Syncs(Mutex<State>);

#[derive(Default)]
struct State {
    count: u64,
    newest: Option<Synced>,
    for_node: Vec<Synced>,
    waiting: Vec<Arc<Mailbox>>,
}

impl Syncs {
    pub fn publish(&self, synced: Synced) {
        let mut state = self.0.lock();
        state.count += 1;
        state.newest = Some(synced);
        state.for_node.push(synced);
        let waiting = std::mem::take(&mut state.waiting);
        drop(state);
        waiting.iter().for_each(|mailbox| mailbox.alert());
    }

    /// The newest sync, if there have been more than a worker has `seen`.
    pub fn newest(&self, seen: &mut u64) -> Option<Synced> {
        let state = self.0.lock();
        state.newest.filter(|_| std::mem::replace(seen, state.count) < state.count)
    }

    /// All syncs since the last call.
    pub fn take_for_node(&self, seen: &mut u64) -> Vec<Synced> {
        let mut state = self.0.lock();
        *seen = state.count;
        std::mem::take(&mut state.for_node)
    }

    /// Alerts a mailbox once there have been more syncs than its owner has `seen`.
    pub fn alert_after(&self, seen: u64, mailbox: &Arc<Mailbox>) {
        let mut state = self.0.lock();
        if seen < state.count {
            mailbox.alert();
        } else if !state.waiting.iter().any(|waiting| Arc::ptr_eq(waiting, mailbox)) {
            state.waiting.push(mailbox.clone());
        }
    }
}
