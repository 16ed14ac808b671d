//! What a worker does with the loan of a conversation: one attempt at its oldest unfinished turn.
//!
//! An earlier worker may be only frozen, so it is fenced twice. Its output channel is closed before it is read, and
//! its records are refused, because each worker writes as a producer whose epoch is its loan's token.
//!
//! The committed position stays just before the message of the oldest unfinished turn. So the pool lends a
//! conversation exactly while it has work, and the first unread message is always the one being answered.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::sync::Mutex;
use std::task::Poll;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::{BoxFuture, OptionFuture, join, ready};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use runnel_client_core::{Failure, HoldOperation, Instant, Outcome, Suspension};
use runnel_proto::limits::LOAN_PRODUCER;
use runnel_proto::name::TURNS_INDEX;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::{Append, Effects, Message, Producer, Send as Outgoing, effects};
use runnel_proto::{Code, Position};

use super::attempt::{CLEANUP, Handler, LAST_WORD};
use super::draft::{Ending, piece_bytes};
use super::pieces::Pieces;
use super::suspects::Suspicion;
use super::{Server, outputs};
use crate::conversation::writes::MAX_RACES;
use crate::conversation::{Conversation, RECALL_PATIENCE, Want, index, removal};
use crate::feed::{Feed, deletion};
use crate::gaps::Since;
use crate::io::{Event, Loan, outgoing, race, refused, unless};
use crate::json::Object;
use crate::patience::{Patience, is_setback};
use crate::topic::Topic;
use crate::transcript::{Answer, CHECKPOINT_EVERY, Mark, Moment, Status, Transcript, Turn, Usage};
use crate::watched::lock;

/// These errors mean that the turn has passed to another worker, or that a shard was out of reach. They are not the
/// message's fault, so the loan is given back without being failed.
const HANDOVERS: &[Code] = &[
    Code::Displaced,
    Code::StaleEpoch,
    Code::HoldLost,
    Code::LoanEnded,
    Code::LoanOverrun,
    Code::Unavailable,
    Code::Deadline,
    Code::Closed,
];
const SETBACK: Duration = Duration::from_secs(1);

/// Keeps a loan alive.
pub(super) struct Pulse<'a> {
    loan: &'a Loan,
    deadline: Duration,
    last_beat: Mutex<Instant>,
}

impl Pulse<'_> {
    /// A freeze has lost the loan, and the broker would take a late call to show that there was none.
    fn was_frozen(&self) -> bool {
        self.loan.io.now() - *lock(&self.last_beat) >= self.deadline
    }

    /// Waits for no answer. One that is held up would silence this worker, which would pass for frozen.
    async fn keep_beating(&self) -> Outcome<()> {
        let mut extensions = FuturesUnordered::new();
        loop {
            let mut pause = self.loan.io.sleep(self.deadline / 4);
            poll_fn(|context| {
                while let Poll::Ready(Some(outcome)) = extensions.poll_next_unpin(context) {
                    match outcome {
                        // The next beat repeats it.
                        Err(Failure::Refused(error))
                            if error.is_transient() && !HANDOVERS.contains(&error.code()) => {}
                        outcome => drop(outcome?),
                    }
                }
                pause.poll_unpin(context).map(Outcome::Ok)
            })
            .await?;
            if !self.was_frozen() {
                extensions.push(self.loan.call(HoldOperation::Extend(self.deadline)));
            }
            *lock(&self.last_beat) = self.loan.io.now();
        }
    }

    /// Asks the broker whether the loan is still this worker's.
    pub async fn confirm(&self) -> Outcome<()> {
        if self.was_frozen() {
            // The broker's word that the loan is lost is about to be read.
            let lost = self.loan.news_after(Position::new(u64::MAX, 0));
            self.loan.io.within(self.deadline / 4, lost).await.transpose()?;
        }
        Patience::new(&self.loan.io)
            .repeat(|| self.loan.call(HoldOperation::Extend(self.deadline)))
            .await
            .map(drop)
    }
}

