//! Loads as little of a conversation as its caller needs.
//!
//! It guesses how many records that takes, looks for a checkpoint from there on, and replays from that. If the result
//! is too short, it begins again four times as far back. So the cost follows what is wanted, and not what is stored.

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use runnel_client_core::{Failure, Outcome};
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::{ChannelInfo, Followed, Message};
use runnel_proto::{Code, Position};

use super::index::AT_ONCE;
use super::view::Cursor;
use super::{Conversation, GONE};
use crate::io::refused;
use crate::json::{Fields, Object};
use crate::topic::Topic;
use crate::transcript::{CHECKPOINT_EVERY, Checkpoint, Hashes, Original, Transcript, Trim, Turn};

/// A turn's message, start and end, and its share of the checkpoints.
pub(super) const RECORDS_PER_TURN: u64 = 4;
/// So many records nearly always include a checkpoint.
pub(super) const TAIL: u64 = CHECKPOINT_EVERY + 2 * RECORDS_PER_TURN;
/// A read that will stop before the conversation's end asks for this much at a time.
pub const SHORT_PAGE_BYTES: u32 = 128 << 10;
/// A conversation may be deleted or trimmed this often while one caller loads it.
const MAX_RELOADS: usize = 16;

/// Which turns a caller needs. All but `Before` also get every unfinished turn, and the summary.
#[derive(Clone, Copy)]
pub enum Want {
    All,
    Last(u64),
    /// So many ancestors of the oldest unfinished turn.
    Ancestors(u64),
    /// This turn, if it is there, and the later ones.
    From(Cursor),
    Before(Cursor, u64),
}

/// The ids that a checkpoint or a trim has put aside.
pub(super) struct Archive {
    pub ids: Hashes,
    /// Their messages came before this record.
    pub before: u64,
}

impl Want {
    pub(super) fn is_in(self, transcript: &Transcript) -> bool {
        transcript.is_whole() || self.is_met(transcript)
    }

    fn is_met(self, transcript: &Transcript) -> bool {
        match self {
            Want::All => false,
            Want::Last(count) => transcript.turns.len() as u64 >= count,
            Want::Ancestors(count) => transcript.current().is_none_or(|turn| {
                let mut line = std::iter::once(turn).chain(transcript.ancestors(turn)).zip(0..);
                line.any(|(ancestor, distance)| distance >= count || ancestor.parent.is_none())
            }),
            Want::From(cursor) => transcript.turns.range(..=cursor.position.seq).next().is_some(),
            Want::Before(cursor, count) => {
                transcript.turns.range(..cursor.position.seq).count() as u64 >= count
            }
        }
    }
}

impl Conversation {
    pub async fn loaded(topic: &Topic, name: &str, want: Want) -> Outcome<Conversation> {
        let mut conversation = Conversation::new(topic, name);
        conversation.load(want).await?;
        Ok(conversation)
    }

    pub fn has(&self, want: Want) -> bool {
        want.is_in(&self.transcript)
    }

    /// Replaces all that has been read. A conversation that does not exist is empty.
    pub async fn load(&mut self, want: Want) -> Outcome<()> {
        self.reload(want, true).await.map(drop)
    }

    /// Leaves the client's memory out, which may have results that the present token must not see. Gives its inspect.
    pub(super) async fn load_afresh(&mut self, want: Want) -> Outcome<Box<ChannelInfo>> {
        self.reload(want, false).await
    }

    async fn reload(&mut self, want: Want, may_recall: bool) -> Outcome<Box<ChannelInfo>> {
        let mut reloads = 0;
        loop {
            (self.transcript, self.output_read, self.standing) = Default::default();
            let info = self.topic.io.inspect(self.channel()).await?;
            self.generation = info.generation;
            let loaded = match may_recall {
                true => self.recall_or_load(&info, want).await,
                false => self.load_as_of(&info, want).await,
            };
            match loaded {
                Err(failure) if GONE.contains(&failure.code()) && reloads < MAX_RELOADS => reloads += 1,
                outcome => return outcome.map(|()| self.note_standing(&info)).map(|_| info),
            }
        }
    }

    pub(super) async fn load_as_of(&mut self, info: &ChannelInfo, want: Want) -> Outcome<()> {
        let Some(last) = info.last else { return Ok(()) };
        let first = info.first.unwrap_or(last.next()).seq;
        let is_before = |cursor: Cursor, seq| cursor.position.life != last.life || cursor.position.seq < seq;
        match want {
            Want::From(cursor) | Want::Before(cursor, _) if is_before(cursor, first) => {
                self.replay(first, last, Want::Last(0), None).await?;
                if is_before(cursor, self.transcript.oldest()) {
                    return Ok(());
                }
            }
            // Only the end says whether the start has been trimmed.
            Want::Before(..) => self.replay(first, last, Want::Last(0), None).await?,
            Want::All if first > 1 => self.replay(first, last, Want::Last(0), None).await?,
            _ => {}
        }
        self.replay(first, last, want, self.transcript.summary.trim).await
    }

