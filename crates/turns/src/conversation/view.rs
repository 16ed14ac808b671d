//! Turns as readers see them, with what no record says: that a conversation is parked, suspended or backing off.

use std::borrow::Cow;
use std::fmt;

use runnel_client_core::Outcome;
use runnel_proto::Position;
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::ChannelInfo;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_128;

use super::Conversation;
use super::watch::HEARTBEAT;
use crate::gaps::Gaps;
use crate::json::{Object, encode};
use crate::transcript::{Moment, Part, Reason, Status, Turn};

/// Names a turn's message for good. A restore gives its position to other messages, but in another generation.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Cursor {
    pub generation: u64,
    pub position: Position,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}-{}", self.generation, self.position.life, self.position.seq)
    }
}

impl TryFrom<String> for Cursor {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Cursor, Self::Error> {
        match text.splitn(3, '-').map(str::parse).collect::<Result<Vec<_>, _>>().as_deref() {
            Ok(&[generation, life, seq]) => Ok(Cursor { generation, position: Position::new(life, seq) }),
            _ => Err("that is not the `cursor` of a turn"),
        }
    }
}

/// What the latest inspect has said.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Standing {
    pub pause: Option<Pause>,
    /// A worker commits a turn's message only after a record has ended the turn. So a queued turn up to here has been
    /// committed by somebody else, or skipped before skips left records, and its next worker will fail it.
    pub committed: u64,
}

/// A turn that backs off for more than so many milliseconds is shown as postponed.
const LONG_BACKOFF: u64 = 10_000;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Pause {
    pub turn: u64,
    is_parked: bool,
    /// The end of a long back-off, unless the conversation is suspended too.
    retry_at: Option<u64>,
}

impl Standing {
    fn of(self, turn: &Turn) -> (Option<Pause>, bool) {
        (self.pause.filter(|pause| pause.turn == turn.seq), self.has_skipped(turn))
    }

    pub fn has_skipped(self, turn: &Turn) -> bool {
        turn.status == Status::Queued && turn.seq <= self.committed
    }
}

impl Conversation {
    pub fn cursor(&self, turn: &Turn) -> Cursor {
        Cursor {
            generation: self.generation,
            position: Position::new(self.transcript.position.life, turn.seq),
        }
    }

    /// Differs for each turn there ever is, and stays the same through takeovers and restores.
    pub fn key_of(&self, turn: &Turn) -> String {
        let life = self.transcript.position.life;
        let identity = encode((&self.topic.name, &self.name, &turn.id, life, turn.seq, turn.created_at));
        format!("{:032x}", xxh3_128(identity.as_bytes()))
    }

    /// The `seq` that the group `default` had committed at the latest inspect.
    pub fn committed(&self) -> u64 {
        self.standing.committed
    }

    pub fn is_all_committed(&self) -> bool {
        self.standing.committed == self.transcript.position.seq
    }

    /// The turn that a worker should be running now.
    pub(super) fn due(&self) -> Option<&Turn> {
        let now = |turn: &Turn| Moment { put_off: turn.put_off(&self.gaps), ..self.topic.io.moment() };
        self.transcript.current().filter(|turn| turn.delay(now(turn)) == 0)
    }

    /// The present, by which to decide whether a turn is due. The time and the gaps before it must come from one answer.
    pub async fn moment_for(&self, turn: &Turn) -> Outcome<Moment> {
        let info = self.topic.io.inspect(self.channel()).await?;
        let time = if info.time == 0 { self.topic.io.time() } else { info.time };
        Ok(Moment { time, lead: info.lead, put_off: turn.put_off(&Gaps::of(&info)) })
    }

