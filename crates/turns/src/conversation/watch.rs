//! Reading a page of turns, and watching a conversation's events.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
use runnel_client_core::{Instant, Outcome};
use runnel_proto::Code;
use runnel_proto::wire::Followed;
use serde::Deserialize;

use super::view::Cursor;
use super::{Conversation, GONE, Shared, Want};
use crate::feed::deletion;
use crate::io::{Event, Snapshot, Tail, refused, unless};
use crate::json::{Fields, Object};
use crate::request::Control;
use crate::topic::{Topic, check_conversation};
use crate::transcript::Status;
use crate::watched::{Watched, lock};

/// A watcher gets a heartbeat after this much silence, so that a browser can tell when its server has frozen.
pub const HEARTBEAT: Duration = Duration::from_secs(2);
/// A piece of server-sent events that is only this comment has the host check the reader's access again. A conversation
/// has begun under the name, and may be somebody else's.
const BEGUN: &str = ": begun\n\n";
/// A snapshot is given in pieces of about this size, so that a connection which takes nothing holds one piece.
const PIECE_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
pub struct Read {
    conversation: String,
    last: Option<u64>,
    before: Option<Cursor>,
}

#[derive(Deserialize)]
pub struct Watch {
    conversation: String,
    last: Option<u64>,
    /// The reader has the turns before this one, and they are finished.
    from: Option<Cursor>,
    /// Whether to give server-sent events. Otherwise each event is a line, and its turns come ahead of it, each as a
    /// line with its content, a tab, and its other fields. A host's watchers can then share what they have parsed.
    sse: bool,
    /// For how many milliseconds server-sent events go on.
    #[serde(default = "stream_millis")]
    lasts: u32,
}

/// A reader who has lost access is thus cut off within a minute.
fn stream_millis() -> u32 {
    50_000
}

fn check_count(last: Option<u64>) -> Outcome<()> {
    if last == Some(0) { Err(refused(Code::BadRequest, "`last` must be at least 1")) } else { Ok(()) }
}

/// Gives `{"turns": [...], "more": BOOL}`.
pub async fn read(topic: Topic, Read { conversation: name, last, before }: Read) -> Outcome<String> {
    check_conversation(&name).and(check_count(last))?;
    let mut conversation = Conversation::new(&topic, &name);
    let mut is_stale = false;
    if let Some(cursor) = before {
        conversation.load_with_output(Want::Before(cursor, last.unwrap_or(u64::MAX))).await?;
        let transcript = &conversation.transcript;
        is_stale =
            cursor.position.life != transcript.position.life || cursor.position.seq < transcript.oldest();
    } else {
        conversation.load_with_output(last.map_or(Want::All, Want::Last)).await?;
    }
    let end = if is_stale { 0 } else { before.map_or(u64::MAX, |cursor| cursor.position.seq) };
    let (start, transcript) = (conversation.start_of_last(last, end), &conversation.transcript);
    let turns = transcript.turns.range(start..end).map(|(_, turn)| conversation.show(turn));
    let page = Object::default().with("more", !is_stale && conversation.has_turns_before(start));
    Ok(page.with_list("turns", turns).finish())
}

impl Conversation {
    async fn load_with_output(&mut self, want: Want) -> Outcome<()> {
        loop {
            self.load(want).await?;
            if matches!(want, Want::Before(cursor, _) if self.transcript.current().is_none_or(|it| it.seq >= cursor.position.seq))
                || unless(GONE, self.read_running_answer().await)?.is_some()
            {
                return Ok(());
            }
        }
    }

    /// Loads the conversation as it was when the snapshot was opened, and says no if some of that has been removed since.
    /// The client's removals wait for the records, but not for the bucket, nor for more than half of their time.
    async fn load_snapshot(&mut self, mut snapshot: Snapshot, want: Want) -> Outcome<bool> {
        let (io, info) = (self.topic.io.clone(), (&mut snapshot.info).await?);
        let snapshot = info.last_cold.is_none().then_some(snapshot);
        (self.generation, self.limit) = (info.generation, Some(info.last.unwrap_or_default()));
        self.topic.io.is_for_snapshot = true;
        let loaded = async {
            {
                let mut load = pin!(self.recall_or_load(&info, want));
                let early = io.within(io.timeout / 2, &mut load).await;
                drop(snapshot);
                match early {
                    Some(outcome) => outcome?,
                    None => load.await?,
                }
            }
            self.note_standing(&info);
            self.read_running_answer().await
        }
        .await;
        (self.topic.io, self.limit) = (io, None);
        Ok(unless(GONE, loaded)?.is_some())
    }

