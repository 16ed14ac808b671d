//! What a conversation's records add up to. Senders, workers and watchers all read it through this module.
//!
//! A conversation's own channel has a few records for each turn. The chunks of a running turn go to a separate output
//! channel, which expires once an `end` record has repeated them, merged. So loading a conversation costs the same
//! however many chunks its answers had.
//!
//! The order of the records decides everything, an operator's skip included. Anybody who may send can store any
//! record, so one that makes no sense where it stands is ignored.

mod answer;
mod checkpoint;
mod copies;
mod cuts;
mod original;
mod place;
#[cfg(test)]
mod tests;
mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use answer::{Answer, Mark, Part};
use checkpoint::Named;
pub use checkpoint::{ARCHIVED_IDS, CHECKPOINT_EVERY, Checkpoint, Hashes, Summary, Trim};
pub use cuts::{Cutoff, Cuts};
use original::CopySigns;
pub use original::Original;
pub use place::Place;
use runnel_proto::Position;
use runnel_proto::wire::Message;
pub use turn::{Begun, Moment, Origin, Reason, Resumed, Status, Turn, Usage, Wait, size_of_message};

use crate::gaps::Since;
use crate::json::{Fields, Json};

/// The epoch of an imported turn's `start`. No loan has this token.
pub const IMPORT_EPOCH: u64 = 0;
/// A repeated stop is recognised among this many of the latest that had keys.
const MAX_STOP_KEYS: u64 = 256;
/// What an answer that is still to come counts towards its conversation's size.
const UNFINISHED_BYTES: u64 = 16 << 10;
/// A first message that is text gives its conversation a title of at most this many characters.
const TITLE_CHARACTERS: usize = 80;

/// The state of one conversation, as of `position`.
#[derive(Clone, Default)]
pub struct Transcript {
    /// The last record that has been applied. It stays 0-0 while the conversation does not exist.
    pub position: Position,
    pub summary: Summary,
    /// By their messages' `seq`. Every unfinished turn is among them.
    pub turns: BTreeMap<u64, Arc<Turn>>,
    /// The epoch of the running attempt's output, until that has been read to its end.
    pub output: Option<u64>,
    /// For each turn that an operator has skipped, the `seq` of the record that says so.
    pub skips: BTreeMap<u64, u64>,
    /// The `seq` of the latest record with which a sender has asked for room.
    pub full_seq: u64,
    /// The time of the last record.
    time: u64,
    /// The `seq` of the latest `deleted` record, and how far the conversation had been committed before it.
    deletion: Option<(u64, Option<u64>)>,
    /// Whether it was read without the right to see a step's result.
    pub lacks_results: bool,
    /// The records up to this one have not been read.
    omitted: u64,
    /// Whether no checkpoint has made up for those.
    lacks_summary: bool,
    unfinished: BTreeSet<u64>,
    unfinished_ids: BTreeMap<String, u64>,
    /// The pieces of a large answer, ahead of the record that completes them.
    pieces: Vec<Vec<Part>>,
    restoring: Option<Checkpoint>,
    copy_signs: CopySigns,
}

/// The title that a record gives, if it is a conversation's first message or a rename.
pub fn title_in(record: &Fields) -> Option<String> {
    match record.kind() {
        "title" | "trim" => given_title_in(record),
        _ => record.get::<String>("content").map(|text| text.chars().take(TITLE_CHARACTERS).collect()),
    }
}

/// The title of a rename, which a `trim` may have taken over.
pub fn given_title_in(record: &Fields) -> Option<String> {
    match record.kind() {
        "trim" => record.get::<Checkpoint>("state")?.summary.title,
        _ => record.get("title"),
    }
}

impl Transcript {
    /// Before the first record of a channel's life.
    pub fn new(life: u64) -> Transcript {
        Transcript { position: Position::new(life, 0), ..Transcript::default() }
    }

    /// One that knows nothing of the records up to `position`, so that its summary and its turns' parents are incomplete.
    pub fn after(position: Position) -> Transcript {
        Transcript {
            position,
            omitted: position.seq,
            lacks_summary: position.seq > 0,
            ..Transcript::default()
        }
    }

    /// The first record that has not been trimmed.
    pub fn first(&self) -> u64 {
        self.summary.trim.map_or(1, |trim| trim.first)
    }

