//! What reclaiming has learnt about channels, by which it drops most dead messages without reading them.
//!
//! To judge one message takes a read, for its channel's name, and a lookup of that record. Three things avoid that:
//!
//! - Checkpoints [note](crate::unread) which lives have been read. That settles nearly all that was sent since the start.
//! - A lookup is remembered, and settles the channel's other messages. That suits streams.
//! - All of the topic's records are [scanned](crate::retained) once recent lookups have cost about as much. That suits
//!   many channels with a few messages each, and old segments, which are no longer in the page cache.
//!
//! A nameless message can't be looked up, so it stays unless the last scan says that it has gone. That may keep what has died
//! since, and never drops what is held. The scan is renewed once the doubt has cost about as much as another would.

use std::collections::{BTreeMap, HashMap};

use foldhash::fast::FixedState;
use runnel_model::ids::{LogTime, SpaceId, TopicId};
use runnel_proto::Position;

use crate::catalog::Catalog;
use crate::contents::{EncodedPiece, Label, Piece};
use crate::error::Fault;
use crate::ledger::View;
use crate::parts::Parts;
use crate::read::{self, Verified};
use crate::retained::{Bounds, Retained, Retention, goes_if_read};

/// About so many records can be scanned in the time of one read and lookup.
const RECORDS_PER_LOOKUP: u64 = 8;
/// About so many bytes of messages can be copied in the time that one record is scanned.
const COPIED_BYTES_PER_RECORD: u64 = 128;
/// A scan of so few records costs no more than the lookups of one look at a segment, so it is renewed whenever it is out of date.
const FREE_RECORDS: u64 = 32 * RECORDS_PER_LOOKUP;
/// The most lookups that are remembered for one topic in one space. They take 132 KiB.
const MAX_REMEMBERED: usize = 3_500;
/// What has not been used for this long gives its memory back.
const UNUSED_LIFETIME_MS: u64 = 600_000;

/// See the module.
#[derive(Default)]
pub struct Lives(BTreeMap<(SpaceId, TopicId), Known>);

/// Of one topic in one space.
#[derive(Default)]
struct Known {
    /// By life, each with the version of the catalog that it was looked up by.
    looked_up: HashMap<u64, (Bounds, u64), FixedState>,
    /// The lookups that count towards the next scan, and since when.
    lookups: u64,
    counted_from: LogTime,
    scan: Option<Retained>,
    scanned_records: u64,
    /// What keeping nameless messages by `scan` has cost, as a number of records that could have been scanned.
    cost_of_doubt: u64,
    used_at: LogTime,
}

impl Known {
    fn renew_scan(&mut self, parts: &Parts, view: &View, label: &Label) -> Result<(), Fault> {
        let mut scanned_records = 0;
        let scan = Some(Retained::scan(view, label.space, label.topic, |_| scanned_records += 1)?);
        *self = Known { scan, scanned_records, ..Known::default() };
        parts.counters.records_scanned.add(scanned_records as usize);
        Ok(())
    }
}

