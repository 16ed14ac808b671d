//! Keeps a message that has been held up out of a conversation that has been deleted meanwhile.
//!
//! Its sender may have repeated it at another server, and a deletion takes with it the ids that tell a repeat. So a send says
//! when its message can first have been made, on the cluster's clock, and the leader refuses it if it has deleted the
//! conversation since. A sender that is still there sends it again, and that begins a new conversation.

use std::time::Duration;

use runnel_client_core::{Failure, Instant, Outcome};
use runnel_proto::Code;

use super::Conversation;
use crate::io::{Io, refused};

/// An engine runs four times a second, so one that has not for this long was frozen. A page waits 5 s for its server.
const SHORTEST_FREEZE: Duration = Duration::from_secs(4);
/// For so long after a freeze, a call may be for a request that has waited in a socket all through it.
const WAKING: Duration = Duration::from_secs(4);
/// An inspect that takes longer than this tells the cluster's time too roughly.
const PROMPT: Duration = Duration::from_secs(1);

/// A time in which the host did not run its engine, and from which it is still waking.
pub struct Freeze {
    began: Instant,
    /// From then on, calls are fresh again.
    woken_by: Instant,
    /// The conversations and folders that this client has deleted since. It knew of that when it made any later call.
    deleted: Vec<String>,
}

impl Freeze {
    /// Updates the `latest`, for an engine that runs `now` and has last run at `before`.
    pub fn note_run(latest: &mut Option<Freeze>, before: Instant, now: Instant) {
        if now.saturating_duration_since(before) >= SHORTEST_FREEZE {
            let began = latest.take().filter(|it| before < it.woken_by).map_or(before, |it| it.began);
            *latest = Some(Freeze { began, woken_by: now + WAKING, deleted: Vec::new() });
        }
        latest.take_if(|it| it.woken_by <= now);
    }

    /// Call it once a deletion of this conversation or folder has ended.
    pub fn note_deletion(io: &Io, name: &str) {
        if let Some(freeze) = &mut io.queues().freeze {
            freeze.deleted.push(name.to_owned());
        }
    }

    fn has_deleted(&self, conversation: &str) -> bool {
        let is_folder = |name: &str| name.ends_with('/');
        self.deleted.iter().any(|it| it == conversation || is_folder(it) && conversation.starts_with(it))
    }
}

/// The earliest that a message can have been made.
pub struct Origin {
    instant: Instant,
    /// The same on the cluster's clock, erring late, so that a deletion which came before the call is never held against it.
    time: Option<u64>,
}

impl Origin {
    pub fn of_call(io: &Io, conversation: &str, made_at: Instant) -> Origin {
        let queues = io.queues();
        let freeze = queues.freeze.as_ref().filter(|it| !it.has_deleted(conversation));
        Origin { instant: freeze.map_or(made_at, |it| it.began.min(made_at)), time: None }
    }

    /// Whether it is too soon for a repeat to have been stored and deleted, and for the conversation to have begun again.
    pub fn is_recent(&self, io: &Io) -> bool {
        io.now() <= self.instant + PROMPT
    }

    /// Takes the cluster's time from a load that was begun at `asked_at`.
    pub async fn note_load(&mut self, conversation: &Conversation, asked_at: Instant) -> Outcome<()> {
        let io = &conversation.topic.io;
        if self.time.is_some() {
            return Ok(());
        }
        let origin = self.instant;
        let back_from = |time: u64, asked_at: Instant| {
            time.saturating_sub(asked_at.saturating_duration_since(origin).as_millis() as u64)
        };
        let mut time = back_from(conversation.inspected_at, asked_at);
        let asked_again_at = io.now();
        if asked_again_at > asked_at + PROMPT {
            let info = io.inspect(conversation.channel()).await?;
            // A new leader's clock may be a little behind.
            time = time.min(back_from(info.time, asked_again_at) + PROMPT.as_millis() as u64);
        }
        self.time = Some(time);
        Ok(())
    }

    /// For the append's field of that name.
    pub fn not_deleted_since(&self) -> u64 {
        self.time.unwrap_or(0)
    }
}

/// Makes the leader's refusal into one that asks for a repeat, and holds it back until a repeat would get in.
pub async fn explain(io: &Io, failure: Failure) -> Failure {
    if !matches!(&failure, Failure::Refused(error) if error.code() == Code::NoSuchChannel) {
        return failure;
    }
    let woken_by = io.queues().freeze.as_ref().map(|it| it.woken_by);
    if let Some(woken_by) = woken_by {
        io.sleep(woken_by.min(io.deadline()).saturating_duration_since(io.now())).await;
    }
    refused(Code::Overloaded, format!("{}; send it again if it is still wanted", failure.error().message))
}