    /// Gives the turns that look different because of it.
    pub(super) fn note_standing(&mut self, info: &ChannelInfo) -> Vec<u64> {
        let (before, position) = (self.standing, self.transcript.position);
        let group = info.groups.iter().find(|group| group.name == DEFAULT);
        let (Some(group), Some(last)) = (group, info.last.filter(|last| last.life == position.life)) else {
            return Vec::new();
        };
        let (paused, earlier_gaps) =
            (group.paused.unwrap_or_default(), std::mem::replace(&mut self.gaps, Gaps::of(info)));
        // A shorter suspension may be the end of a postponement, or a worker's pause.
        let is_suspended = paused.suspended_until > self.topic.io.time() + HEARTBEAT.as_millis() as u64;
        let is_shown = before.pause.is_some_and(|pause| pause.retry_at == Some(paused.retry_at));
        let retry_at = Some(paused.retry_at).filter(|&at| {
            !is_suspended && at > self.topic.io.time() + if is_shown { 0 } else { LONG_BACKOFF }
        });
        let stuck = self.due().filter(|_| paused.parked || is_suspended || retry_at.is_some());
        self.standing.pause = stuck.map(|turn| Pause { turn: turn.seq, is_parked: paused.parked, retry_at });
        if last <= position {
            self.standing.committed = group.committed.unwrap_or_default().seq;
        }
        let changed = self.transcript.unfinished().filter(|turn| {
            before.of(turn) != self.standing.of(turn)
                || turn.put_off(&earlier_gaps) != turn.put_off(&self.gaps)
        });
        changed.map(|turn| turn.seq).collect()
    }

    /// A turn as `docs/reference/turns-reference.md` describes it.
    pub fn show(&self, turn: &Turn) -> String {
        self.show_without_content(turn).with_raw("content", &[turn.content.get()]).finish()
    }

    /// An earlier release's `ag_ui` events are shown only if no turn up to theirs has a result that readers may not see.
    /// That is known only if all of those turns are loaded. An agent need not report its results, so readers may see
    /// those of a call only if they have been given one.
    pub(super) fn visible_parts<'a>(&self, turn: &'a Turn) -> Cow<'a, [Part]> {
        let (parts, turns) = (turn.answer.parts(), &self.transcript.turns);
        let so_far = || turns.range(..=turn.seq).flat_map(|(_, it)| it.answer.parts());
        let may_leak = parts.iter().any(Part::is_unvetted)
            && ((turns.len() as u64) < self.transcript.summary.count
                || so_far().any(|part| part.result_step().is_some())
                || (so_far().any(Part::has_tool_call) && !so_far().any(Part::is_tool_result)));
        if may_leak { parts.iter().map(Part::without_unvetted_event).collect() } else { parts.into() }
    }

    pub(super) fn show_without_content(&self, turn: &Turn) -> Object {
        let ((pause, is_skipped), parts) = (self.standing.of(turn), &*self.visible_parts(turn));
        let until = turn.until.map(|until| until.saturating_add(turn.put_off(&self.gaps)));
        let shown = Object::default().with("id", &turn.id);
        let shown = match pause {
            _ if is_skipped => shown.with("status", Status::Failed),
            Some(Pause { is_parked: true, .. }) => shown.with("status", "parked"),
            Some(Pause { retry_at: Some(_), .. }) => shown.with("status", Status::Postponed),
            _ => shown.with("status", turn.status).with_flag("suspended", pause.is_some()),
        };
        let shown = if parts.iter().all(Part::is_plain) { shown } else { shown.with_parts(parts) };
        shown
            .with_text_of(parts)
            .with("parent", &turn.parent)
            .with("cursor", self.cursor(turn).to_string())
            .with("attempt", turn.attempt)
            .with("resumed", turn.resumed)
            .with("until", pause.filter(|it| !it.is_parked).and_then(|it| it.retry_at).or(until))
            .with("stopping", turn.halt.is_some())
            .with("wait", &turn.wait)
            .with("replies", &turn.replies)
            .with_some("steps", Some(&turn.begun).filter(|it| turn.ended_at.is_some() && !it.is_empty()))
            .with("usage", &turn.usage)
            .with("error", if is_skipped { Some(Reason::skipped()) } else { turn.error.clone() })
            .with("created_at", turn.created_at)
            .with("started_at", turn.started_at)
            .with("ended_at", turn.ended_at)
    }
}
