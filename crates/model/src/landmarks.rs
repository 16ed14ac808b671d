//! What tells two logs apart that have the same terms and indexes, as they do after every node's folder was put back.
//!
//! Nodes that start on such folders elect a leader, whose first entry has a later time than the undone entry in its place had.
//! So a summary remembers when its last terms began, and a backup compares that with the backup before it. Nothing else reads
//! this, so it does no harm that a replica lacks the terms which it applied in format 6.

use prost::Message;

use crate::ids::LogTime;
use crate::summary::Summary;

/// Every checkpoint writes them.
const MAX_LANDMARKS: usize = 32;

/// The first entry of a term that has moved the time on.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Landmark {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "2")]
    index: u64,
    #[prost(uint64, tag = "3")]
    time: LogTime,
}

impl Landmark {
    /// Whether no one log has both entries, since its time would have had to go back.
    fn contradicts(self, other: Landmark) -> bool {
        let goes_back = |from: Landmark, to: Landmark| from.index <= to.index && from.time > to.time;
        goes_back(self, other) || goes_back(other, self)
    }
}

impl Summary {
    /// Call once the summary has the time of this entry.
    #[inline]
    pub fn note_landmark(&mut self, term: u64, index: u64) {
        if self.landmarks.last().is_none_or(|last| last.term != term) {
            self.landmarks.push(Landmark { term, index, time: self.time });
            self.landmarks.drain(..self.landmarks.len().saturating_sub(MAX_LANDMARKS));
        }
    }

    /// Whether no one log has led to both states.
    pub fn contradicts(&self, other: &Summary) -> bool {
        self.contradicts_up_to(other, u64::MAX)
    }

    /// Whether one of this log's entries up to `index` can't be in the other's log.
    pub fn contradicts_up_to(&self, other: &Summary, index: u64) -> bool {
        let mut entries = self.dated_entries().filter(|own| own.index <= index);
        entries.any(|own| other.dated_entries().any(|it| own.contradicts(it)))
    }

    /// Whether it still has the landmarks that would contradict an earlier state of another log.
    pub fn reaches_back_to(&self, earlier: &Summary) -> bool {
        let needed = earlier.landmarks.last().map_or(earlier.index, |it| it.index);
        self.landmarks.len() < MAX_LANDMARKS || self.landmarks[0].index <= needed
    }

    fn dated_entries(&self) -> impl Iterator<Item = Landmark> {
        self.landmarks.iter().copied().chain([Landmark {
            term: self.term,
            index: self.index,
            time: self.time,
        }])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A state whose log has entries with these terms and times.
    fn after(entries: impl IntoIterator<Item = (u64, LogTime)>) -> Summary {
        let mut summary = Summary::default();
        for (index, (term, time)) in (1..).zip(entries) {
            summary.time = time;
            summary.note_landmark(term, index);
            summary.advance_to(index, term);
        }
        summary
    }

    #[test]
    fn a_log_contradicts_an_undone_run_of_the_same_term_and_not_its_own_past() {
        let undone = after([(1, 10), (2, 20), (2, 30)]);
        let of_format_6 = Summary { landmarks: Vec::new(), ..undone.clone() };
        for earlier in [&undone, &of_format_6] {
            assert!(!after([(1, 10), (2, 20), (2, 30), (2, 30), (3, 50)]).contradicts(earlier));
            assert!(after([(1, 10), (2, 40), (2, 50), (2, 60)]).contradicts(earlier));
        }
        let with_slow_clocks = after([(1, 10), (2, 15), (2, 16), (2, 60)]);
        assert!(with_slow_clocks.contradicts(&undone));
    }

    #[test]
    fn a_state_knows_when_it_has_forgotten_too_much_to_tell() {
        let of_terms = |count: u64| after((1..=count).map(|term| (term, term)));
        assert!(of_terms(33).reaches_back_to(&of_terms(2)));
        assert!(!of_terms(34).reaches_back_to(&of_terms(2)));
    }
}
