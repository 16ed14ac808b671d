//! Whose a channel's bytes are, for quotas and for shares of the disks.
//!
//! This is in the record, so it goes wherever the channel does: through restarts, failovers, moves and backups.
//! A channel with one writer is all that writer's. In any other, what leaves is taken from all writers in proportion.

use super::Record;
use crate::codec::{Malformed, Put, Reader};
use crate::ids::SubjectId;

/// Beyond this many subjects, the one with the least gives way, and its bytes become nobody's.
const MAX_WRITERS: usize = 16;
const NOBODY: SubjectId = SubjectId::NO_TOKEN;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Writers {
    One(SubjectId),
    /// Each with its part of what the channel held after the last write. No part is 0.
    Several(Box<[(SubjectId, u64)]>),
}

impl Default for Writers {
    fn default() -> Writers {
        Writers::One(NOBODY)
    }
}

fn total(parts: &[(SubjectId, u64)]) -> u64 {
    parts.iter().fold(0, |sum, &(_, part)| sum.saturating_add(part))
}

fn scaled(part: u64, from: u64, to: u64) -> u64 {
    (u128::from(part) * u128::from(to) / u128::from(from.max(1))) as u64
}

fn add(parts: &mut Vec<(SubjectId, u64)>, subject: SubjectId, bytes: u64) {
    match parts.iter_mut().find(|(writer, _)| *writer == subject) {
        Some((_, part)) => *part += bytes,
        None => parts.push((subject, bytes)),
    }
}

fn keep_latest(parts: &mut [(SubjectId, u64)], mut bytes: u64) {
    for (_, part) in parts.iter_mut().rev() {
        *part = bytes.min(*part);
        bytes -= *part;
    }
}

impl Writers {
    #[inline]
    pub fn is_only(&self, subject: SubjectId) -> bool {
        matches!(*self, Writers::One(only) if only == subject)
    }

    /// `1 | subject`, or `count | (subject | bytes)*`. A subject takes 8 bytes.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Writers::One(subject) => {
                out.push(1);
                out.extend_from_slice(&subject.0.to_le_bytes());
            }
            Writers::Several(parts) => {
                out.number(parts.len() as u64);
                for &(subject, bytes) in parts {
                    out.extend_from_slice(&subject.0.to_le_bytes());
                    out.number(bytes);
                }
            }
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Writers, Malformed> {
        let subject = |reader: &mut Reader| {
            let (bytes, rest) = reader.0.split_first_chunk().ok_or(Malformed)?;
            reader.0 = rest;
            Ok(SubjectId(u64::from_le_bytes(*bytes)))
        };
        match reader.number::<u8>()? {
            0 => Err(Malformed),
            1 => subject(reader).map(Writers::One),
            count => {
                let parts = (0..count).map(|_| Ok((subject(reader)?, reader.number()?)));
                parts.collect::<Result<_, _>>().map(Writers::Several)
            }
        }
    }
}

impl Record {
    /// The stored size of the messages that a settled record holds: those that are unread or within `history`.
    pub fn retained_bytes(&self) -> u64 {
        let in_history = self.stamps.iter().fold(0, |sum: u64, stamp| sum.saturating_add(stamp.bytes));
        in_history.max(self.backlog.bytes())
    }

    /// Whether all of the record is this subject's, so that its writes change nothing here.
    #[inline]
    pub fn is_written_only_by(&self, subject: SubjectId) -> bool {
        self.writers.is_only(subject)
    }

    /// The subject that has written the last message, if the record has no other writer. Of earlier messages this says
    /// nothing for certain, since a small part can be rounded away.
    #[inline]
    pub fn only_writer(&self) -> Option<SubjectId> {
        if let Writers::One(only) = self.writers { Some(only) } else { None }
    }

    /// Whether it has more writers than a conversation's two. Each one makes its encoding longer.
    #[inline]
    pub fn has_many_writers(&self) -> bool {
        matches!(&self.writers, Writers::Several(parts) if parts.len() > 2)
    }

