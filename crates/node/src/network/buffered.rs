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
    pub(super) fn is_short_of_buffers(&self) -> bool {
        self.totals.buffered.get() > self.limits.buffered_bytes / SHORT_DIVISOR
    }

    /// Counts again for the clients that are behind, since one of several workers cannot count what the broker keeps.
    pub(super) fn recount_buffered(&mut self, broker: &Node) {
        for (_, connection) in self.connections.iter_mut().filter(|(_, it)| it.buffered > 0) {
            connection.count_buffered(broker, &self.totals);
        }
    }

    /// Closes connections if there is too much, and enough of them that this is seldom needed.
    pub(super) fn shed_buffered(&mut self, broker: &mut Node) {
        self.was_short_of_buffers = self.is_short_of_buffers();
        broker.handle_short_of_buffers(self.was_short_of_buffers);
        if self.totals.buffered.get() <= self.limits.buffered_bytes {
            return;
        }
        self.recount_buffered(broker);
        let counted = self.connections.iter_mut().filter(|(_, connection)| connection.buffered > 0);
        let holders = counted.map(|(key, connection)| match connection.party {
            Party::Client(id) => (connection.buffered, Some(broker.subject_of(id)), key),
            _ => (connection.buffered, None, key),
        });
        for key in order_of_closing(holders.collect()) {
            if self.totals.buffered.get() <= self.limits.buffered_bytes / 8 * 7 {
                break;
            }
            let why = "clients have left --max-buffered-bytes of answers unread, and its subject the most";
            if self.refusals.is_due(why, self.now) {
                tracing::warn!(from = self.remote(key), "closed a connection: {why}");
            }
            // The client has not hung up, so this must not count as the death of a pool worker.
            if let Party::Client(id) = std::mem::replace(&mut self.connections.at(key).party, Party::Leaving)
            {
                broker.handle_disconnected(id);
            }
            self.close(key, broker);
        }
    }
}

/// Takes each connection's bytes, subject and key. Those without a subject are leaving anyway, and go first.
/// After them, the next to go is always the largest connection of the subject that then has the most.
pub(super) fn order_of_closing(
    mut holders: Vec<(usize, Option<SubjectId>, usize)>,
) -> impl Iterator<Item = usize> {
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