    /// Changes whenever turns are removed, moved or in doubt, which no event but a snapshot can show.
    pub fn removals(&self) -> (u64, u64, u64, Option<(u64, u64)>) {
        let doubt = self.copy_in_doubt().map(|last| (last, self.copy_signs.stray_end));
        (self.first(), self.summary.duplicates, self.adopted_at(), doubt)
    }

    /// No turn whose message was before this record is left.
    pub fn oldest(&self) -> u64 {
        self.summary.trim.map_or(1, Trim::oldest)
    }

    /// Whether it was read from the conversation's start.
    pub fn is_whole(&self) -> bool {
        self.omitted < self.oldest()
    }

    pub fn unfinished(&self) -> impl Iterator<Item = &Turn> {
        self.unfinished.iter().map(|seq| &*self.turns[seq])
    }

    /// The oldest unfinished turn, which is the only one that may run.
    pub fn current(&self) -> Option<&Turn> {
        self.unfinished().next()
    }

    pub fn current_mut(&mut self) -> Option<&mut Turn> {
        self.turns.get_mut(self.unfinished.first()?).map(Arc::make_mut)
    }

    pub fn find(&self, id: &str) -> Option<&Turn> {
        self.turns.values().rev().find(|turn| turn.id == id).map(|turn| &**turn)
    }

    /// A turn's parent, that one's parent and so on, as far as they have been read.
    pub fn ancestors<'a>(&'a self, turn: &'a Turn) -> impl Iterator<Item = &'a Turn> {
        let mut earlier = self.turns.range(..turn.seq).rev().map(|(_, turn)| &**turn);
        let parent_of =
            move |child: &&Turn| child.parent.as_ref().and_then(|id| earlier.find(|it| it.id == *id));
        std::iter::successors(Some(turn), parent_of).skip(1)
    }

    /// About how many bytes of memory a reader of the whole conversation needs.
    pub fn size(&self) -> u64 {
        let unfinished = self.unfinished().map(|turn| UNFINISHED_BYTES + turn.answer.bytes() as u64).sum();
        self.summary
            .size
            .saturating_sub(self.summary.trim.map_or(0, |trim| trim.size))
            .saturating_add(unfinished)
    }

    /// About how much memory it takes itself, with the ids of all its turns.
    pub fn bytes(&self) -> usize {
        let of_turn = |turn: &Arc<Turn>| {
            let values = turn.steps.values().chain(turn.replies.values()).chain([&turn.content]);
            let texts = values.map(Json::get).chain(turn.headers.values().map(String::as_str));
            2 * turn::TURN_BYTES + turn.answer.bytes() + texts.map(str::len).sum::<usize>()
        };
        8 * self.summary.count.min(1 << 24) as usize + self.turns.values().map(of_turn).sum::<usize>()
    }

    /// About how much a record adds to [`Transcript::bytes`].
    pub fn bytes_of(message: &Message) -> usize {
        turn::TURN_BYTES + runnel_proto::limits::message_bytes(&message.body, &message.headers)
    }

    /// A copy with only the turns from the oldest unfinished one on, which is enough to check a message.
    pub fn for_sender(&self) -> Transcript {
        let oldest = self.current().map_or(self.position.seq + 1, |turn| turn.seq);
        Transcript {
            position: self.position,
            summary: self.summary.clone(),
            turns: self.turns.range(oldest..).map(|(&seq, turn)| (seq, turn.clone())).collect(),
            omitted: oldest - 1,
            unfinished: self.unfinished.clone(),
            unfinished_ids: self.unfinished_ids.clone(),
            ..Transcript::default()
        }
    }

    /// The most that [`Transcript::size`] can be for so many records with so many bytes. A JSON value takes at least two.
    pub fn most_size(records: u64, uncommitted: u64, bytes: u64) -> u64 {
        let overhead = records * turn::TURN_BYTES as u64 + uncommitted * UNFINISHED_BYTES;
        bytes.saturating_mul(1 + turn::VALUE_BYTES as u64 / 2).saturating_add(overhead)
    }

    /// Whether the last record is a deletion's. Anybody can store one, so it counts only if the channel is closed too.
    pub fn ends_with_deletion(&self) -> bool {
        self.deletion.is_some_and(|(seq, _)| seq == self.position.seq)
    }