    /// Notes that a subject has just added messages of so many `bytes`, or has made the record without any.
    pub fn note_writer(&mut self, subject: SubjectId, bytes: u64) {
        let before = self.retained_bytes().saturating_sub(bytes);
        let mut parts = match std::mem::take(&mut self.writers) {
            Writers::One(only) => vec![(only, before)],
            Writers::Several(parts) => parts.into_vec(),
        };
        keep_latest(&mut parts, before);
        match parts.last_mut() {
            Some((last, part)) if *last == subject => *part += bytes,
            _ => parts.push((subject, bytes)),
        }
        parts.retain(|&(_, part)| part > 0);
        // The least stretch joins a later one of its writer's.
        let later = |parts: &[(SubjectId, u64)], at: usize| (at + 1..parts.len()).find(|&it| parts[it].0 == parts[at].0);
        if parts.len() > MAX_WRITERS
            && let Some(least) =
                (0..parts.len()).filter(|&at| later(&parts, at).is_some()).min_by_key(|&at| parts[at].1)
            && let Some(next) = later(&parts, least)
        {
            parts[next].1 += parts[least].1;
            parts.remove(least);
        }
        if parts.iter().filter(|(writer, _)| *writer != NOBODY).count() > MAX_WRITERS {
            let others = (0..parts.len()).filter(|&at| ![NOBODY, subject].contains(&parts[at].0));
            let least = others.min_by_key(|&at| parts[at].1).expect("there are many");
            let (_, part) = parts.remove(least);
            add(&mut parts, NOBODY, part);
        }
        self.writers = match parts[..] {
            [] => Writers::One(subject),
            [(only, _)] => Writers::One(only),
            _ => Writers::Several(parts.into()),
        };
    }

    /// Divides `bytes` among the subjects that have written the record. What callers without a token wrote is left out.
    pub fn divide_among_writers(&self, bytes: u64) -> impl Iterator<Item = (SubjectId, u64)> {
        let (only, parts) = match &self.writers {
            Writers::One(subject) => (Some((*subject, bytes)), &[][..]),
            Writers::Several(parts) => (None, &parts[..]),
        };
        let mut parts = parts.to_vec();
        keep_latest(&mut parts, self.retained_bytes());
        let sum = total(&parts);
        let parts = parts.into_iter().map(move |(subject, part)| (subject, scaled(part, sum, bytes)));
        only.into_iter().chain(parts).filter(|&(subject, _)| subject != NOBODY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{Address, Location};

    fn write(record: &mut Record, subject: u64, length: u32) {
        record.push(1_000, 0, Location { address: Address(0), length });
        record.note_writer(SubjectId(subject), length.into());
        let mut bytes = Vec::new();
        record.encode(&mut bytes);
        assert_eq!(Record::decode(&bytes).as_ref(), Ok(&*record));
    }

    fn parts(record: &Record) -> Vec<(u64, u64)> {
        record
            .divide_among_writers(record.retained_bytes())
            .map(|(subject, part)| (subject.0, part))
            .collect()
    }

    #[test]
    fn each_writer_has_what_it_wrote_and_what_leaves_is_taken_in_proportion() {
        let mut record = Record { life: 1, ..Record::default() };
        for (subject, length) in [(0, 200), (1, 100), (2, 600), (1, 100)] {
            write(&mut record, subject, length);
        }
        assert_eq!(parts(&record), [(1, 200), (2, 600)]);
        record.stamps[0].bytes /= 2;
        write(&mut record, 1, 10);
        assert_eq!(parts(&record), [(1, 110), (2, 300)]);
        record.stamps.clear();
        write(&mut record, 3, 10);
        assert!(record.is_written_only_by(SubjectId(3)));
    }

    #[test]
    fn a_crowd_neither_hides_a_heavy_writer_nor_adds_to_anybody_s_part() {
        let mut record = Record { life: 1, ..Record::default() };
        write(&mut record, 1, 5_000);
        (2..1_000).for_each(|subject| write(&mut record, subject, 10));
        let parts = parts(&record);
        assert_eq!((parts.len(), parts[0]), (MAX_WRITERS, (1, 5_000)));
        assert!(parts[1..].iter().all(|&(_, part)| part == 10));
    }
}
