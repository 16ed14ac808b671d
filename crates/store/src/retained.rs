//! Which of a topic's messages one space retains, from a single scan of its records.
//!
//! A segment's contents give each message's position but not its channel's name. To judge one message therefore takes
//! a read and a lookup, which is a few microseconds. With a scan it takes a few nanoseconds. A nameless message can be judged only so.
//!
//! Nothing that has gone comes back, so [`Retention::Gone`] stays true however old the scan is.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{LogTime, SpaceId, TopicId};
use runnel_model::summary::Fate;
use runnel_proto::Position;

use crate::catalog::Catalog;
use crate::contents::Label;
use crate::error::{Error, Fault};
use crate::keys::{self, IndexKey};
use crate::ledger::View;
use crate::lineage::Parting;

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
    /// It may have been sent after the scan. A scan that [is current](Retained::is_current) never says this.
    Unknown,
}

/// See the module.
pub struct Retained {
    /// For each heir, the time of its log at the checkpoint that was scanned.
    times: Vec<(Parting, LogTime)>,
    /// For each heir, the last entry that the checkpoint reflects.
    applied: Vec<(SpaceId, u64)>,
    /// The space's newest life at that checkpoint.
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
        Bounds { gone_through: record.first_local() - 1, read_through: record.read_by_all() }
    }

    /// See [`goes_if_read`].
    pub fn has_gone(&self, seq: u64, goes_if_read: bool) -> bool {
        seq <= self.gone_through || goes_if_read && seq <= self.read_through
    }
}

/// Whether those of a piece's messages have gone that every group had read at some time since they were sent. They are
/// then like the ones that were read by their first checkpoint.
pub fn goes_if_read(label: &Label, catalog: &Catalog) -> bool {
    catalog
        .heirs_of_piece(label)
        .all(|it| it.summary.fate(label.topic, label.earliest, label.latest, false) == Fate::Gone)
}

impl Retained {
    /// Scans the records of a space's heirs, and shows each of its own to `visit`, settled.
    pub fn scan(
        view: &View,
        space: SpaceId,
        topic: TopicId,
        mut visit: impl FnMut(&Record),
    ) -> Result<Retained, Fault> {
        let (catalog, (states, bounds, mut record)) = (&view.catalog, Default::default());
        let times = catalog.heirs(space).map(|heir| (heir.parting, heir.summary.time)).collect();
        let last_life = catalog.summaries.get(&space).map_or(u64::MAX, |summary| summary.lives);
        let applied = applied(catalog, space).collect();
        let (mut retained, keyspace) =
            (Retained { times, applied, last_life, states, bounds }, catalog.keyspace(space));
        for entry in
            view.index.range(keys::names(|name| IndexKey::Record(keyspace, Key { topic, name }), &[], &[]))
        {
            let (key, value) = entry?;
            let Ok(IndexKey::Record(_, key)) = IndexKey::decode(&key) else {
                return Err(Error::malformed("key").into());
            };
            let Some(heir) = catalog.owner(space, key) else { continue };
            heir.summary
                .read_record(topic, &value, &mut record)
                .map_err(|_| Fault::Space(heir.space, "a record is malformed".into()))?;
            if heir.space == space {
                visit(&record);
            }
            if record.exists() && record.life <= heir.parting.last_life {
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

    /// Whether another scan of its space would find the same.
    pub fn is_current(&self, space: SpaceId, catalog: &Catalog) -> bool {
        applied(catalog, space).eq(self.applied.iter().copied())
    }

    /// Gives the judge of one piece's messages. `catalog` is no older than the scan.
    pub fn judge(&self, label: &Label, catalog: &Catalog) -> impl Fn(Position) -> Retention + use<'_> {
        let precedes_scan =
            self.times.iter().all(|&(parting, time)| parting.time < label.earliest || label.latest < time)
                || self.is_current(label.space, catalog);
        let goes_if_read = precedes_scan && goes_if_read(label, catalog);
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

fn applied(catalog: &Catalog, space: SpaceId) -> impl Iterator<Item = (SpaceId, u64)> {
    catalog.heirs(space).map(|heir| (heir.space, heir.summary.index))
}

fn shift(life: u64) -> u64 {
    life % LIVES_PER_WORD * 2
}
