//! Bounds the memory of the answers that all clients together have left unread.
//!
//! Each connection has a limit of its own, but one token can open thousands. To close a connection loses nothing:
//! its client connects again, and its retries get their first outcomes.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use runnel_engine::Node;
use runnel_model::ids::SubjectId;

use super::{Network, Party};

/// Slow readers are given less from this fraction of the limit on, so that hundreds of them fit into the rest.
const SHORT_DIVISOR: usize = 8;

impl Network {
    pub(super) fn count_buffered(&mut self, key: usize, broker: &Node) {
        let connection = &mut self.connections[key];
        let stale = if let Party::Client(id) = connection.party { broker.stale_bytes(id) } else { 0 };
        let memory = connection.link.outlet.memory() + stale;
        self.buffered = self.buffered - std::mem::replace(&mut connection.buffered, memory) + memory;
    }

    /// Closes connections if there is too much, and enough of them that this is seldom needed.
    pub(super) fn shed_buffered(&mut self, broker: &mut Node) {
        broker.handle_short_of_buffers(self.buffered > self.limits.buffered_bytes / SHORT_DIVISOR);
        if self.buffered <= self.limits.buffered_bytes {
            return;
        }
        let counted = self.connections.iter().filter(|(_, connection)| connection.buffered > 0);
        let mut holders = Vec::new();
        for key in counted.map(|(key, _)| key).collect::<Vec<_>>() {
            // Small writes are counted before they are made, and most have long been taken.
            self.count_buffered(key, broker);
            let subject = match self.connections[key].party {
                Party::Client(id) => Some(broker.subject_of(id)),
                _ => None,
            };
            holders.push((self.connections[key].buffered, subject, key));
        }
        for key in order_of_closing(holders) {
            if self.buffered <= self.limits.buffered_bytes / 8 * 7 {
                break;
            }
            let why = "clients have left --max-buffered-bytes of answers unread, and its subject the most";
            if self.refusals.is_due(why, self.now) {
                tracing::warn!(from = self.remote(key), "closed a connection: {why}");
            }
            // The client has not hung up, so this must not count as the death of a pool worker.
            if let Party::Client(id) = std::mem::replace(&mut self.connections[key].party, Party::Leaving) {
                broker.handle_disconnected(id);
            }
            self.close(key, broker);
        }
    }
}

/// Takes each connection's bytes, subject and key. Those without a subject are leaving anyway, and go first.
/// After them, the next to go is always the largest connection of the subject that then has the most.
fn order_of_closing(mut holders: Vec<(usize, Option<SubjectId>, usize)>) -> impl Iterator<Item = usize> {
    holders.sort_unstable();
    let mut sums = BTreeMap::new();
    for (bytes, subject, _) in &mut holders {
        let sum = sums.entry(*subject).or_insert(0);
        *sum += *bytes;
        *bytes = *sum;
    }
    holders.sort_unstable_by_key(|&(sum, subject, _)| (subject.is_some(), Reverse(sum)));
    holders.into_iter().map(|(.., key)| key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_small_connections_of_one_subject_go_before_a_large_one_of_another() {
        let (alice, mallory) = (Some(SubjectId(1)), Some(SubjectId(2)));
        let holders =
            vec![(25, alice, 0), (10, mallory, 1), (11, mallory, 2), (12, mallory, 3), (1, None, 4)];
        assert_eq!(Vec::from_iter(order_of_closing(holders)), [4, 3, 0, 2, 1]);
    }
}