    /// What the last record says, if that is a deletion's.
    pub fn committed_before_deletion(&self) -> Option<u64> {
        self.deletion.filter(|_| self.ends_with_deletion())?.1
    }

    /// Ends every unfinished turn at the last record's time, as a deletion does.
    pub fn stop_all(&mut self) {
        for seq in self.unfinished.clone() {
            let turn = self.turn_mut(seq);
            let status = turn.halt.unwrap_or(Status::Stopped);
            turn.error = (status == Status::Failed).then(Reason::skipped);
            self.finish(seq, status, self.time);
            self.drop_if_half_imported(seq);
        }
    }

    /// Frees the turns before the oldest unfinished one, and counts them.
    pub fn forget_finished(&mut self) -> usize {
        let kept = self.turns.split_off(self.unfinished.first().unwrap_or(&u64::MAX));
        std::mem::replace(&mut self.turns, kept).len()
    }

    /// Applies a record of the conversation's channel, unless it has been applied. Gives the turns that it has changed.
    pub fn apply(&mut self, message: &Message) -> Vec<u64> {
        let mut changed = Vec::new();
        if let Some(position) = message.position.filter(|&position| position > self.position) {
            (self.position, self.time) = (position, message.time);
            let body = String::from_utf8_lossy(&message.body);
            self.restoring.take_if(|checkpoint| checkpoint.seq < position.seq);
            match self.restoring {
                Some(_) => self.restore_turn(message, &body),
                None => self.apply_record(message, &Fields::of(&body), &mut changed),
            };
            changed.retain(|&seq| !self.drop_if_half_imported(seq));
        }
        changed
    }

    fn restore_turn(&mut self, message: &Message, body: &str) -> Option<()> {
        let all = &self.restoring.as_ref()?.turns;
        let named = all[all.binary_search_by_key(&self.position.seq, |turn| turn.seq).ok()?].clone();
        let turn = Turn::of(message, &Fields::of(body), named.parent.clone())?;
        let Named { status, halt, ended_at, error, .. } = named;
        self.insert(Turn { status, halt, ended_at, error, ..turn });
        Some(())
    }

    fn insert(&mut self, turn: Turn) {
        if turn.ended_at.is_none() {
            self.unfinished.insert(turn.seq);
            self.unfinished_ids.insert(turn.id.clone(), turn.seq);
        }
        self.turns.insert(turn.seq, Arc::new(turn));
    }

    fn turn_mut(&mut self, seq: u64) -> &mut Turn {
        Arc::make_mut(self.turns.get_mut(&seq).expect("the turn has just been found"))
    }