impl Lives {
    /// Says of a piece's messages whether each is known to have gone. The view must have its space.
    pub fn judge(&self, view: &View, label: &Label) -> impl Fn(Position) -> bool + use<'_> {
        let (known, catalog) = (self.0.get(&(label.space, label.topic)), &view.catalog);
        let by_scan = known.and_then(|known| known.scan.as_ref()).map(|scan| scan.judge(label, catalog));
        let goes_if_read = goes_if_read(label, catalog);
        // A space's checkpoints tell nothing of the lives that it has split off.
        let is_shared = catalog.heirs_of_piece(label).any(|heir| heir.space != label.space);
        let unread = catalog
            .unread
            .get(&label.space)
            .filter(|it| goes_if_read && !is_shared && it.covers(label))
            .cloned();
        move |at| {
            let looked_up = || known.and_then(|known| known.looked_up.get(&at.life));
            unread.as_ref().is_some_and(|unread| !unread.has(at))
                || looked_up().is_some_and(|(bounds, _)| bounds.has_gone(at.seq, goes_if_read))
                || by_scan.as_ref().is_some_and(|judge| judge(at) == Retention::Gone)
        }
    }

    /// Decodes those of a piece's messages that are not known to have gone.
    pub fn remainder(&self, view: &View, piece: &EncodedPiece) -> Result<Piece, Fault> {
        let has_gone = self.judge(view, &piece.label);
        let mut piece = piece.decode_without(&has_gone)?;
        piece.items.retain(|item| !has_gone(item.position));
        Ok(piece)
    }

    /// The same for a piece whose remainder will be read. It first scans the topic if that has become cheaper.
    pub fn sift(&mut self, parts: &Parts, view: &View, piece: &EncodedPiece) -> Result<Piece, Fault> {
        let Label { space, topic, .. } = piece.label;
        let summary = view.catalog.heirs(space).next().expect("a piece's fate needs a summary").summary;
        let known = self.0.entry((space, topic)).or_default();
        // A scan settles only what was sent before it, so it is of use for about as long as these messages are old.
        if known.counted_from < piece.label.latest {
            (known.lookups, known.counted_from) = (0, summary.time);
        }
        let pays = |records| known.lookups * RECORDS_PER_LOOKUP > records;
        let channels = || summary.eras(topic).map_or(0, |eras| eras.stats.channels(summary.time));
        if pays(known.scanned_records) && pays(channels()) {
            known.renew_scan(parts, view, &piece.label)?;
        }
        known.used_at = summary.time;
        self.remainder(view, piece)
    }

    /// Whether a message must be copied if its segment is emptied. The view must have its space.
    pub fn is_survivor(
        &mut self,
        parts: &Parts,
        view: &View,
        label: &Label,
        at: Position,
        message: &Verified,
    ) -> Result<bool, Fault> {
        let known = self.0.entry((label.space, label.topic)).or_default();
        if let Some((bounds, _)) = known.looked_up.get(&at.life).filter(|it| it.1 == view.catalog.version) {
            return Ok(!bounds.has_gone(at.seq, false));
        }
        let Some(key) = message.stored().key() else {
            return self.may_be_held(parts, view, label, at, message.0.len() as u64);
        };
        let record = read::inherited_record(view, label.space, key)?;
        if known.looked_up.len() >= MAX_REMEMBERED {
            known.looked_up.clear();
        }
        let bounds = if record.life == at.life { Bounds::of(&record) } else { Bounds::ENDED };
        known.looked_up.insert(at.life, (bounds, view.catalog.version));
        known.lookups += 1;
        Ok(!bounds.has_gone(at.seq, false))
    }

    /// Judges a nameless message by a scan. To keep it wrongly would cost as much as to copy `bytes_at_stake`.
    pub fn may_be_held(
        &mut self,
        parts: &Parts,
        view: &View,
        label: &Label,
        at: Position,
        bytes_at_stake: u64,
    ) -> Result<bool, Fault> {
        let (known, catalog) = (self.0.entry((label.space, label.topic)).or_default(), &view.catalog);
        known.cost_of_doubt += bytes_at_stake.div_ceil(COPIED_BYTES_PER_RECORD);
        let pays = known.cost_of_doubt + FREE_RECORDS > known.scanned_records;
        if known.scan.as_ref().is_none_or(|scan| pays && !scan.is_current(label.space, catalog)) {
            known.renew_scan(parts, view, label)?;
        }
        known.used_at = catalog.heirs(label.space).next().map_or(0, |heir| heir.summary.time);
        Ok(known.scan.as_ref().is_none_or(|scan| scan.judge(label, catalog)(at) != Retention::Gone))
    }

    /// Sees to it that no nameless message of some topics is kept that has died by now.
    pub fn forget_scans(&mut self, is_affected: impl Fn(TopicId) -> bool) {
        self.0.retain(|&(_, topic), _| !is_affected(topic));
    }

    /// Forgets what has not been used for long. A quiet space's time lags, so each goes by its own.
    pub fn expire(&mut self, catalog: &Catalog) {
        self.0.retain(|(space, _), known| {
            catalog
                .heirs(*space)
                .next()
                .is_some_and(|it| it.summary.time < known.used_at.saturating_add(UNUSED_LIFETIME_MS))
        });
    }
}
