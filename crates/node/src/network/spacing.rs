//! Decides how far apart the node and its clients [space their writes](runnel_proto::spacing), and tells the clients.
//!
//! With many clients, most packets carry only a message or two. Where a machine or its network cannot keep up with those,
//! every packet queues, and a message crosses that queue four times. Fewer and fuller packets then save more than their wait
//! costs (journal 5101). The heartbeats between nodes show the queue, so the slot is about as long as they wait in it.
//! Distance and slow disks make no queue, and cause no spacing.

use std::time::Duration;

use runnel_engine::Node;
use runnel_proto::frame;
use runnel_proto::spacing::{LONGEST, Spacing};
use runnel_proto::wire::{Event, event};

use super::connection::{Connection, Party};
use super::{Network, Poller};

/// The slot, as a multiple of the wait in the queue.
const FOR_QUEUEING: f64 = 4.0 / 3.0;
/// A shorter slot would save little beside the workers' own interval.
const SHORTEST: Duration = Duration::from_millis(4);
/// Slots are multiples of this, and change only by so much, since each change is told to all busy clients.
const STEP: Duration = Duration::from_millis(2);
/// The longest slot for each client. A few clients cannot make enough packets to cause a queue.
const FOR_EACH_CLIENT: Duration = Duration::from_micros(50);
/// With fewer sends a second, so few of them would share a packet that spacing only delays them (journal 088).
const FEWEST_SENDS: f64 = 10_000.0;

fn next_slot(slot: Duration, queueing: Duration, clients: u32, sends_per_second: f64) -> Duration {
    let aim = queueing.mul_f64(FOR_QUEUEING).min(FOR_EACH_CLIENT * clients).min(LONGEST);
    match aim {
        _ if sends_per_second < FEWEST_SENDS => Duration::ZERO,
        _ if aim.abs_diff(slot) < STEP => slot,
        _ if aim < SHORTEST => Duration::ZERO,
        _ => STEP * aim.div_duration_f64(STEP).round() as u32,
    }
}

impl Network {
    pub(super) fn review_spacing(&mut self, broker: &Node) {
        let (queueing, clients) = (broker.queueing_delay(), broker.view().health.clients);
        self.write_slot = match self.shuffles_slots {
            true => [Duration::ZERO, SHORTEST, LONGEST][rand::random_range(0..3)],
            false => next_slot(self.write_slot, queueing, clients, broker.sends_per_second()),
        };
    }

    /// Whether packets queue, so that writes are spaced.
    pub fn spaces_writes(&self) -> bool {
        !self.write_slot.is_zero()
    }
}

impl Poller {
    /// Call it when a client has sent something. A quiet one is not woken for the news.
    pub(super) fn tell_spacing(&mut self, key: usize, connection: &mut Connection, network: &Network) {
        if matches!(connection.party, Party::Client(_)) && connection.spacing.slot() != network.write_slot {
            connection.spacing.set_slot(network.write_slot);
            let mut frames = frame::Writer::default();
            frames.push(&Event { kind: Some(event::Kind::Spacing(network.write_slot.as_micros() as u32)) });
            self.to_write.extend(connection.staged.is_empty().then_some(key));
            connection.staged.extend_from_slice(&frames.take());
        }
    }

    /// Has the clients on one machine written to one after another, so that their packets can travel together.
    pub(super) fn sort_writes_by_host(&mut self, network: &Network) {
        self.to_write.sort_by_cached_key(|&key| network.connections.lock(key).and_then(|it| it.host));
    }

    /// Whether busy clients may be written to in this pass.
    pub(super) fn begins_slot(&self, network: &Network) -> bool {
        let mut spacing = Spacing::default();
        spacing.set_slot(network.write_slot);
        spacing.note_write(self.clock.since_start(self.previous_pass_began_at));
        spacing.wait(self.clock.since_start(self.pass_began_at)).is_zero()
    }

    /// Whether a client may be written to in this pass. If so, it has had its turn.
    pub(super) fn take_write_turn(&self, connection: &mut Connection, network: &Network) -> bool {
        let pass = self.pass_began_at;
        // A client that sends nothing is not told when the spacing ends, and its deliveries must not wait for that.
        let mut spacing = connection.spacing;
        spacing.set_slot(network.write_slot);
        let has_had_turn =
            connection.written_in_pass == Some(pass) || !spacing.wait(self.clock.since_start(pass)).is_zero();
        if self.has_client_interval() && has_had_turn {
            return false;
        }
        connection.written_in_pass = Some(pass);
        connection.spacing.note_write(self.clock.since_start(pass));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn course(clients: u32, sends_per_second: f64, queueing_millis: &[f64]) -> Vec<u128> {
        let mut slot = Duration::ZERO;
        let review = |&millis: &f64| {
            slot = next_slot(slot, Duration::from_secs_f64(millis / 1e3), clients, sends_per_second);
            slot.as_millis()
        };
        queueing_millis.iter().map(review).collect()
    }

    #[test]
    fn the_slot_follows_the_queue_but_not_its_small_changes() {
        let slots = course(300, 75_000.0, &[0.5, 2.9, 50.0, 7.9, 5.9, 7.1, 4.9, 3.2, 1.9, 1.1]);
        assert_eq!(slots, [0, 0, 12, 12, 8, 8, 8, 4, 4, 0]);
    }

    #[test]
    fn a_few_clients_or_a_few_sends_are_not_spaced() {
        assert_eq!([course(40, 1e6, &[50.0]), course(300, 1_500.0, &[50.0])], [[0], [0]]);
    }
}
