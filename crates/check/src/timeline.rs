//! Spans of time, and two indexes that answer questions about them by binary search.
//!
//! One thing is certainly before another only if its span ends strictly before the other's starts.
//! Every end has the clock tolerance added as it is read, so that this holds between machines too.

use crate::history::{Event, Time};

/// A time or a duration. Signed, so that tolerances can be subtracted freely.
pub type Micros = i64;

/// Later or longer than anything in a history, and small enough to be added to itself a few times.
pub const FOREVER: Micros = 1 << 59;

pub fn micros(count: u64) -> Micros {
    count.min(FOREVER as u64) as Micros
}

pub fn millis(count: u64) -> Micros {
    micros(count.saturating_mul(1_000))
}

pub fn moment(time: Time) -> Micros {
    micros(time.0)
}

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub start: Micros,
    pub end: Micros,
}

impl Span {
    pub fn new(start: Micros, end: Micros) -> Span {
        Span { start, end }
    }

    pub fn at(moment: Micros) -> Span {
        Span::new(moment, moment)
    }

    pub fn contains(self, moment: Micros) -> bool {
        self.start <= moment && moment <= self.end
    }

    pub fn touches(self, other: Span) -> bool {
        self.start <= other.end && other.start <= self.end
    }

    /// The first stretch of this span that is longer than `length` and clear of all that is `busy`.
    pub fn clear_stretch(self, length: Micros, busy: impl Iterator<Item = Span>) -> Option<Span> {
        let mut busy: Vec<Span> = busy.filter(|span| span.touches(self)).collect();
        busy.sort_unstable();
        busy.push(Span::at(self.end));
        let mut clear_from = self.start;
        for span in busy {
            if span.start - clear_from > length {
                return Some(Span::new(clear_from, span.start));
            }
            clear_from = clear_from.max(span.end);
        }
        None
    }
}

/// A value, a time that goes with it, and the event that shows both.
#[derive(Clone, Copy)]
pub struct Mark<'a, V> {
    pub at: Micros,
    pub value: V,
    pub event: &'a Event,
}

/// The highest value so far, for any moment.
///
/// Of marks at the ends of answered calls, that is what must be so. Of marks at the starts of calls that
/// were not refused, it is the most that may be so.
pub struct Highest<'a, V>(Vec<Mark<'a, V>>);

impl<'a, V: Ord + Copy> FromIterator<Mark<'a, V>> for Highest<'a, V> {
    fn from_iter<I: IntoIterator<Item = Mark<'a, V>>>(marks: I) -> Self {
        let mut marks: Vec<_> = marks.into_iter().collect();
        marks.sort_by_key(|mark| mark.at);
        marks.dedup_by(|next, kept| next.value <= kept.value);
        Highest(marks)
    }
}

impl<'a, V: Copy> Highest<'a, V> {
    /// The first mark that is at least so high.
    pub fn reaching(&self, value: V) -> Option<Mark<'a, V>>
    where
        V: Ord,
    {
        self.0.get(self.0.partition_point(|mark| mark.value < value)).copied()
    }

    /// Among the marks strictly before the moment.
    pub fn before(&self, moment: Micros) -> Option<Mark<'a, V>> {
        self.0[..self.0.partition_point(|mark| mark.at < moment)].last().copied()
    }

    /// Among the marks at or before the moment.
    pub fn by(&self, moment: Micros) -> Option<Mark<'a, V>> {
        self.before(moment + 1)
    }
}

/// Things that each have a span, in the order of their starts.
pub struct Spans<T> {
    items: Vec<(Span, T)>,
    /// The latest end among the items up to each one.
    reach: Vec<Micros>,
}

impl<T> FromIterator<(Span, T)> for Spans<T> {
    fn from_iter<I: IntoIterator<Item = (Span, T)>>(items: I) -> Self {
        let mut items: Vec<_> = items.into_iter().collect();
        items.sort_by_key(|(span, _)| span.start);
        let reach = items.iter().scan(Micros::MIN, |reach, (span, _)| {
            *reach = span.end.max(*reach);
            Some(*reach)
        });
        Spans { reach: reach.collect(), items }
    }
}

impl<T> Spans<T> {
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter().map(|(_, item)| item)
    }

    pub fn touching(&self, span: Span) -> impl Iterator<Item = &T> {
        let first = self.reach.partition_point(|reach| *reach < span.start);
        let started = self.items[first..].iter().take_while(move |(own, _)| own.start <= span.end);
        started.filter(move |(own, _)| own.end >= span.start).map(|(_, item)| item)
    }

    /// How many had started by the moment.
    pub fn started_by(&self, moment: Micros) -> u64 {
        self.items.partition_point(|(span, _)| span.start <= moment) as u64
    }
}
