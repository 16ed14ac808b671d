//! Runs a handler once: stores its chunks and steps, and has it cancelled if the turn is stopped or taken over.

use std::pin::pin;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::{OptionFuture, join, try_join};
use futures_util::{FutureExt, TryFutureExt};
use runnel_client_core::{Channel, Outcome};
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::{Append, Form};
use runnel_proto::{Code, Position};

use super::draft::{Draft, Ending, Step};
use super::worker::Worker;
use super::{Server, suspects};
use crate::conversation::{Conversation, Want};
use crate::gaps::Since;
use crate::io::{Event, outgoing, private, race, refused, unless};
use crate::json::Object;
use crate::patience::Patience;
use crate::transcript::{Status, Turn};
use crate::watched::{Watched, lock};

/// How long an attempt's `end`, and so the next turn, waits for a cancelled handler to clean up.
pub(super) const CLEANUP: Duration = Duration::from_secs(1);
/// How long an attempt that is abandoned tries to store its usage.
pub(super) const LAST_WORD: Duration = Duration::from_secs(2);
/// How long an attempt's steps wait for archived ids, which may be in a bucket that fails.
const LOOK_UP: Duration = Duration::from_secs(2);

/// A handler that the host is running. Dropping this cancels it.
pub(super) struct Handler<'a> {
    server: &'a Server,
    attempt: u64,
    draft: Watched<Draft>,
    is_cancelled: bool,
    is_wound_up: bool,
}

impl Handler<'_> {
    fn cancel(&mut self) {
        let is_done = self.draft.with(|draft| {
            // If there is no ending yet, the loan is lost, and this one is never recorded.
            draft.ending.get_or_insert(Ending::halted(Status::Stopped));
            draft.steps.clear();
            draft.is_handler_done
        });
        if !std::mem::replace(&mut self.is_cancelled, true) && !is_done {
            self.server.topic.io.emit(Event::AttemptCancelled { attempt: self.attempt });
        }
    }

    pub async fn wind_up(&mut self) {
        if std::mem::replace(&mut self.is_wound_up, true) {
            return;
        }
        self.cancel();
        self.server
            .topic
            .io
            .within(CLEANUP, self.draft.until(|draft| draft.is_handler_done.then_some(())))
            .await;
    }
}

impl Drop for Handler<'_> {
    fn drop(&mut self) {
        self.cancel();
        lock(&self.server.topic.registry).drafts.remove(&self.attempt);
        self.server.topic.with_metrics(|metrics| metrics.running -= 1);
    }
}

enum News {
    Records,
    Step((Step, oneshot::Sender<Outcome<()>>)),
    Ending(Ending),
    Death(String),
}

