//! What a copy of a trimmed conversation needs of its original: which turn each skip names, and which records are repeats.
//!
//! Only the copy's `trim` record says where the original began and what it had seen by then, and that may come long after
//! the records in question. So a reader that has met one replays the original from that record's state, and reads again.
//! The summary keeps the result for those who begin at a checkpoint.

use std::collections::BTreeSet;

use runnel_proto::Position;
use runnel_proto::wire::Message;
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Hashes, Status, Transcript, Turn};
use crate::json::Fields;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Original {
    /// Every skip up to this record is the original's.
    pub(super) through: u64,
    /// The `seq` of each one that has met an unfinished turn, with that turn's id.
    skips: Vec<(u64, String)>,
    /// Those of the trimmed messages and stops.
    pub(super) ids: Hashes,
    pub(super) stop_keys: Hashes,
}

/// The `seq` of the latest skip that a reader has met, and that of the latest trim of another channel.
#[derive(Clone, Copy, Default)]
pub(super) struct CopySigns {
    skip: u64,
    pub trim: u64,
    /// That of the latest `end` that has met no turn. It may show that a skip has been misread.
    pub stray_end: u64,
}

/// A skip that names its turn by a position.
struct Skip {
    named: u64,
    life: Option<u64>,
    /// When the broker first stored it. Format 7 and earlier have neither this nor the life.
    time: Option<u64>,
    /// The channel for which it was written had at least so many records before it.
    behind: u64,
}

/// The `seq` of a skip that is either the original's or that of a copy in between, and would end different turns.
#[derive(Debug, PartialEq)]
pub struct UnclearSkip(pub u64);

impl Skip {
    fn in_message(message: &Message) -> Option<Skip> {
        with_record(message, "skip", |it| {
            let behind = it.get("behind").unwrap_or(0);
            let skip = Skip { named: it.get("seq")?, life: it.get("life"), time: it.get("time"), behind };
            it.get::<String>("id").is_none().then_some(skip)
        })
    }
}

/// Whether an attempt at this turn begins among the records and runs its handler, which none does after a skip.
fn runs_in(records: &[Message], id: &str) -> bool {
    let is_named = |record: &Fields| record.get::<String>("id").is_some_and(|it| it == id);
    let has_run = |end: &Fields| {
        is_named(end)
            && matches!(end.get("status"), Some(Status::Completed | Status::Postponed | Status::Waiting))
    };
    let is = |message, kind, test: &dyn Fn(&Fields) -> bool| {
        with_record(message, kind, |it| Some(test(it))) == Some(true)
    };
    records.iter().skip_while(|it| !is(it, "start", &is_named)).any(|it| is(it, "end", &has_run))
}

impl Original {
    /// Takes all the copy's records, the `last` that is [in doubt](Transcript::copy_in_doubt), and how far the copy was
    /// `committed` after they had been read.
    pub fn find_in(all: &[Message], last: usize, committed: u64) -> Result<Option<Original>, UnclearSkip> {
        Original::replay(all, last, committed).transpose()
    }

    fn replay(all: &[Message], last: usize, committed: u64) -> Option<Result<Original, UnclearSkip>> {
        let records = all.get(..last)?;
        let life = records.first()?.position?.life;
        let (trim, last_trim) = first_state(records)?;
        // A stored trim of format 7 or earlier has the ids of messages that it has kept, too.
        let ids = if trim.turns.is_empty() { trim.summary.ids.clone() } else { Hashes::default() };
        let mut found = Original { ids, stop_keys: trim.summary.stop_keys.clone(), ..Original::default() };
        let mut original = Transcript::restore(trim);
        let (start, mut copy) = (original.position, Transcript::new(life));
        copy.summary.original = Some(found.clone());
        for (message, seq) in records.iter().zip(1..) {
            if let Some(Skip { named, life: named_life, time, behind }) = Skip::in_message(message) {
                let met = original.unfinished.get(&named).map(|seq| &original.turns[seq]);
                let own = copy.unfinished.get(&named).map(|seq| &copy.turns[seq]);
                // A skip passes only the first unread message. So one of a copy's own names an earlier record, and cannot
                // have passed a turn that still goes on.
                let is_original_s = || {
                    seq < last_trim
                        || named.max(behind) >= seq
                        || met.is_some_and(|turn| turn.halt.is_none())
                        || own.is_some_and(|turn| runs_in(&all[seq as usize..], &turn.id))
                };
                // A skip commits the message that it names, which is all that gives one without a life away.
                let is_stored_elsewhere = named_life.map_or(named > committed, |it| it != life)
                    || time.is_some_and(|time| time != message.time);
                let is_copied = match named_life {
                    Some(named_life) if named_life != start.life => false,
                    _ if !is_stored_elsewhere && time.is_some() => {
                        seq < last_trim || named.max(behind) >= seq
                    }
                    _ if is_original_s() => true,
                    _ if !is_stored_elsewhere => false,
                    _ if own.is_none_or(|own| met.is_some_and(|met| met.id == own.id)) => true,
                    _ => return Some(Err(UnclearSkip(seq))),
                };
                if is_copied {
                    found.through = seq;
                    found.skips.extend(met.map(|turn| (seq, turn.id.clone())));
                    copy.summary.original = Some(found.clone());
                } else if copy.unfinished.contains(&named) {
                    break;
                }
            }
            original.apply(&moved(message, start)?);
            copy.apply(message);
        }
        copy.summary.original.map(Ok)
    }
}