    async fn read_running_answer(&mut self) -> Outcome<()> {
        self.catch_up_output().await?;
        // If the output has expired meanwhile, a later record has its answer.
        if self.transcript.output.is_none()
            && self.transcript.current().is_some_and(|it| it.status == Status::Running)
        {
            self.catch_up().await?;
            self.catch_up_output().await?;
            self.standing
                .pause
                .take_if(|pause| self.transcript.current().is_none_or(|turn| turn.seq != pause.turn));
        }
        Ok(())
    }

    /// Where the last so many turns before `end` begin.
    fn start_of_last(&self, count: Option<u64>, end: u64) -> u64 {
        let nth = count.and_then(|count| usize::try_from(count - 1).ok());
        nth.and_then(|nth| self.transcript.turns.range(..end).nth_back(nth)).map_or(0, |(&seq, _)| seq)
    }

    fn has_turns_before(&self, seq: u64) -> bool {
        !self.transcript.is_whole() || self.transcript.turns.range(..seq).next().is_some()
    }
}

/// If the conversation is deleted or trimmed, a new snapshot follows.
///
/// Server-sent events are for a reader whose access was checked once. They end when that check has grown old, or when
/// the conversation that it was for has gone. Any other watch ends only by a failure.
/// It takes its place among the client's calls before this returns, which costs the client's next change one inspect.
pub fn watch(
    topic: Topic,
    call: u64,
    control: Watched<Control>,
    request: Watch,
) -> impl Future<Output = Outcome<()>> {
    let checked = check_conversation(&request.conversation).and(check_count(request.last));
    let is_placed = checked.is_ok() && !request.sse && request.from.is_none();
    let mut opened = is_placed.then(|| topic.io.open_snapshot(topic.channel(&request.conversation)));
    let conversation = Conversation::new(&topic, &request.conversation);
    let ends_at = request.sse.then(|| topic.io.now() + Duration::from_millis(request.lasts.into()));
    let mut watcher =
        Watcher { conversation, call, control, request, unsent: String::new(), ends_at, life: None };
    async move {
        checked?;
        while watcher.snapshot(opened.take()).await? {
            unless(GONE, watcher.follow().await)?;
            if watcher.is_over() {
                break;
            }
        }
        watcher.write_event(Object::of_type("reconnect"));
        watcher.flush().await;
        Ok(())
    }
}

struct Watcher {
    conversation: Conversation,
    call: u64,
    control: Watched<Control>,
    request: Watch,
    unsent: String,
    ends_at: Option<Instant>,
    /// That of the conversation which the reader was let into. It is 0 until one has begun.
    life: Option<u64>,
}

fn poll_slot<T>(slot: &mut Option<BoxFuture<T>>, context: &mut Context) -> Option<T> {
    let Poll::Ready(result) = slot.as_mut()?.poll_unpin(context) else { return None };
    *slot = None;
    Some(result)
}

fn poll_tail(tail: Option<&mut Tail>, context: &mut Context) -> Option<Outcome<Box<Followed>>> {
    if let Poll::Ready(page) = tail?.poll_page(context) { Some(page) } else { None }
}