impl Worker<'_> {
    /// Winds up a handler whose attempt gets no `end`, and stores its usage. Readers take that unless a later attempt has started.
    pub(super) async fn abandon_attempt(&mut self) {
        let Some(mut handler) = self.handler.take() else { return };
        let (io, draft) = (&self.server.topic.io, handler.draft.clone());
        // A lost loan may be lent again at once, as after a short suspension.
        let is_urgent = self.loan.is_lost() && !draft.with(|draft| draft.is_handler_done);
        let notice = is_urgent.then(|| io.within(CLEANUP, self.announce_cleanup(&draft)));
        let (notice, ()) = join(OptionFuture::from(notice), handler.wind_up()).await;
        let is_awaited = matches!(notice, Some(Some(Ok(true))));
        if is_awaited || draft.with(|draft| draft.has_added_usage()) {
            _ = self.store_usage(draft.with(|draft| draft.usage_record()), None).await;
        }
    }

    /// Asks the next worker to wait for this attempt's last usage. Gives false if it is too late for that.
    async fn announce_cleanup(&mut self, draft: &Watched<Draft>) -> Outcome<bool> {
        loop {
            let transcript = &self.conversation.transcript;
            let is_running = transcript.current().is_some_and(|turn| turn.status == Status::Running);
            if !is_running || transcript.summary.epoch != self.token() {
                return Ok(false);
            }
            let (record, last) = (draft.with(|it| it.usage_record()).with("more", true), transcript.position);
            if unless(&[Code::WrongPosition], self.store_usage(record, Some(last)).await)?.is_some() {
                return Ok(true);
            }
            self.conversation.catch_up().await?;
            if self.conversation.transcript.position == last {
                return Ok(false);
            }
        }
    }

    async fn store_usage(&self, record: Object, expected_last: Option<Position>) -> Outcome<()> {
        let (io, messages) = (&self.server.topic.io, vec![outgoing(record.with("epoch", self.token()))]);
        let append = Append {
            mode: Mode::Existing.into(),
            messages,
            expected_life: self.committed.life,
            expected_last,
            ..Append::default()
        };
        io.ending_by(io.now() + LAST_WORD).append(self.conversation.channel(), append).await.map(drop)
    }

    /// Runs the handler for a turn whose `start` is stored, and records its `end`.
    pub(super) async fn answer(&mut self, turn: &Turn) -> Outcome<()> {
        let (server, token) = (self.server, self.token());
        let (io, name) = (&server.topic.io, self.conversation.name.clone());
        let described = self.describe(turn).await?;
        let (attempt, draft) = (io.new_number(), Watched::new(Draft::new(turn, self.max_record_bytes)));
        lock(&server.topic.registry).drafts.insert(attempt, draft.clone());
        self.handler =
            Some(Handler { server, attempt, draft: draft.clone(), is_cancelled: false, is_wound_up: false });
        server.topic.with_metrics(|metrics| metrics.running += 1);
        io.emit(Event::AttemptBegun { call: server.call, attempt, turn: described });

        // The time that a person has taken to reply says nothing about the servers.
        let asked_at = (turn.answer.parts().is_empty() && turn.replies.is_empty()).then_some(turn.created_at);
        let writing = write_output(server, attempt, &draft, server.topic.output(&name, token), asked_at);
        let (last, ending) = try_join(writing, self.attend(&draft)).await?;
        self.outputs.insert(token, last);
        if let Some(handler) = &mut self.handler {
            handler.wind_up().await;
        }
        server.topic.with_metrics(|metrics| metrics.count_attempt(ending.status));
        let (answer, kept, usage, resumed, problem) = draft.with(|it| {
            (std::mem::take(&mut it.answer), it.kept, it.usage.clone(), it.resumed, it.problem.take())
        });
        if let Some(error) = problem {
            io.emit(Event::Problem { call: server.call, conversation: name, error });
        }
        let now = if ending.is_timed() { self.latest_time().await? } else { Since::default() };
        let (record, answer) = ending.to_record_of(turn, (&answer, kept), resumed, now);
        self.record_answer(record, answer, &usage, Append::default()).await
    }

    /// The latest that it can be now. An earlier reading gives only the earliest, from which a span would end too soon.
    async fn latest_time(&self) -> Outcome<Since> {
        let io = &self.server.topic.io;
        let info = Patience::new(io).repeat(|| io.inspect(self.conversation.channel())).await?;
        Ok(Since::of(&info, io.time()))
    }

    /// What the host makes a handler's argument of.
    async fn describe(&self, turn: &Turn) -> Outcome<String> {
        let Conversation { topic, name, .. } = &self.conversation;
        let most = self.server.settings.history;
        let (want, longer) = (most.map_or(Want::All, Want::Ancestors), &mut None);
        let source = match self.conversation.has(want) {
            true => &self.conversation,
            false => longer.insert(Conversation::loaded(topic, name, want).await?),
        };
        let ancestors = source.transcript.ancestors(turn).zip(0..most.unwrap_or(u64::MAX));
        let history =
            Vec::from_iter(ancestors).into_iter().rev().map(|(it, _)| source.show(&it.with_results()));
        let failures = suspects::blamed(turn, self.failures());
        Ok((Object::default()
            .with("conversation", name)
            .with("headers", &turn.headers)
            .with("failures", failures))
        .with("key", self.conversation.key_of(turn))
        .with("steps", &turn.steps)
        .with_raw("turn", &[&self.conversation.show(&turn.with_results())])
        .with_list("history", history)
        .finish())
    }

    /// Stores steps and looks out for a stop, until the attempt has its ending.
    async fn attend(&mut self, draft: &Watched<Draft>) -> Outcome<Ending> {
        let io = self.loan.io.clone();
        loop {
            self.heed_deletion().await?;
            // A look-up that fails is made again after the next news, and before any other turn starts.
            while self.conversation.transcript.deferred_interrupts().next().is_some()
                && let Some(Ok(Some(record))) = io.within(LOOK_UP, self.interrupt_record()).await
            {
                self.record(record, Append::default()).await?;
                self.heed_halt(draft);
            }
            let own = draft.until(|it| {
                (it.steps.pop_front().map(News::Step))
                    .or_else(|| it.ending.clone().map(News::Ending))
                    .or_else(|| it.cause_of_death.take().map(News::Death))
            });
            let records = self.loan.news_after(self.conversation.transcript.position);
            match race(own.map(Ok), records.map(|news| news.map(|()| News::Records))).await? {
                News::Records => self.catch_up_patiently().await?,
                News::Step((step, done)) => {
                    let outcome = match (self.take_step(&step, draft).await, step) {
                        // A quota of bytes bounds a record's size too, and another attempt would not help.
                        (Err(failure), Step::End { name, .. }) if failure.code() == Code::MessageTooLarge => {
                            draft.with(|draft| draft.results.remove(&name));
                            Err(failure)
                        }
                        (outcome, _) => Ok(outcome?),
                    };
                    if !self.heed_halt(draft) {
                        _ = done.send(outcome);
                    }
                }
                News::Death(cause) => {
                    self.has_handler_died = true;
                    return Err(refused(Code::BadRequest, cause));
                }
                News::Ending(ending) => {
                    self.handler.iter_mut().for_each(Handler::cancel);
                    return Ok(ending);
                }
            }
            self.heed_halt(draft);
        }
    }

    /// Stores a step's record. A refusal can hold that up for long, so it looks out for a stop.
    async fn take_step(&mut self, step: &Step, draft: &Watched<Draft>) -> Outcome<()> {
        let (loan, pulse, channel) = (self.loan, self.pulse, self.conversation.channel());
        let message = match step {
            Step::Begin(record) => outgoing(record.clone()),
            Step::End { record, .. } => private(record.clone()),
        };
        let append = self.fenced(Append { messages: vec![message.clone()], ..Append::default() });
        let mut step = pin!(async {
            // The fence refuses a record only once another worker has written, which is later than the loan's end.
            if let Step::Begin(_) = step {
                pulse.confirm().await?;
            }
            loan.io.append_patiently(channel, append).await.map(|it| it.end.unwrap_or_default())
        });
        loop {
            let news = loan.news_after(self.conversation.transcript.position);
            if let Some(end) = race(step.as_mut().map_ok(Some), news.map_ok(|()| None)).await? {
                self.next_seq += 1;
                return self.take_own(end, message).await;
            }
            self.catch_up_patiently().await?;
            self.heed_halt(draft);
        }
    }

    /// Cancels the handler if its turn has been stopped, and says whether it has.
    fn heed_halt(&mut self, draft: &Watched<Draft>) -> bool {
        let halt = self.conversation.transcript.current().and_then(|turn| turn.halt);
        if let Some(status) = halt {
            draft.update(|draft| _ = draft.ending.get_or_insert(Ending::halted(status)));
            self.handler.iter_mut().for_each(Handler::cancel);
        }
        halt.is_some()
    }
}

