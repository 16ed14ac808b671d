//! About how large a channel's unread messages are, and how old, in a few bytes however many they are.
//!
//! They are kept as a few parts, each with its exact size. Only a part that has been read in part is
//! guessed at, as if its messages were alike, and the error goes with it. So none builds up.

use smallvec::SmallVec;

use crate::codec::{Malformed, Put, Reader, copy_all};
use crate::ids::LogTime;

pub(super) const MAX_PARTS: usize = 4;

/// Consecutive messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Part {
    count: u64,
    bytes: u64,
    /// When the first was sent.
    since: LogTime,
}

impl Part {
    #[inline]
    fn joined(self, next: Part) -> Part {
        Part { count: self.count + next.count, bytes: self.bytes + next.bytes, ..self }
    }
}

/// The newest messages of a channel, as far as some group has yet to commit them. Those that a late
/// group has made unread again have [an age, but no size](Backlog::reach_back).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backlog(SmallVec<[Part; MAX_PARTS + 1]>);

impl Backlog {
    #[inline]
    pub(super) fn copy_from(&mut self, other: &Backlog) {
        copy_all(&mut self.0, &other.0);
    }

    /// As stored, with names and headers.
    #[inline]
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|part| part.bytes).sum()
    }

    /// None of them was sent before this.
    #[inline]
    pub fn since(&self) -> Option<LogTime> {
        self.0.first().map(|part| part.since)
    }

    #[inline]
    pub(super) fn push(&mut self, bytes: u32, now: LogTime) {
        let new = Part { count: 1, bytes: bytes.into(), since: now };
        // What the loop below comes to for nearly every message of a stream.
        if let [a, b, c, d] = &mut self.0[..] {
            let [ab, bc, cd, de] = [(*a, *b), (*b, *c), (*c, *d), (*d, new)].map(|(x, y)| x.bytes + y.bytes);
            match ab.min(bc).min(cd).min(de) {
                least if least == de => *d = d.joined(new),
                least if least == cd => (*c, *d) = (c.joined(*d), new),
                least if least == bc => (*b, *c, *d) = (b.joined(*c), *d, new),
                _ => (*a, *b, *c, *d) = (a.joined(*b), *c, *d, new),
            }
            return;
        }
        self.push_part(new);
    }

    /// Joins the neighbours that are smallest together, and of several such pairs the newest, until the parts are few enough.
    fn push_part(&mut self, part: Part) {
        self.0.push(part);
        while self.0.len() > MAX_PARTS {
            let together = |at: &usize| self.0[*at].bytes + self.0[*at + 1].bytes;
            let at = (0..self.0.len() - 1).rev().min_by_key(together).expect("there are several");
            let next = self.0.remove(at + 1);
            self.0[at] = self.0[at].joined(next);
        }
    }

    /// Notes that older messages are unread again, of which none was sent before `since`. So many were `unread` until now.
    ///
    /// An empty part stands for the newest of them, and so stays until all have been read. No parts are joined here, even if
    /// there is then one too many, because a group that is removed again must leave no trace: its era may be forgotten.
    pub(super) fn reach_back(&mut self, unread: u64, since: LogTime) {
        // An earlier time, or such a part that is there already, covers these messages too.
        let is_covered = self.since().is_some_and(|known| known <= since);
        if !is_covered && self.count() == unread {
            self.0.insert(0, Part { count: 1, bytes: 0, since });
        }
    }

    #[inline]
    fn count(&self) -> u64 {
        self.0.iter().map(|part| part.count).sum()
    }

    /// Keeps only the newest so many messages. Trimming in several steps leaves exactly what trimming once does,
    /// because the bytes that do not divide evenly are taken to lie one each in a part's first messages.
    #[inline]
    pub(super) fn keep(&mut self, unread: u64) {
        let mut read = self.count().saturating_sub(unread);
        while read > 0 {
            let first = &mut self.0[0];
            let count = read.min(first.count);
            read -= count;
            if count == first.count {
                self.0.remove(0);
            } else {
                first.bytes -= first.bytes / first.count * count + (first.bytes % first.count).min(count);
                first.count -= count;
            }
        }
    }

    pub(super) fn parts(&self) -> usize {
        self.0.len()
    }

    /// `latest` is no earlier than any of them.
    #[inline]
    pub(super) fn encode(&self, latest: LogTime, out: &mut Vec<u8>) {
        for part in &self.0 {
            out.number(part.count);
            out.number(part.bytes);
            out.number(latest - part.since);
        }
    }

    #[inline]
    pub(super) fn read(
        &mut self,
        parts: usize,
        latest: LogTime,
        reader: &mut Reader,
    ) -> Result<(), Malformed> {
        self.0.clear();
        for _ in 0..parts {
            let (count, bytes, age) = (reader.number()?, reader.number()?, reader.number()?);
            // Sums of them must not overflow.
            let since = latest.checked_sub(age).filter(|_| count > 0 && (count | bytes) < 1 << 60);
            self.0.push(Part { count, bytes, since: since.ok_or(Malformed)? });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_stays_behind_is_counted_exactly_if_messages_are_alike() {
        let mut backlog = Backlog::default();
        for now in 0..10_000 {
            backlog.push(100, now);
            backlog.keep(500);
            assert_eq!(backlog.bytes(), 100 * (now + 1).min(500));
            let age = now - backlog.since().unwrap();
            assert!((now.min(499)..1_500).contains(&age), "{age} at {now}");
        }
    }

    #[test]
    fn the_short_way_to_push_joins_the_same_parts() {
        for sizes in 0..3_u32.pow(8) {
            let (mut short, mut long) = (Backlog::default(), Backlog::default());
            for (now, bytes) in (0..8).map(|at| (at.into(), 1 + sizes / 3_u32.pow(at) % 3)) {
                short.push(bytes, now);
                long.push_part(Part { count: 1, bytes: bytes.into(), since: now });
                assert_eq!(short, long);
            }
        }
    }

    #[test]
    fn trimming_twice_leaves_what_trimming_once_does() {
        for bytes in 20..80 {
            let whole = Backlog(smallvec::smallvec![Part { count: 20, bytes, since: 0 }]);
            for (first, second) in (0..=20).flat_map(|first| (0..=first).map(move |second| (first, second))) {
                let (mut once, mut twice) = (whole.clone(), whole.clone());
                once.keep(second);
                twice.keep(first);
                twice.keep(second);
                assert_eq!(once, twice, "{bytes} bytes, trimmed to {first} and {second}");
            }
        }
    }

    #[test]
    fn the_guess_at_uneven_messages_does_not_drift() {
        let (mut backlog, size) =
            (Backlog::default(), |at: u64| if at.is_multiple_of(7) { 100_000 } else { 10 });
        for now in 0..10_000 {
            backlog.push(size(now), now);
            backlog.keep(70);
            assert!(
                now < 70 || (800_000..1_200_000).contains(&backlog.bytes()),
                "{} at {now}",
                backlog.bytes()
            );
        }
        backlog.keep(0);
        assert_eq!(backlog, Backlog::default());
    }
}