pub(super) struct Worker<'a> {
    pub server: &'a Server,
    pub loan: &'a Loan,
    pub pulse: &'a Pulse<'a>,
    pub conversation: Conversation,
    pub committed: Position,
    pub max_record_bytes: usize,
    /// The outputs that this worker has created or closed, by their epochs, each with its last position.
    pub outputs: BTreeMap<u64, Position>,
    /// The turns whose interrupt must not act, since an archived turn has their id.
    pub duplicates: BTreeSet<u64>,
    pub handler: Option<Handler<'a>>,
    /// Whether the handler was another process, and has died.
    pub has_handler_died: bool,
    suspicion: Option<Suspicion>,
    pub next_seq: u64,
    /// Whether this worker has appended a `start` or an `end`, which has the answer of every earlier output.
    has_recorded_answer: bool,
    /// Whether its own records get the broker's times, and not estimates. Every report of a turn must have the same.
    is_exact: bool,
    /// The `seq` of the last turn that this worker has reported to the feed.
    reported: u64,
    /// The same for the record of a trim.
    reported_trim: u64,
    /// Whether the transcript is from the client's memory, and the broker has yet to confirm it.
    is_unconfirmed: bool,
}

pub(super) async fn run(server: &Server, loan: Loan) {
    let (topic, name) = (&server.topic, loan.name.clone());
    let pulse = Pulse { loan: &loan, deadline: server.deadline(), last_beat: Mutex::new(topic.io.now()) };
    let mut worker = Worker {
        server,
        loan: &loan,
        pulse: &pulse,
        conversation: Conversation::new(topic, &name),
        committed: loan.held.committed,
        max_record_bytes: 0,
        outputs: BTreeMap::new(),
        duplicates: BTreeSet::new(),
        handler: None,
        has_handler_died: false,
        suspicion: None,
        next_seq: 0,
        has_recorded_answer: false,
        is_exact: false,
        reported: 0,
        reported_trim: loan.held.committed.seq,
        is_unconfirmed: false,
    };
    let left = || Err(refused(Code::Closed, "the server is stopping"));
    let leaving = server.is_leaving.until(|is_leaving| is_leaving.then(left));
    let outcome = race(worker.work_unless_deleted(), race(pulse.keep_beating(), leaving)).await;
    worker.abandon_attempt().await;
    if let Err(failure) = outcome {
        return worker.give_up(failure).await;
    }
    // A turn can end without an answer, as by a stop while it waits, and may have kept old ones from their trim.
    let mut lent_turns = worker.conversation.transcript.turns.range(loan.held.committed.seq + 1..);
    let has_ended_turn = lent_turns.any(|(_, turn)| turn.ended_at.is_some());
    // A trim's own records bring a loan too, so one that fails halfway would otherwise repeat without end.
    let keep = server.settings.keep.filter(|_| worker.has_recorded_answer || has_ended_turn);
    drop(worker);
    drop(loan);
    trim(topic, &name, keep).await;
}

async fn trim(topic: &Topic, name: &str, keep: Option<u64>) {
    if let Some(keep) = keep
        && let Err(failure) = removal::trim(topic.clone(), name.to_owned(), keep).await
    {
        tracing::warn!("could not trim the conversation {name:?}: {failure}");
    }
}