/// Stores the chunks until the attempt's ending, and then closes the output and gives its last position.
///
/// A chunk after a silence is stored at once. Those that follow it closely wait for a tick that all of the client's
/// attempts share, so that they travel in one frame to each node, and wake the readers' server once.
/// `asked_at` is the message's time, if the first chunk is to be timed.
async fn write_output(
    server: &Server,
    attempt: u64,
    draft: &Watched<Draft>,
    output: Channel,
    mut asked_at: Option<u64>,
) -> Outcome<Position> {
    let (io, interval) = (&server.topic.io, u64::from(server.settings.flush_interval) * 1_000);
    loop {
        if !draft.with(|draft| draft.has_news()) {
            // The host passes the next chunk on at once, but that one may be empty.
            let news = draft.until(|draft| {
                if !draft.has_news() {
                    io.emit(Event::AttemptIdle { attempt });
                }
                draft.has_news().then_some(())
            });
            io.within(Duration::from_millis(server.settings.renewal.into()), news).await;
        }
        let ((mut head, mut pieces), is_last) =
            draft.with(|draft| (draft.take_news(), draft.ending.is_some()));
        let has_chunks = draft.with(|draft| draft.is_streaming());
        while let Some(piece) = pieces.first() {
            let closed = is_last && pieces.count() == 1;
            let messages = vec![outgoing(head.clone().with_answer(piece))];
            let form = closed.then(|| Form { closed, ..Form::default() });
            let append = Append { mode: Mode::Existing.into(), messages, form, ..Append::default() };
            let outcome = unless(
                &[Code::ChannelClosed, Code::NoSuchChannel],
                io.append_patiently(output.clone(), append).await,
            );
            let Some(appended) = pieces.advance(outcome)? else { continue };
            let appended =
                appended.ok_or_else(|| refused(Code::Displaced, "another worker has taken the turn over"))?;
            head = Object::default();
            if let Some(time) = asked_at.take_if(|_| has_chunks) {
                let millis = io.time().saturating_sub(time);
                server.topic.with_metrics(|metrics| metrics.count_first_token(millis));
            }
            if closed {
                return Ok(appended.end.unwrap_or_default());
            }
        }
        if interval > 0 && draft.with(|draft| draft.is_streaming()) {
            let to_tick = interval - (io.now() - io.began).as_micros() as u64 % interval;
            io.within(Duration::from_micros(to_tick), draft.until(|draft| draft.ending.as_ref().map(drop)))
                .await;
        }
    }
}