    /// Gives nothing if the record is ignored.
    fn apply_record(&mut self, message: &Message, record: &Fields, changed: &mut Vec<u64>) -> Option<()> {
        let (time, id) = (message.time, record.get::<String>("id"));
        let named = id.as_ref().and_then(|id| self.unfinished_ids.get(id)).copied();
        let current = named.filter(|seq| self.unfinished.first() == Some(seq));
        self.summary.defers |= record.is_true("defers") && !message.is_private();
        match record.kind() {
            // Some readers cannot see it, and all must come to the same turns.
            kind if kind != "step" && message.is_private() => {}
            "message" => self.add_turn(message, record, changed)?,
            "interrupt" => self.interrupt(named?, time, changed),
            "stop" => {
                if let Some(key) = record.get::<String>("key") {
                    (!self.knows_stop(&key)).then_some(())?;
                    self.summary.stop_keys.push(&key);
                    self.summary.stop_keys.keep_latest(MAX_STOP_KEYS);
                }
                let seq = match record.raw("id") {
                    None | Some("null") => {
                        self.unfinished()
                            .find(|turn| turn.halt.is_none() || !record.is_true("unstopped"))?
                            .seq
                    }
                    Some(_) => named?,
                };
                changed.extend(self.halt(seq, Status::Stopped, time));
            }
            "skip" => {
                self.skips.insert(record.get("seq").unwrap_or(0), self.position.seq);
                let seq = self.skipped(record)?;
                changed.extend(self.halt(seq, Status::Failed, time));
            }
            "piece" => {
                self.pieces.truncate(record.get("index")?);
                self.pieces.push(Part::all_in(record));
            }
            "start" => {
                let seq = current.or_else(|| self.adopt(message, record))?;
                changed.push(self.start(seq, record, time)?);
            }
            "end" if record.get::<u64>("life").is_some_and(|life| life != self.position.life) => {}
            "end" => match current {
                Some(seq) => changed.push(self.end(seq, record, time)?),
                // Stored conversations have this where a skip that left no record had come before a tentative stop.
                None if record.raw("life").is_some() => {
                    let seq =
                        self.find(&id?).filter(|turn| turn.attempt == 0 && turn.ended_at.is_some())?.seq;
                    self.turn_mut(seq).status = Status::Failed;
                    changed.push(seq);
                }
                None => self.copy_signs.stray_end = self.position.seq,
            },
            "begin" => {
                // A worker reads its own `begin` back, and does not run the step if a stop has come first.
                let is_running = |turn: &&mut Turn| turn.status == Status::Running && turn.halt.is_none();
                Some(self.turn_mut(current?)).filter(is_running)?.note_step(record.get("name")?, false);
            }
            "step" => {
                self.lacks_results |= id.is_none();
                let turn = Some(self.turn_mut(current?)).filter(|turn| turn.status == Status::Running)?;
                turn.steps.entry(record.get("name")?).or_insert(record.get("result")?);
                turn.note_step(record.get("name")?, true);
                turn.take_usage(record);
            }
            "usage" if record.get("epoch") == Some(self.summary.epoch) => {
                let turn = Some(self.turn_mut(current?)).filter(|turn| turn.status == Status::Running)?;
                turn.take_usage(record);
                turn.awaits_usage = Some(record.is_true("more") && turn.awaits_usage != Some(false));
            }
            "reply" => changed.push(self.reply(current?, record, time)?),
            "replied" if self.output == Some(IMPORT_EPOCH) => {
                let value: Json = record.get("value")?;
                let size = self.summary.size.saturating_add(size_of_message(&value, value.get().len()));
                self.turn_mut(current?).replies.insert(record.get("name")?, value);
                self.summary.size = size;
            }
            "duplicate" => self.drop_duplicate(current?, record.get("previous"))?,
            "shared" => self.turn_mut(current?).note_company(record.get("failures")?, true),
            "deleted" => self.deletion = Some((self.position.seq, record.get("committed"))),
            "copied" => self.summary.place = record.get("place").or(self.summary.place),
            "full" => self.full_seq = self.position.seq,
            "title" => self.summary.title_seq = self.position.seq,
            "ids" if record.get("life") == Some(self.position.life) => {
                self.summary.archives.push(self.position.seq)
            }
            "checkpoint" => self.apply_checkpoint(&Checkpoint::find_in(message)?),
            "trim" => self.apply_trim(message, record),
            _ => {}
        }
        Some(())
    }

    fn add_turn(&mut self, message: &Message, record: &Fields, changed: &mut Vec<u64>) -> Option<()> {
        if record.is_true("checked") {
            self.summary.last_checked = self.position.seq;
        }
        // An earlier release's checkpoint keeps the id of a half-imported turn, which readers from the start have dropped.
        let is_new =
            |id: &str| !self.knows(id) || record.is_true("again") && !self.unfinished_ids.contains_key(id);
        let turn = Turn::of(message, record, self.summary.last_id.clone())
            .filter(|turn| is_new(&turn.id) && !self.repeats_original(turn))?;
        if turn.interrupts && !self.is_in_doubt(&turn) {
            self.interrupt(turn.seq, message.time, changed);
        }
        self.count_turn(&turn);
        changed.push(turn.seq);
        self.insert(turn);
        Some(())
    }

    fn count_turn(&mut self, turn: &Turn) {
        let summary = &mut self.summary;
        summary.ids.push(&turn.id);
        if summary.count == 0 {
            summary.first_time = turn.created_at;
        }
        (summary.count, summary.size) =
            (summary.count.saturating_add(1), summary.size.saturating_add(turn.size));
        (summary.last_id, summary.last_time) = (Some(turn.id.clone()), turn.created_at);
        if summary.title_seq == 0 {
            summary.title_seq = turn.seq;
        }
    }

    /// Whether only a worker can say that it is no repeat of an archived turn. Until then it neither interrupts nor ends.
    fn is_in_doubt(&self, turn: &Turn) -> bool {
        self.summary.defers && !turn.is_checked && turn.attempt == 0
    }