impl Watcher {
    fn shared(&self) -> Arc<Shared> {
        let Conversation { topic, name, .. } = &self.conversation;
        let watched = &mut lock(&topic.registry).watched;
        if watched.len().is_power_of_two() {
            watched.retain(|_, shared| shared.strong_count() > 0);
        }
        let known = watched.entry((topic.name.clone(), name.clone())).or_default();
        let shared = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&shared);
        shared
    }

    fn is_over(&self) -> bool {
        self.ends_at.is_some_and(|end| self.conversation.topic.io.now() >= end)
    }

    /// Says whether the reader may be shown the conversation that has just been read.
    async fn enter_life(&mut self) -> bool {
        let life = self.conversation.transcript.position.life;
        match self.life.replace(life).filter(|&known| self.request.sse && known != life) {
            Some(0) => {
                if !self.unsent.is_empty() {
                    self.flush().await;
                }
                self.unsent += BEGUN;
                self.flush().await;
                true
            }
            known => known.is_none(),
        }
    }

    /// Says whether the watch goes on.
    async fn snapshot(&mut self, opened: Option<Snapshot>) -> Outcome<bool> {
        self.conversation.shared = Some(self.shared());
        let (conversation, mut resumed_at) = (&mut self.conversation, None);
        if let Some(cursor) = self.request.from.take() {
            conversation.load_with_output(Want::From(cursor)).await?;
            let (seq, transcript) = (cursor.position.seq, &conversation.transcript);
            let is_there = transcript.turns.get(&seq).is_some_and(|turn| conversation.cursor(turn) == cursor);
            resumed_at = (is_there && transcript.current().is_none_or(|turn| turn.seq >= seq)).then_some(seq);
        }
        let (start, flag) = match resumed_at {
            Some(seq) => match conversation.transcript.summary.trim {
                Some(trim) => (seq, format!(r#""resumes":true,"first":{},"#, trim.oldest())),
                None => (seq, r#""resumes":true,"#.into()),
            },
            None => {
                let want = self.request.last.map_or(Want::All, Want::Last);
                let load = OptionFuture::from(opened.map(|it| conversation.load_snapshot(it, want)));
                if load.await.transpose()? != Some(true) {
                    conversation.load_with_output(want).await?;
                }
                let unfinished = conversation.transcript.current().map_or(u64::MAX, |turn| turn.seq);
                let start = conversation.start_of_last(self.request.last, u64::MAX).min(unfinished);
                (start, if conversation.has_turns_before(start) { r#""more":true,"# } else { "" }.into())
            }
        };
        if !self.enter_life().await {
            self.write_event(Object::of_type("snapshot").with_raw("turns", &["[]"]));
            return Ok(false);
        }
        let turns: Vec<u64> =
            self.conversation.transcript.turns.range(start..).map(|(&seq, _)| seq).collect();
        // A page counts the `not_after` of its requests from this.
        let time = self.request.sse.then(|| format!(r#""time":{},"#, self.conversation.topic.io.time()));
        let head = format!(r#"{{"type":"snapshot",{flag}{}"turns":["#, time.unwrap_or_default());
        if self.request.sse {
            self.unsent.extend(["data: ", &head]);
        }
        for (index, seq) in turns.into_iter().enumerate() {
            if self.request.sse && index > 0 {
                self.unsent.push(',');
            }
            self.write_turn(seq);
            self.flush_if_large().await;
        }
        self.unsent.extend(if self.request.sse { ["]}", "\n\n"] } else { [&head, "]}\n"] });
        self.conversation.shared = None;
        self.conversation.transcript.forget_finished();
        self.flush().await;
        Ok(true)
    }

    /// Returns if a new snapshot is needed, or the watch is over.
    async fn follow(&mut self) -> Outcome<()> {
        let io = self.conversation.topic.io.clone();
        let (mut records, mut output, mut inspection) = (None, None, None);
        let mut silence = io.sleep(HEARTBEAT);
        // A follow does not wait at the end of a closed channel, so a watcher polls for its deletion.
        let (mut reopening, mut pause) = (None, deletion::POLL);
        while !self.is_over() {
            let conversation = &self.conversation;
            if records.is_none() && reopening.is_none() {
                records = Some(conversation.tail());
            }
            output.take_if(|(epoch, _)| conversation.transcript.output != Some(*epoch));
            output = output.or_else(|| conversation.tail_output());
            let (info, chunks, page, is_silent) = poll_fn(|cx| {
                let is_silent = silence.poll_unpin(cx).is_ready();
                let reopens = poll_slot(&mut reopening, cx).is_some();
                match (
                    poll_slot(&mut inspection, cx),
                    poll_tail(output.as_mut().map(|(_, tail)| tail), cx),
                    poll_tail(records.as_mut(), cx),
                    is_silent,
                ) {
                    (None, None, None, false) if !reopens => Poll::Pending,
                    news => Poll::Ready(news),
                }
            })
            .await;
            // A failed inspect is made again after the next silence.
            if let Some(Outcome::<Box<_>>::Ok(info)) = info {
                self.conversation.note_standing(&info).into_iter().for_each(|seq| self.write_change(seq));
            }
            if let Some(chunks) = chunks {
                self.take_chunks(chunks)?;
            }
            if let Some(page) = page.transpose()? {
                if page.is_finished() {
                    (records, reopening) = (None, Some(io.sleep(pause).boxed()));
                    pause = HEARTBEAT.min(2 * pause);
                }
                if !self.take_records(&page, &mut output).await? {
                    return Ok(());
                }
            }
            if is_silent {
                if inspection.is_none() && self.conversation.due().is_some() {
                    inspection = Some(io.inspect(self.conversation.channel()));
                }
                if self.unsent.is_empty() {
                    self.write_event(Object::of_type("heartbeat"));
                }
            }
            if !self.unsent.is_empty() {
                self.flush().await;
                silence = io.sleep(HEARTBEAT);
            }
        }
        Ok(())
    }

    /// Says whether the watcher can go on without a new snapshot.
    async fn take_records<T>(&mut self, page: &Followed, output: &mut Option<T>) -> Outcome<bool> {
        let transcript = &mut self.conversation.transcript;
        let removals = transcript.removals();
        if transcript.position.life == 0 {
            transcript.position = page.after.unwrap_or_default();
            if transcript.position.seq != 0 {
                return Ok(false);
            }
            self.enter_life().await;
        }
        self.conversation.pass_on(page);
        self.conversation.generation = page.generation;
        for message in &page.messages {
            let (is_of_attempt, restores) = {
                let body = String::from_utf8_lossy(&message.body);
                let record = Fields::of(&body);
                (matches!(record.kind(), "start" | "end"), record.is_true("restores"))
            };
            if is_of_attempt && restores {
                // No event but a snapshot takes text back.
                return Ok(false);
            }
            if self.conversation.transcript.output.is_some() && is_of_attempt {
                // The output was closed before this record was written. Its last chunks may still be on their way.
                *output = None;
                self.finish_output().await?;
            }
            for seq in self.conversation.transcript.apply(message) {
                let Conversation { standing, transcript, .. } = &mut self.conversation;
                standing.pause.take_if(|pause| pause.turn == seq && transcript.turns[&seq].halt.is_none());
                self.write_change(seq);
                self.flush_if_large().await;
            }
        }
        self.conversation.transcript.forget_finished();
        Ok(self.conversation.transcript.removals() == removals)
    }

    async fn finish_output(&mut self) -> Outcome<()> {
        while let Some(follow) = self.conversation.follow_output() {
            let page = follow.await;
            let is_last = page.as_ref().is_ok_and(|page| Some(page.next_after()) == page.end);
            self.take_chunks(page)?;
            if is_last {
                break;
            }
            self.flush_if_large().await;
        }
        Ok(())
    }

    fn take_chunks(&mut self, page: Outcome<Box<Followed>>) -> Outcome<()> {
        let (fresh, has_changed) = self.conversation.open_output(page)?;
        if let Some(turn) = self.conversation.transcript.current().filter(|_| has_changed) {
            self.write_change(turn.seq);
        }
        for part in fresh.parts() {
            let Some(turn) = self.conversation.transcript.current_mut() else { break };
            let index = turn.answer.push(part.clone());
            let event = match part.visible_text() {
                Some(text) => {
                    Object::of_type("text").with("id", &turn.id).with_raw("text", &["\"", text, "\""])
                }
                None => Object::of_type("part").with("id", &turn.id),
            };
            self.write_event(match part.is_plain() {
                true => event,
                false => {
                    event.with("index", index).with_raw("part", &[&part.without_unvetted_event().to_json()])
                }
            });
        }
        Ok(())
    }

    fn write_turn(&mut self, seq: u64) {
        let turn = &self.conversation.transcript.turns[&seq];
        if self.request.sse {
            self.unsent += &self.conversation.show(turn);
        } else {
            self.unsent.extend([
                turn.content.get(),
                "\t",
                &self.conversation.show_without_content(turn).finish(),
                "\n",
            ]);
        }
    }

    fn write_change(&mut self, seq: u64) {
        let sse = self.request.sse;
        self.unsent += if sse { r#"data: {"type":"turn","turn":"# } else { "" };
        self.write_turn(seq);
        self.unsent += if sse { "}\n\n" } else { "{\"type\":\"turn\"}\n" };
    }

    fn write_event(&mut self, event: Object) {
        let (before, after) = if self.request.sse { ("data: ", "\n\n") } else { ("", "\n") };
        self.unsent.extend([before, &event.finish(), after]);
    }

    async fn flush_if_large(&mut self) {
        if self.unsent.len() >= PIECE_BYTES {
            self.flush().await;
        }
    }

    async fn flush(&mut self) {
        self.control.until(|control| std::mem::take(&mut control.is_pulled).then_some(())).await;
        self.conversation
            .topic
            .io
            .emit(Event::Pulled { call: self.call, data: std::mem::take(&mut self.unsent) });
    }
}
