//! Which of a topic's messages one space retains, from a single scan of its records.
//!
//! A segment's contents give each message's position but not its channel's name. To judge one message therefore takes
//! a read and a lookup, which is a few microseconds. With a scan it takes a few nanoseconds.
//!
//! Nothing that has gone comes back, so [`Retention::Gone`] stays true however old the scan is.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{LogTime, SpaceId, TopicId};
use runnel_model::summary::{Fate, Summary};
use runnel_proto::Position;

use crate::contents::Label;
use crate::error::Fault;
use crate::keys::{self, IndexKey};
use crate::ledger::View;

/// Lives are numbered in turn, so two bits for each take far less memory than an entry for each.
const LIVES_PER_WORD: u64 = 32;
const ENDED: u64 = 0;
/// The channel exists, and all of its messages have left the history.
const EMPTY: u64 = 1;
const READ: u64 = 2;
const UNREAD: u64 = 3;

/// What a scan says of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    Gone,
    /// It had not gone by the time of the scan.
    Retained,
    /// It may have been sent after the scan, so only its record can say.
    Unknown,
}

/// See the module.
pub struct Retained {
    /// The log's time and the newest life at the checkpoint that was scanned.
    time: LogTime,
    last_life: u64,
    states: HashMap<u64, u64, FixedState>,
    /// Only for the lives that have lost a part of their messages, or have been read in part.
    bounds: HashMap<u64, Bounds, FixedState>,
}

/// How far one life's messages had gone, and how far every group had read them.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Bounds {
    gone_through: u64,
    read_through: u64,
}

impl Bounds {
    pub const ENDED: Bounds = Bounds { gone_through: u64::MAX, read_through: u64::MAX };

    pub fn of(record: &Record) -> Bounds {
        Bounds { gone_through: record.first() - 1, read_through: record.read_by_all() }
    }

    /// See [`goes_if_read`].
    pub fn has_gone(&self, seq: u64, goes_if_read: bool) -> bool {
        seq <= self.gone_through || goes_if_read && seq <= self.read_through
    }
}

/// Whether those of a piece's messages have gone that every group had read at some time since they were sent. They are
/// then like the ones that were read by their first checkpoint.
pub fn goes_if_read(label: &Label, summary: &Summary) -> bool {
    summary.fate(label.topic, label.earliest, label.latest, false) == Fate::Gone
}

impl Retained {
    /// Scans the records, and shows each to `visit`, settled. The view must have the space.
    pub fn scan(
        view: &View,
        space: SpaceId,
        topic: TopicId,
        mut visit: impl FnMut(&Record),
    ) -> Result<Retained, Fault> {
        let summary = &view.catalog.summaries[&space];
        let (states, bounds, mut record) = Default::default();
        let mut retained = Retained { time: summary.time, last_life: summary.lives, states, bounds };
        for entry in
            view.index.range(keys::names(|name| IndexKey::Record(space, Key { topic, name }), &[], &[]))
        {
            summary
                .read_record(topic, &entry?.1, &mut record)
                .map_err(|_| Fault::Space(space, "a record is malformed".into()))?;
            visit(&record);
            if record.exists() {
                retained.add(&record);
            }
        }
        Ok(retained)
    }

    fn add(&mut self, record: &Record) {
        let Bounds { gone_through, read_through } = Bounds::of(record);
        let (state, bounds) = if gone_through == record.last {
            (EMPTY, Bounds::default())
        } else if read_through == record.last {
            (READ, Bounds { gone_through, read_through: 0 })
        } else {
            (UNREAD, Bounds { gone_through, read_through })
        };
        *self.states.entry(record.life / LIVES_PER_WORD).or_default() |= state << shift(record.life);
        if bounds != Bounds::default() {
            self.bounds.insert(record.life, bounds);
        }
    }

    /// Gives the judge of one piece's messages. `summary` is the space's, and no older than the scan.
    pub fn judge(&self, label: &Label, summary: &Summary) -> impl Fn(Position) -> Retention + use<'_> {
        let precedes_scan = label.latest < self.time;
        let goes_if_read = precedes_scan && goes_if_read(label, summary);
        move |Position { life, seq }| {
            let word = self.states.get(&(life / LIVES_PER_WORD)).copied().unwrap_or(0);
            let is_gone = match word >> shift(life) & 3 {
                ENDED => life <= self.last_life,
                EMPTY if precedes_scan => true,
                EMPTY => return Retention::Unknown,
                READ if goes_if_read => true,
                _ => self.bounds.get(&life).is_some_and(|it| it.has_gone(seq, goes_if_read)),
            };
            if is_gone { Retention::Gone } else { Retention::Retained }
        }
    }
}

fn shift(life: u64) -> u64 {
    life % LIVES_PER_WORD * 2
}