    /// Stops the unfinished turns before this one.
    fn interrupt(&mut self, by: u64, time: u64, changed: &mut Vec<u64>) {
        for seq in Vec::from_iter(self.unfinished.range(..by).copied()) {
            changed.extend(self.halt(seq, Status::Interrupted, time));
        }
    }

    /// The turns whose interrupt has yet to act.
    pub fn deferred_interrupts(&self) -> impl Iterator<Item = &Turn> {
        self.unfinished().skip_while(|turn| turn.halt.is_some()).skip(1).filter(|turn| turn.interrupts)
    }

    /// Removes a turn whose id an archived one has, as if its message had been ignored. `previous` is the turn before it.
    fn drop_duplicate(&mut self, seq: u64, previous: Option<String>) -> Option<()> {
        (self.turns[&seq].attempt == 0).then_some(())?;
        self.drop_turn(seq, previous).map(drop)
    }

    /// Removes a turn that has ended before its import did, and forgets its id, so that a repeat stores it whole.
    fn drop_if_half_imported(&mut self, seq: u64) -> bool {
        let Some(turn) = self.turns.get(&seq) else { return true };
        let is_half = turn.is_importing && turn.ended_at.is_some();
        if is_half && let Some(turn) = self.drop_turn(seq, turn.parent.clone()) {
            self.summary.ids.remove(&turn.id);
            self.summary.count = self.summary.count.saturating_sub(1);
        }
        is_half
    }

    fn drop_turn(&mut self, seq: u64, previous: Option<String>) -> Option<Arc<Turn>> {
        let turn = self.turns.remove(&seq)?;
        self.unfinished.remove(&seq);
        self.unfinished_ids.remove(&turn.id);
        let summary = &mut self.summary;
        (summary.duplicates, summary.size) =
            (summary.duplicates.saturating_add(1), summary.size.saturating_sub(turn.size));
        match self.turns.range_mut(seq..).next() {
            Some((_, next)) if next.parent.as_ref() == Some(&turn.id) => {
                Arc::make_mut(next).parent = previous
            }
            Some(_) => {}
            None => summary.last_id = previous,
        }
        Some(turn)
    }

    /// Whether readers would ignore a message with this id. Senders also look in the archives.
    pub fn knows(&self, id: &str) -> bool {
        self.unfinished_ids.contains_key(id) || self.summary.ids.contains(id)
    }

    fn start(&mut self, seq: u64, record: &Fields, time: u64) -> Option<u64> {
        // A stop has come first, and only a doubt has kept the turn from ending.
        (self.turns[&seq].attempt > 0 || self.turns[&seq].halt.is_none()).then_some(())?;
        self.summary.epoch = record.get("epoch")?;
        self.output = Some(self.summary.epoch);
        let is_of_import = self.summary.epoch == IMPORT_EPOCH;
        let turn = self.record_answer(seq, record);
        if turn.status == Status::Running && turn.cut_off.as_ref().is_none_or(|it| !it.outdoes(&turn.answer))
        {
            turn.cut_off = Some(turn.answer.clone());
        }
        (turn.status, turn.resumed, turn.until) = (Status::Running, None, None);
        // Otherwise a sender could have a turn answered that then vanishes, and is never billed.
        turn.is_importing &= is_of_import;
        if let Some(content) = record.get::<Json>("content").filter(|_| turn.attempt == 0) {
            if turn.content == Json::null() {
                turn.content = content.clone();
            }
            turn.is_repeated = turn.content == content;
        }
        if let Some(parent) = record.get("parent") {
            turn.parent = parent;
        }
        (turn.attempt, turn.interrupts, turn.awaits_usage) = (turn.attempt + 1, false, None);
        if let Some(failures) = record.get("failures") {
            turn.note_company(failures, record.is_true("shared"));
        }
        turn.started_at.get_or_insert(time);
        if let Some(unanswered) = turn.wait.take() {
            turn.replies.insert(unanswered.name, Json::null());
        }
        Some(seq)
    }

