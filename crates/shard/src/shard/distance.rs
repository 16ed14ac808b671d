//! Whether a follower is seconds behind what its shard has committed, whatever the reason.

use std::time::Duration;

use runnel_model::time::Instant;

/// A follower is far behind if it lacks what was committed this long ago.
const FAR: Duration = Duration::from_secs(3);

/// Judges one index of a follower, such as its last or its applied one.
#[derive(Default)]
pub struct Distance {
    /// What the leader had committed at `target_at`. It is replaced once the follower has got that far.
    target: u64,
    target_at: Instant,
    /// When a leader's heartbeat last came.
    heard_at: Instant,
    is_far: bool,
}

impl Distance {
    /// Takes a leader's heartbeat. The replica has `reached` an index, and itself last led a majority at `led_at`.
    pub fn observe(&mut self, committed: u64, reached: u64, led_at: Instant, now: Instant) {
        let is_long_ago = |at: Instant| at.max(led_at) != Instant::ZERO && now > at.max(led_at) + FAR;
        // After a silence, the target says nothing of what has been committed meanwhile.
        let was_silent = is_long_ago(std::mem::replace(&mut self.heard_at, now));
        let is_late = is_long_ago(self.target_at);
        if was_silent || reached >= self.target.min(committed) {
            self.is_far = is_late && reached < committed;
            (self.target, self.target_at) = (committed, now);
        } else {
            self.is_far |= is_late;
        }
    }

    pub fn is_far(&self) -> bool {
        self.is_far
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdicts at heartbeats a second apart, of which each has what is committed and what has been reached.
    fn verdicts(heartbeats: &[(u64, u64, u64)]) -> Vec<bool> {
        let mut distance = Distance::default();
        let verdict = |&(second, committed, reached): &(u64, u64, u64)| {
            distance.observe(committed, reached, Instant::ZERO, Instant::from_millis(1_000 * second));
            distance.is_far()
        };
        heartbeats.iter().map(verdict).collect()
    }

    #[test]
    fn a_new_replica_and_one_beside_a_shard_that_commits_nothing_are_not_far_behind() {
        assert_eq!(verdicts(&[(60, 9, 8), (61, 9, 9), (63, 9, 9), (65, 9, 9), (90, 9, 9)]), [false; 5]);
    }

    #[test]
    fn a_replica_is_far_behind_after_a_silence_until_it_meets_a_target_in_time() {
        let heartbeats = [(1, 10, 10), (30, 300, 10), (32, 320, 150), (34, 340, 300), (35, 350, 345)];
        assert_eq!(verdicts(&heartbeats), [false, true, true, true, false]);
    }
}
