//! For how long a node's packets wait on their way, and whether another node would do better.
//!
//! A machine that cannot move its packets fast enough queues them out of the node's sight: in its sockets, its interface, a tunnel
//! or its host. The node's input then hardly [waits](super::input_wait), and yet every commit takes a second. Heartbeats wait in
//! the same queues as entries, so their round trips show it. TCP's own leave out the sender's socket (journal 4021).

use std::time::Duration;

use runnel_cluster::peer::{CONGESTED, Health};
use runnel_model::time::Instant;

/// A node is congested only if its packets wait so many times as long as most of its peers', and for so long.
const OUTLIER_FACTOR: u32 = 3;
const LASTING: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Congestion {
    outlier_since: Option<Instant>,
}

/// The wait that most of a node's links have. Both ends of a link see its queue, so one bad peer must not count.
pub fn usual_queueing(mut links: Vec<Duration>) -> Option<Duration> {
    links.sort_unstable();
    links.get(links.len().checked_sub(1)? / 2).copied()
}

impl Congestion {
    /// Call at each tick. Says whether the node's packets have waited much longer than its peers' for long enough.
    ///
    /// A node `is_judged` unless it is too quiet to build a backlog, or its own load may be to blame.
    pub fn observe(&mut self, own: &Health, peers: &[Health], is_judged: bool, now: Instant) -> bool {
        let queueing = own.queueing().unwrap_or_default();
        let waits_less = |peer: &&Health| peer.queueing().is_some_and(|it| OUTLIER_FACTOR * it <= queueing);
        let is_outlier =
            is_judged && queueing >= CONGESTED && 2 * peers.iter().filter(waits_less).count() > peers.len();
        self.outlier_since = is_outlier.then(|| self.outlier_since.unwrap_or(now));
        self.outlier_since.is_some_and(|since| now >= since + LASTING)
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::config::TICK;

    use super::*;

    /// Whether a busy node is found congested within 10 s, given its wait at each time, and its peers'. All are in millis.
    fn is_found(own: impl Fn(u128) -> u32, peers: [Option<u32>; 2]) -> bool {
        let health = |millis: Option<u32>| Health {
            queueing_micros: millis.map(|it| it * 1_000),
            ..Health::default()
        };
        let mut congestion = Congestion::default();
        (0..400).map(|tick| TICK * tick).any(|elapsed| {
            let own = health(Some(own(elapsed.as_millis())));
            congestion.observe(&own, &peers.map(health), true, Instant::ZERO + elapsed)
        })
    }

    #[test]
    fn only_a_long_and_lasting_wait_that_the_peers_do_not_share_counts() {
        assert!(is_found(|_| 120, [Some(30); 2]));
        assert!(!is_found(|_| 80, [Some(1); 2]), "short");
        assert!(!is_found(|millis| if millis % 1_000 < 250 { 900 } else { 1 }, [Some(1); 2]), "hiccups");
        assert!(!is_found(|_| 900, [Some(1), Some(400)]), "shared");
        assert!(!is_found(|_| 900, [None; 2]), "peers of a release that does not say");
    }

    #[test]
    fn up_to_half_of_the_links_may_be_bad_for_the_peers_sake() {
        let usual =
            |millis: &[u64]| usual_queueing(millis.iter().map(|&it| Duration::from_millis(it)).collect());
        assert_eq!(usual(&[]), None);
        assert_eq!(usual(&[900, 2]), Some(Duration::from_millis(2)));
        assert_eq!(usual(&[900, 2, 800]), Some(Duration::from_millis(800)));
    }
}