    fn end(&mut self, seq: u64, record: &Fields, time: u64) -> Option<u64> {
        let status = record.get("status").filter(|it| !matches!(it, Status::Queued | Status::Running))?;
        let is_pause = matches!(status, Status::Postponed | Status::Waiting);
        (!is_pause || self.turns[&seq].attempt > 0).then_some(())?;
        self.output = None;
        let turn = self.record_answer(seq, record);
        (turn.status, turn.resumed, turn.error) = (status, record.get("resumed"), record.get("error"));
        (turn.until, turn.wait) = (record.get("until"), record.get("wait"));
        // An attempt that is postponed before it has written anything has withdrawn nothing.
        turn.cut_off.take_if(|earlier| status != Status::Postponed || *earlier != turn.answer);
        turn.is_time_of_day = record.is_true("time_of_day");
        (turn.since, turn.paused_at) = (record.get("since").unwrap_or(Since::at(time)), time);
        match turn.halt {
            Some(halt) if is_pause => _ = self.halt(seq, halt, time),
            None if is_pause => {}
            _ => self.finish(seq, status, time),
        }
        if let Some(origin) = record.get("imported").filter(|_| !is_pause) {
            self.take_origin(seq, origin);
        }
        Some(seq)
    }

    fn take_origin(&mut self, seq: u64, Origin { attempt, created_at, started_at, ended_at }: Origin) {
        let turn = self.turn_mut(seq);
        (turn.attempt, turn.is_imported, turn.is_importing) = (attempt, true, false);
        (turn.created_at, turn.started_at, turn.ended_at) = (created_at, started_at, Some(ended_at));
        if self.turns.keys().next_back() == Some(&seq) {
            self.summary.last_time = created_at;
        }
    }

    /// Takes the answer and the usage from a `start` or an `end`.
    fn record_answer(&mut self, seq: u64, record: &Fields) -> &mut Turn {
        let mut pieces = std::mem::take(&mut self.pieces);
        pieces.truncate(record.get("pieces").unwrap_or(0));
        let turn = self.turn_mut(seq);
        turn.answer.truncate(if record.is_true("keeps") { turn.recorded } else { Mark::default() });
        for part in pieces.into_iter().flatten().chain(Part::all_in(record)) {
            turn.answer.push(part);
        }
        turn.recorded = turn.answer.mark();
        (turn.usage, turn.usage_version) = (record.get("usage").unwrap_or_default(), 0);
        turn
    }

    /// A reply that comes after the timeout counts as none, even if no server has noticed the timeout yet.
    fn reply(&mut self, seq: u64, record: &Fields, time: u64) -> Option<u64> {
        let (name, value): (String, Json) = (record.get("name")?, record.get("value")?);
        let (size, turn) = (size_of_message(&value, value.get().len()), self.turn_mut(seq));
        turn.wait.take_if(|wait| wait.name == name)?;
        // Only its writer could ask the shard about gaps.
        let now = Moment { time, lead: record.get("lead").unwrap_or(0), put_off: 0 };
        let is_in_time = record.is_true("in_time") || turn.delay(now) > 0;
        turn.replies.insert(name, if is_in_time { value } else { Json::null() });
        (turn.status, turn.until) = (Status::Queued, None);
        self.summary.size = self.summary.size.saturating_add(size);
        Some(seq)
    }

    /// A turn that is not running ends at once. A running one, or one in doubt, ends when a worker records that.
    fn halt(&mut self, seq: u64, status: Status, time: u64) -> Option<u64> {
        let is_in_doubt = self.is_in_doubt(&self.turns[&seq]);
        let turn = self.turn_mut(seq);
        if turn.status == Status::Running || is_in_doubt {
            turn.halt.is_none().then(|| turn.halt = Some(status))?;
        } else {
            turn.error = (status == Status::Failed).then(Reason::skipped);
            self.finish(seq, status, time);
        }
        Some(seq)
    }

    fn finish(&mut self, seq: u64, status: Status, time: u64) {
        let turn = self.turn_mut(seq);
        (turn.status, turn.ended_at) = (status, Some(time));
        (turn.halt, turn.until, turn.wait, turn.cut_off) = Default::default();
        let bytes = turn.keep_only_results() + turn.keep_begun_if_cut_short() + turn.answer.bytes();
        let turn = &self.turns[&seq];
        self.summary.size = self.summary.size.saturating_add(bytes as u64);
        self.unfinished.remove(&seq);
        self.unfinished_ids.remove(&turn.id);
    }
}
