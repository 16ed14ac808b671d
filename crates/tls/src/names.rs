//! Looks up nodes' names, for clients and relays.
//!
//! An attempt to connect has 3 s, and each lookup takes 5 s while the first name server is down. So the answer of a slow
//! lookup is kept for the next attempts. Any other name is looked up each time, since it may have moved.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::RwLock;
use std::time::{Duration, Instant};

const SLOW_LOOKUP: Duration = Duration::from_secs(1);
/// This is longer than any pause between attempts.
const ANSWER_LIFETIME: Duration = Duration::from_secs(15);

struct Answer {
    addresses: Vec<SocketAddr>,
    kept_until: Instant,
}

/// Nobody waits for this lock, since a fork may have copied it while it was held.
static KEPT: RwLock<BTreeMap<String, Answer>> = RwLock::new(BTreeMap::new());

/// What `host:port` stands for, if that needs no lookup now.
pub fn known(address: &str) -> Option<Vec<SocketAddr>> {
    known_at(address, Instant::now())
}

/// Looks up `host:port`. It blocks, and should run to its end even if nobody waits for it any more.
pub fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    let began = Instant::now();
    let found = Vec::from_iter(address.to_socket_addrs()?);
    note(address, &found, began, Instant::now());
    Ok(found)
}

fn known_at(address: &str, now: Instant) -> Option<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Some(vec![numeric]);
    }
    KEPT.try_read().ok()?.get(address).filter(|it| now < it.kept_until).map(|it| it.addresses.clone())
}

fn note(address: &str, found: &[SocketAddr], began: Instant, now: Instant) {
    if now >= began + SLOW_LOOKUP
        && let Ok(mut kept) = KEPT.try_write()
    {
        kept.retain(|_, answer| now < answer.kept_until);
        kept.insert(address.into(), Answer { addresses: found.into(), kept_until: now + ANSWER_LIFETIME });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_slow_lookup_s_answer_is_kept_and_not_for_long() {
        let (name, found, began) =
            ("broker.test:7400", [SocketAddr::from(([127, 0, 0, 1], 7400))], Instant::now());
        note(name, &found, began, began);
        assert_eq!(known_at(name, began), None);
        let late = began + Duration::from_secs(5);
        note(name, &found, began, late);
        assert_eq!(known_at(name, late + Duration::from_secs(10)), Some(found.into()));
        assert_eq!(known_at(name, late + ANSWER_LIFETIME), None);
    }
}