impl Worker<'_> {
    pub(super) fn token(&self) -> u64 {
        self.loan.held.token.0
    }

    async fn work_unless_deleted(&mut self) -> Outcome<()> {
        let failure = match self.work().await {
            Err(failure) if failure.code() == Code::ChannelClosed => failure,
            outcome => return outcome,
        };
        self.wind_up().await;
        match Box::pin(deletion::outlast(&self.server.topic, &self.loan.name, true)).await? {
            true => Err(refused(Code::LoanEnded, "the conversation has been deleted")),
            false => Err(failure),
        }
    }

    /// Is refused with `CHANNEL_CLOSED` if the records end with a deletion's point of no return.
    pub(super) async fn heed_deletion(&self) -> Outcome<()> {
        let Conversation { topic, transcript, .. } = &self.conversation;
        if transcript.ends_with_deletion() {
            let info = topic.io.inspect(self.conversation.channel()).await?;
            if deletion::is_closed(&info) || info.last.is_none_or(|it| it.life != transcript.position.life) {
                return Err(refused(Code::ChannelClosed, "the conversation is being deleted"));
            }
        }
        Ok(())
    }

    async fn work(&mut self) -> Outcome<()> {
        let (topic, name) = (&self.server.topic, &self.loan.name);
        if name.ends_with(TURNS_INDEX) {
            // Somebody has sent to an index as if it were a conversation.
            let last = topic.io.inspect(topic.channel(name)).await?.last.unwrap_or_default();
            return self.loan.call(HoldOperation::Commit(last)).await.map(drop);
        }
        self.max_record_bytes = topic.max_record_bytes().await?;
        self.is_exact = Feed::of(topic).await?.is_some();
        let started = self.start_from_memory().await?;
        if started.is_none() {
            self.load().await?;
        }
        // A sender lists its message only if it may, if it lives, and if the index is in reach.
        let transcript = &self.conversation.transcript;
        let latest = transcript.turns.keys().last().map_or(0, |&seq| seq).max(transcript.summary.title_seq);
        let listing = self.conversation.listing();
        let mut listed = if latest > self.committed.seq { self.list() } else { None };
        if listed.is_some() {
            let previous = transcript.turns.range(..=self.committed.seq).next_back();
            let (own, name, previous) =
                (topic.clone(), name.clone(), previous.map_or(0, |(_, it)| it.created_at));
            topic.io.spawn(async move { _ = index::compact_if_old(&own, &name, previous).await });
        }
        let started = if started.is_some() { started } else { self.start().await? };
        if let Some(turn) = &started {
            self.answer(turn).await?;
            self.wind_up().await;
        }
        // A record that it has not heard of stays uncommitted, and so brings another loan.
        let Transcript { position, .. } = self.conversation.transcript;
        let is_idle = self.conversation.transcript.current().is_none()
            && self.loan.deliveries.with(|it| it.last <= position);
        let caught_up = if is_idle { Ok(()) } else { self.conversation.catch_up().await };
        if caught_up.is_ok() && self.conversation.listing() != listing {
            listed = self.list();
        }
        let release = self.prepare_release(listed).await;
        let commit = async {
            caught_up?;
            self.checkpoint().await?;
            self.commit_and_suspend().await
        };
        join(release, commit).await.1
    }

    async fn load(&mut self) -> Outcome<()> {
        let Server { topic, settings, .. } = self.server;
        self.conversation.load(Want::Ancestors(settings.history.unwrap_or(0))).await?;
        if self.conversation.transcript.position.life != self.committed.life {
            return Err(refused(Code::LoanEnded, "the conversation has been deleted"));
        }
        self.heed_deletion().await?;
        // The sender that has asked for room waits for the commit.
        if self.conversation.transcript.full_seq > self.committed.seq {
            trim(topic, &self.loan.name, settings.keep).await;
        }
        Ok(())
    }

    /// Starts a turn without a load, if its message is the loan's only record, and the client remembers what came before.
    /// Nothing has to be committed, closed or looked up then. So the `start` is the first act that depends on what is
    /// remembered, and its conditions have the broker confirm that.
    async fn start_from_memory(&mut self) -> Outcome<Option<Turn>> {
        let (topic, message, token) = (&self.server.topic, self.committed.next(), self.token());
        if self.failures() > 0 || !topic.io.knows_time() || !topic.keeps_history().await {
            return Ok(None);
        }
        topic.io.within(RECALL_PATIENCE, self.loan.news_after(self.committed)).await.transpose()?;
        let is_plain = |it: &Transcript| {
            let is_new = |turn: &Turn| turn.seq == message.seq && turn.attempt == 0 && turn.is_checked;
            it.position == message && it.summary.epoch <= token && it.current().is_some_and(is_new)
        };
        if !self.conversation.recall(|entry| is_plain(&entry.transcript).then(|| entry.transcript.clone())) {
            return Ok(None);
        }
        self.is_unconfirmed = true;
        let started = self.start().await;
        if std::mem::take(&mut self.is_unconfirmed) && started.is_err() {
            let (own, name) = (topic.clone(), self.loan.name.clone());
            topic.io.spawn(async move { _ = index::relist(&own, &name).await });
        }
        started
    }

    /// Gives the work that releases the outputs. The conversation's next turn does not wait long for an index that is out of reach.
    async fn prepare_release(&self, mut listed: Option<oneshot::Receiver<()>>) -> BoxFuture<'static, ()> {
        let (topic, io) = (&self.server.topic, self.loan.io.clone());
        // Without a record of this worker's, its own output has no chunks.
        let unneeded =
            self.outputs.iter().filter(|&(&epoch, _)| self.has_recorded_answer || epoch == self.token());
        let unneeded: Vec<_> =
            unneeded.map(|(&epoch, &last)| (topic.output(&self.loan.name, epoch), last)).collect();
        let is_listed = io.within(index::PATIENCE, OptionFuture::from(listed.as_mut())).await.is_some();
        let release = async move {
            for (output, last) in unneeded {
                outputs::release(&io, output, last).await;
            }
        };
        let Some(listed) = listed.filter(|_| !is_listed) else { return release.boxed() };
        // A server that is draining waits for its workers, and for nothing in the background.
        let Some((reminder, last)) = outputs::create_reminder(topic, &self.loan.name, self.token()).await
        else {
            topic.io.spawn(listed.then(|_| release));
            return ready(()).boxed();
        };
        let io = topic.io.clone();
        topic.io.spawn(listed.then(move |_| async move { outputs::release(&io, reminder, last).await }));
        release.boxed()
    }

    async fn wind_up(&mut self) {
        if let Some(mut handler) = self.handler.take() {
            handler.wind_up().await;
        }
    }

    fn list(&self) -> Option<oneshot::Receiver<()>> {
        let (conversation, listing) = (&self.conversation, self.conversation.listing()?);
        // A sender's entry has the title of its moment.
        let latest =
            conversation.transcript.turns.values().next_back().filter(|it| it.seq >= listing.title.seq);
        let by_sender = latest.map(|turn| conversation.cursor(turn)).and_then(|message| {
            conversation
                .with_memory(|memory, key| memory.listing_of(key, message.position, message.generation))
        });
        Some(listing.keep_writing(&self.server.topic, &self.loan.name, by_sender))
    }

    /// The present, for the current turn.
    async fn moment(&self) -> Outcome<Moment> {
        let (io, conversation) = (&self.server.topic.io, &self.conversation);
        match conversation.transcript.current().filter(|turn| turn.until.is_some()) {
            Some(turn) => Patience::new(io).repeat(|| conversation.moment_for(turn)).await,
            None => Ok(io.moment()),
        }
    }

    /// How many attempts at the current turn the broker has counted as failed.
    pub(super) fn failures(&self) -> u32 {
        // A commit clears the broker's count, which then belonged to an earlier record.
        if self.committed == self.loan.held.committed { self.loan.held.paused.attempts } else { 0 }
    }

    /// Takes the current turn over from any earlier worker. Gives it if the handler is to run.
    async fn start(&mut self) -> Outcome<Option<Turn>> {
        let (topic, name, token) = (&self.server.topic, &self.loan.name, self.token());
        let (mut races, mut foreign_epoch) = (0, 0);
        let given_up_at = topic.io.now() + CLEANUP + LAST_WORD;
        loop {
            self.await_last_usage(given_up_at).await?;
            self.settle_interrupts().await?;
            let (transcript, now) = (&self.conversation.transcript, self.moment().await?);
            if transcript.current().is_none_or(|turn| turn.delay(now) > 0) {
                return Ok(None);
            }
            let epoch = transcript.summary.epoch;
            if epoch > token && epoch != foreign_epoch {
                // That is a later worker's, or else the records are a copy from a shard with higher tokens. The
                // broker refuses this record in the first case, so no later worker's output is closed.
                self.record(Object::of_type("wake"), Append::default()).await?;
                foreign_epoch = epoch;
                continue;
            }
            self.commit().await?;
            if let Some(epoch) = self.conversation.transcript.output {
                self.outputs
                    .insert(epoch, outputs::close(&topic.io, topic.output(name, epoch), Mode::Any).await?);
                self.conversation.catch_up_output().await?;
            }
            let position = self.conversation.transcript.position;
            let Some(turn) = self.conversation.transcript.current().cloned() else { return Ok(None) };
            match self.conversation.duplicate_record(&turn).await {
                Ok(None) => {}
                Ok(Some(record)) => return self.record(record, Append::default()).await.map(|()| None),
                Err(failure) => {
                    self.pass_trim(failure).await?;
                    continue;
                }
            }
            // Workers never commit an unfinished turn's message, so somebody has skipped this one.
            let halt = turn.halt.or((turn.seq <= self.loan.held.committed.seq).then_some(Status::Failed));
            let mut answer = (&turn.answer, turn.recorded);
            let record = match halt {
                Some(status) => {
                    let end;
                    (end, answer) =
                        Ending::halted(status).to_record_of(&turn, answer, turn.resumed, Since::default());
                    end
                }
                None => {
                    if self.suspicion.is_none() {
                        self.suspicion = Some(Suspicion::admit(self.server, name, &turn, self.failures()));
                    }
                    if let Entry::Vacant(own) = self.outputs.entry(token) {
                        own.insert(outputs::create(topic, topic.output(name, token)).await?);
                    }
                    let record = Object::of_type("start").with("id", &turn.id).with("epoch", token);
                    let record =
                        record.with_flag("defers", self.conversation.transcript.summary.has_archived());
                    match &self.suspicion {
                        Some(suspicion) => suspicion.declare(record).await?,
                        None => record,
                    }
                }
            };
            let conditions = Append {
                // The earlier worker may have started or ended the turn meanwhile, unless it has been fenced.
                expected_last: (self.next_seq == 0).then_some(position),
                expected_unread: halt.is_none().then(|| Position::new(position.life, turn.seq)),
                ..Append::default()
            };
            let was_queued = halt.is_none() && turn.attempt == 0 && position.seq > turn.seq;
            let recorded = match was_queued {
                true => self.record_with_content(record, &turn, conditions).await,
                false => self.record_answer(record, answer, &turn.usage, conditions).await,
            };
            if unless(&[Code::WrongPosition], recorded)?.is_some() {
                // A stop may have come first. Readers then ignore the `start`, unless the turn was running.
                let transcript = &self.conversation.transcript;
                match transcript.current().filter(|it| it.seq == turn.seq && transcript.output == Some(token))
                {
                    Some(started) if started.halt.is_some() => continue,
                    started => return Ok(started.cloned()),
                }
            }
            if self.is_unconfirmed {
                return Ok(None);
            }
            if self.next_seq > 0 {
                // The turn's message has been committed, so the loan has ended.
                return Ok(None);
            }
            races += 1;
            if races == MAX_RACES {
                // After any record of this worker's, the broker refuses those of earlier workers.
                self.record(Object::of_type("wake"), Append::default()).await?;
            }
            self.conversation.catch_up().await?;
            if self.conversation.transcript.position == position {
                return Ok(None);
            }
        }
    }

    /// A skip takes a running turn from its worker, which may be alive. That one stores its usage once its handler has cleaned up.
    /// A takeover waits for that only if the worker has announced it, since most follow a server's end.
    async fn await_last_usage(&mut self, given_up_at: Instant) -> Outcome<()> {
        let io = &self.loan.io;
        let is_due = |turn: &Turn| {
            turn.status == Status::Running && turn.awaits_usage.unwrap_or(turn.halt == Some(Status::Failed))
        };
        while self.conversation.transcript.current().is_some_and(is_due) {
            let news = self.loan.news_after(self.conversation.transcript.position);
            if io.within(given_up_at.saturating_duration_since(io.now()), news).await.transpose()?.is_none() {
                break;
            }
            self.conversation.catch_up().await?;
        }
        Ok(())
    }

    /// Appends a queued turn's first `start` with a copy of its content, so that a trim of the turns before it can take
    /// its message. If a limit or a quota leaves no room for that, their answers stay on disk until this one is trimmed too.
    async fn record_with_content(&mut self, start: Object, turn: &Turn, conditions: Append) -> Outcome<()> {
        let start = start.with_answer(&[]);
        let whole = start.clone().with("content", &turn.content).with("parent", &turn.parent);
        let no_room = [Code::MessageTooLarge, Code::QuotaExceeded, Code::DiskFull];
        let is_stored = whole.bytes() <= self.max_record_bytes
            && unless(&no_room, self.record(whole, conditions.clone()).await)?.is_some();
        if !is_stored {
            self.record(start, conditions).await?;
        }
        self.has_recorded_answer = true;
        Ok(())
    }

    /// Appends a `start` or an `end` with what an answer has beyond a mark. A large one goes ahead in pieces.
    pub(super) async fn record_answer(
        &mut self,
        record: Object,
        (answer, recorded): (&Answer, Mark),
        usage: &Usage,
        mut conditions: Append,
    ) -> Outcome<()> {
        let record = record.with_flag("keeps", recorded != Mark::default());
        let record = record.with_some("usage", Some(usage).filter(|usage| !usage.is_empty()));
        let mut pieces = Pieces::of(answer, recorded, piece_bytes(self.max_record_bytes));
        let whole = record.clone().with_answer(pieces.first().unwrap_or_default());
        if pieces.count() == 1 && whole.bytes() <= self.max_record_bytes {
            pieces.advance(self.record(whole, conditions.clone()).await)?;
        }
        let mut count = 0;
        while let Some(piece) = pieces.first() {
            let piece = Object::of_type("piece").with("index", count).with_answer(piece);
            if pieces.advance(self.record(piece, conditions.clone()).await)?.is_some() {
                (count, conditions) = (count + 1, Append::default());
            }
        }
        if count > 0 {
            self.record(record.with("pieces", count), conditions).await?;
        }
        self.has_recorded_answer = true;
        Ok(())
    }

    /// Appends under the loan's fence, and brings the transcript up to that record at least.
    pub(super) async fn record(&mut self, record: Object, conditions: Append) -> Outcome<()> {
        let message = outgoing(record);
        let end = self.append(Append { messages: vec![message.clone()], ..conditions }).await?;
        self.take_own(end, message).await
    }

    /// Brings the transcript up to a record that this worker has stored.
    pub(super) async fn take_own(&mut self, end: Position, message: Outgoing) -> Outcome<()> {
        if end > self.conversation.transcript.position.next() {
            return self.catch_up_patiently().await;
        }
        let time = if self.is_exact { self.loan.time_of(end).await? } else { self.loan.io.time() };
        let position = Some(end);
        self.conversation.transcript.apply(&Message {
            position,
            time,
            body: message.body,
            headers: Vec::new(),
        });
        Ok(())
    }

    pub(super) async fn catch_up_patiently(&mut self) -> Outcome<()> {
        let mut patience = Patience::new(&self.loan.io);
        while let Err(failure) = self.conversation.catch_up().await {
            patience.wait_out(failure).await?;
        }
        Ok(())
    }

    pub(super) fn fenced(&self, append: Append) -> Append {
        let producer = Some(Producer { id: LOAN_PRODUCER.into(), epoch: self.token(), seq: self.next_seq });
        // A loan ends with its generation.
        let expected_generation = (!self.is_unconfirmed).then_some(runnel_client_core::ANY_GENERATION);
        Append { mode: Mode::Existing.into(), producer, expected_generation, ..append }
    }

    /// Once the handler has begun, giving up would run it again. So its records wait for as long as the loan lasts.
    async fn append(&mut self, append: Append) -> Outcome<Position> {
        let append = self.fenced(append);
        let appended = match self.handler {
            Some(_) => self.loan.io.append_patiently(self.conversation.channel(), append).await?,
            None => self.conversation.append_at_once(append).await?,
        };
        (self.conversation.generation, self.is_unconfirmed) = (appended.generation, false);
        self.next_seq += 1;
        Ok(appended.end.unwrap_or_default())
    }

    /// Comes before a checkpoint and a commit, after which no worker would see these turns again.
    async fn report(&mut self) -> Outcome<()> {
        let (topic, reread) = (&self.server.topic, &mut None);
        if let Some(feed) = Feed::of(topic).await?.map(Feed::for_worker) {
            let conversation = match self.is_exact {
                true => &self.conversation,
                // The feed has been turned on during this loan.
                false => reread.insert(Conversation::loaded(topic, &self.loan.name, Want::Last(0)).await?),
            };
            self.reported = feed.report(conversation, self.loan.held.committed.seq, self.reported).await?;
            self.reported_trim = feed.report_trim(conversation, self.reported_trim).await?;
        }
        Ok(())
    }

    async fn checkpoint(&mut self) -> Outcome<()> {
        self.report().await?;
        let transcript = &self.conversation.transcript;
        if transcript.position.seq.saturating_sub(transcript.summary.checkpoint_seq) >= CHECKPOINT_EVERY
            && let Some(record) = transcript.checkpoint().map(|checkpoint| checkpoint.to_record("checkpoint"))
            && record.bytes() <= self.max_record_bytes
        {
            // Readers can do without it, and the commit that follows may make room.
            match unless(&[Code::ChannelClosed], self.record(record, Append::default()).await) {
                Err(failure) if !is_setback(&failure) => return Err(failure),
                Err(Failure::Unknown(error)) => return Err(Failure::Unknown(error)),
                _ => {}
            }
        }
        Ok(())
    }

    /// Commits everything before the message of the oldest unfinished turn.
    async fn commit(&mut self) -> Outcome<()> {
        self.heed_deletion().await?;
        self.report().await?;
        let transcript = &self.conversation.transcript;
        let seq = transcript.current().map_or(transcript.position.seq, |turn| turn.seq - 1);
        let position = Position::new(transcript.position.life, seq);
        if position > self.committed {
            self.loan.call(HoldOperation::Commit(position)).await?;
            self.committed = position;
        }
        Ok(())
    }

    /// A stop or a reply that comes after the suspension ends it, and one that comes before refuses it.
    async fn commit_and_suspend(&mut self) -> Outcome<()> {
        for races in 0.. {
            self.settle_interrupts().await?;
            self.commit().await?;
            let (transcript, now) = (&self.conversation.transcript, self.moment().await?);
            let (delay, expected_last) = match transcript.current().map_or(0, |turn| turn.suspension(now)) {
                0 => break,
                delay if races < MAX_RACES => (delay, Some(transcript.position)),
                delay => (delay.min(SETBACK.as_millis() as u64), None),
            };
            let effects =
                Some(Effects { group: Some(effects::Group::SuspendFor(delay)), trim_through: None });
            let suspended = self.append(Append { effects, expected_last, ..Append::default() }).await;
            if unless(&[Code::WrongPosition], suspended)?.is_some() {
                break;
            }
            self.conversation.catch_up().await?;
        }
        Ok(())
    }

    async fn give_up(&self, failure: Failure) {
        let (topic, name, code) = (&self.server.topic, &self.loan.name, failure.code());
        if !self.outputs.is_empty()
            && (self.loan.is_lost() || matches!(code, Code::NoSuchChannel | Code::LoanEnded))
        {
            self.release_if_deleted().await;
        }
        if self.loan.is_lost() || HANDOVERS.contains(&code) {
            return;
        }
        if is_setback(&failure) {
            tracing::warn!("putting off the conversation {name:?}: {failure}");
            _ = self.loan.call(HoldOperation::Suspend(Suspension::For(SETBACK))).await;
        } else {
            let error = failure.error().clone();
            topic.io.emit(Event::Problem { call: self.server.call, conversation: name.clone(), error });
            _ = self.loan.fail(failure.to_string(), self.has_handler_died).await;
        }
    }

    /// No other worker will come for a deleted conversation's outputs.
    async fn release_if_deleted(&self) {
        let (topic, life) = (&self.server.topic, self.committed.life);
        let info = topic.io.inspect(self.conversation.channel()).await;
        if info.is_ok_and(|info| info.last.is_none_or(|last| last.life != life)) {
            for &epoch in self.outputs.keys() {
                // A close finds the end of an output whose last append may still be on its way.
                let output = topic.output(&self.loan.name, epoch);
                if let Ok(last) = outputs::close(&topic.io, output.clone(), Mode::Existing).await {
                    outputs::release(&topic.io, output, last).await;
                }
            }
        }
    }
}