    /// `first` and `last` are the records that the channel holds.
    async fn replay(
        &mut self,
        first: u64,
        last: Position,
        want: Want,
        mut trim: Option<Trim>,
    ) -> Outcome<()> {
        let (anchor, turns, stop) = match want {
            Want::All => (0, 0, None),
            Want::Last(count) | Want::Ancestors(count) => (last.seq, count, None),
            Want::From(cursor) => (cursor.position.seq, 0, None),
            Want::Before(cursor, count) => (cursor.position.seq, count, Some(cursor.position.seq)),
        };
        let max_bytes = stop.map_or(0, |_| SHORT_PAGE_BYTES);
        let is_done = |it: &Transcript| {
            stop.is_some_and(|seq| it.position.seq >= seq && it.current().is_none_or(|turn| turn.seq >= seq))
        };
        let mut span = turns.saturating_mul(RECORDS_PER_TURN).saturating_add(TAIL);
        // A read that stops early follows one to the end, which has looked for an original.
        let mut may_be_copy = stop.is_none();
        loop {
            let start = anchor.min(last.seq).saturating_sub(span).max(first);
            let is_from_start = start <= trim.map_or(1, |trim| trim.first);
            let page = if is_from_start {
                self.rewind(last.life, trim).await?;
                Some(self.follow(self.transcript.position, max_bytes).await?)
            } else {
                self.seek(Position::new(last.life, start - 1), first, max_bytes).await?
            };
            if let Some(page) = page {
                self.read_on(page, max_bytes, is_done).await?;
                if let Some(trim) = trim {
                    self.transcript.trim(trim);
                }
                if first > self.transcript.first() {
                    return Err(self.lost_start());
                }
                if let Some(Trim { seq, oldest: None, .. }) = self.transcript.summary.trim
                    && let Some(start) = self.checkpoint_at(seq).await?
                {
                    self.transcript.summary.trim = Some(start.as_trim(seq));
                }
                trim = self.transcript.summary.trim;
                if is_from_start && std::mem::take(&mut may_be_copy) && self.find_original().await? {
                    continue;
                }
                if is_from_start || self.has(want) {
                    return Ok(());
                }
            } else if start == first {
                return Err(self.lost_start());
            }
            span = span.saturating_mul(4);
        }
    }

    /// Says whether the records must be read again, because they have turned out to be a trimmed conversation's copy.
    async fn find_original(&mut self) -> Outcome<bool> {
        let Some(last) = self.transcript.copy_in_doubt() else { return Ok(false) };
        let (mut after, mut records) = (Position::new(self.transcript.position.life, 0), Vec::new());
        while after.seq < self.transcript.position.seq {
            let page = self.follow(after, SHORT_PAGE_BYTES).await?;
            after = page.next_after();
            records.extend(page.messages);
        }
        records.truncate(self.transcript.position.seq as usize);
        let info = self.topic.io.inspect(self.channel()).await?;
        let group = info.groups.iter().find(|group| group.name == DEFAULT);
        let committed = group.map_or(u64::MAX, |group| group.committed.unwrap_or_default().seq);
        let found = Original::find_in(&records, last as usize, committed).map_err(|skip| {
            let why = format!(
                "the conversation {:?} may be a copy of a copy, so nothing tells which turn its record {} skips; trim that skip from the source, and copy again",
                self.name, skip.0
            );
            refused(Code::BadRequest, why)
        })?;
        Ok(found.is_some()
            && std::mem::replace(&mut self.transcript.summary.original, found.clone()) != found)
    }

    /// Goes to before the first record that has not been trimmed. It keeps what is known of a copy's original.
    pub(super) async fn rewind(&mut self, life: u64, trim: Option<Trim>) -> Outcome<()> {
        let original = self.transcript.summary.original.take();
        self.transcript = Transcript::new(life);
        self.transcript.summary.original = original;
        if let Some(trim) = trim {
            let start = self.checkpoint_at(trim.seq).await?.ok_or_else(|| self.lost_start())?;
            self.restore(life, start).await?;
            self.transcript.trim(trim);
        }
        Ok(())
    }

    async fn restore(&mut self, life: u64, mut checkpoint: Checkpoint) -> Outcome<()> {
        self.transcript = Transcript::new(life);
        let reads: Vec<_> = checkpoint.queue_records().iter().map(|&seq| self.record_at(seq)).collect();
        let records: Vec<_> = stream::iter(reads).buffered(AT_ONCE).try_collect().await?;
        for record in records.iter().flatten() {
            checkpoint.take_queue(&Fields::of(&String::from_utf8_lossy(&record.body)));
        }
        self.transcript = Transcript::restore(checkpoint);
        Ok(())
    }