fn with_record<T>(message: &Message, kind: &str, read: impl FnOnce(&Fields) -> Option<T>) -> Option<T> {
    let record = Fields::of(str::from_utf8(&message.body).ok().filter(|_| !message.is_private())?);
    (record.kind() == kind).then(|| read(&record))?
}

/// A record of the copy at its place in the original, whose last trimmed record is `start`.
fn moved(message: &Message, start: Position) -> Option<Message> {
    let position = Position::new(start.life, message.position?.seq.checked_add(start.seq)?);
    Some(Message { position: Some(position), ..message.clone() })
}

/// The original's state just before the copy's first record, and the `seq` of its last trim in the copy.
fn first_state(records: &[Message]) -> Option<(Checkpoint, u64)> {
    let (mut messages, mut trims) = (BTreeSet::new(), Vec::<(Position, u64, Checkpoint)>::new());
    for (message, seq) in records.iter().zip(1..) {
        messages.extend(with_record(message, "message", |it| it.get::<String>("id")));
        let start = with_record(message, "trim", |it| it.get::<Checkpoint>("state")?.start());
        let Some((start, trim)) =
            start.and_then(|start| Some((start, Checkpoint::find_in(&moved(message, start)?)?)))
        else {
            continue;
        };
        // The broker drops a trim's records only once they are committed, so the copy may have them still.
        let last_message = trim.summary.last_id.as_ref().and_then(|id| messages.get(id));
        let unmoved = seq + trims.last().map_or(0, |it| it.0.seq);
        if !trim.turns.is_empty() || last_message.is_none() || trim.behind >= Some(unmoved) {
            trims.push((start, seq, trim));
        }
    }
    let &(Position { life, .. }, last_trim, _) = trims.last()?;
    let (start, _, mut trim) = trims.into_iter().filter(|it| it.0.life == life).max_by_key(|it| it.0.seq)?;
    for seq in trim.queue_records().to_vec() {
        let queue = records.get(usize::try_from(seq - start.seq - 1).ok()?)?;
        trim.take_queue(&Fields::of(&String::from_utf8_lossy(&queue.body)));
    }
    Some((trim, last_trim))
}

impl Transcript {
    /// The last record that [`Original::find_in`] must judge, if this reader has read a trimmed copy from its start.
    pub fn copy_in_doubt(&self) -> Option<u64> {
        let CopySigns { skip, trim, .. } = self.copy_signs;
        (trim > 0 && self.omitted == 0).then_some(skip.max(trim))
    }

    /// Readers who begin at a checkpoint of an earlier release know of no original, and all must come to the same turns.
    pub(super) fn agree_on_original(&mut self, checkpoint: &Checkpoint) {
        if checkpoint.summary.original.is_none() {
            self.copy_signs = CopySigns::default();
        }
    }

    /// Whether the original has ignored this turn's message. A sender that has checked the id meant a new turn.
    pub(super) fn repeats_original(&self, turn: &Turn) -> bool {
        !turn.is_checked && self.summary.original.as_ref().is_some_and(|it| it.ids.contains(&turn.id))
    }

    pub(super) fn knows_stop(&self, key: &str) -> bool {
        self.summary.stop_keys.contains(key)
            || self.summary.original.as_ref().is_some_and(|it| it.stop_keys.contains(key))
    }

    /// The unfinished turn that the skip at the present position names.
    pub(super) fn skipped(&mut self, record: &Fields) -> Option<u64> {
        if let Some(id) = record.get::<String>("id") {
            return self.unfinished_ids.get(&id).copied();
        }
        let seq = self.position.seq;
        self.copy_signs.skip = seq;
        match self.summary.original.as_ref().filter(|it| seq <= it.through) {
            Some(copied) => self.unfinished_ids.get(&copied.skips.iter().find(|it| it.0 == seq)?.1).copied(),
            None => self.unfinished.get(&record.get::<u64>("seq")?).copied(),
        }
    }
}