    /// Restores the first usable checkpoint after a position, and gives the page to go on with.
    async fn seek(
        &mut self,
        mut after: Position,
        first: u64,
        max_bytes: u32,
    ) -> Outcome<Option<Box<Followed>>> {
        let mut end = None;
        while end.is_none_or(|end| after < end) {
            let page = self.follow(after, max_bytes).await?;
            // A trim that has taken no record may be a copy's, which only a reader from an earlier state can tell.
            let usable =
                page.messages.iter().filter(|it| first > 1 || !it.body.starts_with(br#"{"type":"trim","#));
            let found = usable.filter_map(Checkpoint::find_in).find(|it| it.first() >= first);
            if let Some(checkpoint) = found {
                self.restore(after.life, checkpoint).await?;
                let needed = self.transcript.position;
                return Ok(Some(if needed < after { self.follow(needed, max_bytes).await? } else { page }));
            }
            after = page.next_after();
            end.get_or_insert(page.end.unwrap_or_default());
        }
        Ok(None)
    }

    pub(super) async fn record_at(&self, seq: u64) -> Outcome<Option<Message>> {
        let after = Position::new(self.transcript.position.life, seq.saturating_sub(1));
        Ok(self.follow(after, 1).await?.messages.into_iter().next())
    }

    pub(super) async fn checkpoint_at(&self, seq: u64) -> Outcome<Option<Checkpoint>> {
        Ok(self.record_at(seq).await?.as_ref().and_then(Checkpoint::find_in))
    }

    /// The archives that lie before a record, oldest ids first. It reads 5 kB for every 400 turns, all at once.
    pub(super) async fn archives_before(&self, end: u64) -> Outcome<Vec<Archive>> {
        let seqs = self.transcript.summary.archives.iter().filter(|&&seq| seq < end);
        let reads: Vec<_> = seqs.map(|&seq| self.record_at(seq)).collect();
        let records = try_join_all(reads).await?;
        let trimmed = records.iter().flatten().filter_map(|it| {
            let record = Fields::of(str::from_utf8(&it.body).ok()?);
            Some(Archive {
                ids: record.get("ids")?,
                before: record.get("before").unwrap_or(it.position?.seq),
            })
        });
        let later = records.iter().flatten().filter_map(|it| {
            Some(Archive { ids: Checkpoint::find_in(it)?.summary.ids, before: it.position?.seq })
        });
        Ok(trimmed.chain(later).collect())
    }

    /// Whether any turn has this id, or had it before it was trimmed.
    pub(super) async fn has_id(&self, id: &str) -> Outcome<bool> {
        let (transcript, generation) = (&self.transcript, self.generation);
        if transcript.knows(id) {
            return Ok(true);
        }
        if let Some(has_it) =
            self.with_memory(|memory, key| memory.has_archived(key, transcript, generation, id))
        {
            return Ok(has_it);
        }
        let ids = Vec::from_iter(self.archives_before(u64::MAX).await?.into_iter().map(|it| it.ids));
        let has_it = ids.iter().any(|it| it.contains(id));
        self.with_memory(|memory, key| memory.note_archived(key, transcript, generation, ids));
        Ok(has_it)
    }

    /// Whether an earlier turn has this one's id. Readers ignore only a recent id, and not every sender can look up the
    /// others. An archive of later messages may have the turn's own id.
    pub async fn is_duplicate(&self, turn: &Turn) -> Outcome<bool> {
        let has_it = |it: &Archive| it.before <= turn.seq && it.ids.contains(&turn.id);
        Ok(!turn.is_checked && turn.attempt == 0 && self.archives_before(u64::MAX).await?.iter().any(has_it))
    }

    /// The record that drops a turn, if it is a duplicate.
    pub async fn duplicate_record(&self, turn: &Turn) -> Outcome<Option<Object>> {
        if !self.is_duplicate(turn).await? {
            return Ok(None);
        }
        let earlier =
            Conversation::loaded(&self.topic, &self.name, Want::Before(self.cursor(turn), 1)).await?;
        let previous = earlier.transcript.turns.range(..turn.seq).next_back().map(|(_, it)| &it.id);
        Ok(Some(Object::of_type("duplicate").with("id", &turn.id).with("previous", previous)))
    }

    fn lost_start(&self) -> Failure {
        let (name, topic) = (&self.name, &self.topic.name);
        refused(
            Code::BadRequest,
            format!(
                "the conversation {name:?} has lost its start to the history of the topic {topic}; delete it"
            ),
        )
    }
}
