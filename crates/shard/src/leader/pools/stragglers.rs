//! **Stragglers** are loans that have been recalled, and whose handlers have not let go of them yet.
//!
//! Such a handler can still kill its worker, so that death counts against it. But the channel has usually been lent
//! again by then, and a channel that is always lent never backs off. So once a message has had such
//! a death, the pools wait for each of its later stragglers to end.
//!
//! Only the leader knows this. Whatever it forgets leaves a death uncounted, and never counts one.

use std::collections::VecDeque;
use std::time::Duration;

use runnel_model::channel::Key;
use runnel_model::ids::{ConnectionId, GroupId, SessionId, TopicId};
use runnel_model::time::Instant;
use runnel_proto::{Position, Token};

/// A leader remembers so many stragglers, and as many messages that have had one die.
const MAX_REMEMBERED: usize = 1_024;
/// The probe of a short loan's worker is still unanswered at the deadline, so its outcome is awaited for this long.
const PROBE_WAIT: Duration = Duration::from_secs(3);
/// A straggler is awaited for twice as long as its message last took to kill, within these limits.
const SHORTEST_WAIT: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(3_600);

/// One group's first unread message.
#[derive(Clone, PartialEq, Eq)]
pub struct Job {
    pub message: Position,
    pub group: GroupId,
    pub topic: TopicId,
    pub channel: Box<[u8]>,
}

impl Job {
    pub fn new(key: Key, group: GroupId, message: Position) -> Job {
        Job { message, group, topic: key.topic, channel: key.name.into() }
    }
}

pub struct Straggler {
    pub job: Job,
    pub token: Token,
    pub session: SessionId,
    pub connection: ConnectionId,
    pub began_at: Instant,
    pub recalled_at: Instant,
}

/// A job that has had a straggler die.
struct Suspect {
    job: Job,
    wait: Duration,
    awaited_until: Instant,
}

#[derive(Default)]
pub struct Stragglers {
    /// The oldest comes first.
    all: VecDeque<Straggler>,
    suspects: VecDeque<Suspect>,
    /// Whether one may have been recalled in the last [`PROBE_WAIT`].
    has_recent: bool,
}

fn remember<T>(all: &mut VecDeque<T>, new: T) {
    if all.len() == MAX_REMEMBERED {
        all.pop_front();
    }
    all.push_back(new);
}

impl Stragglers {
    pub fn add(&mut self, straggler: Straggler) {
        if let Some(suspect) = self.suspects.iter_mut().find(|it| it.job == straggler.job) {
            suspect.awaited_until = straggler.recalled_at + suspect.wait;
        }
        remember(&mut self.all, straggler);
        self.has_recent = true;
    }

    /// Call for every detach.
    pub fn let_go(&mut self, session: SessionId, token: Token) {
        let at = self.all.iter().position(|it| (it.session, it.token) == (session, token));
        if let Some(ended) = at.and_then(|at| self.all.remove(at)) {
            self.end_wait(&ended.job);
        }
    }

    pub fn end_wait(&mut self, job: &Job) {
        if let Some(suspect) = self.suspects.iter_mut().find(|it| it.job == *job) {
            suspect.awaited_until = Instant::ZERO;
        }
    }

    /// Until when a job must not be lent.
    pub fn awaited_until(&self, job: &Job) -> Instant {
        self.suspects.iter().find(|it| it.job == *job).map_or(Instant::ZERO, |it| it.awaited_until)
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.all.retain(|it| it.connection != connection);
    }

    /// Takes the stragglers of a worker that seems to have died. One death counts once, so each job has only its latest.
    pub fn take_dead(&mut self, connection: ConnectionId, now: Instant) -> Vec<Straggler> {
        let (own, others) = self.all.drain(..).partition(|it| it.connection == connection);
        self.all = others;
        let mut dead = Vec::<Straggler>::new();
        for straggler in own {
            if let Some(earlier) = dead.iter_mut().find(|it| it.job == straggler.job) {
                *earlier = straggler;
                continue;
            }
            let wait = (now.since(straggler.recalled_at) * 2).clamp(SHORTEST_WAIT, LONGEST_WAIT);
            match self.suspects.iter_mut().find(|it| it.job == straggler.job) {
                Some(suspect) => suspect.wait = wait,
                None => remember(
                    &mut self.suspects,
                    Suspect { job: straggler.job.clone(), wait, awaited_until: Instant::ZERO },
                ),
            }
            dead.push(straggler);
        }
        dead
    }

    pub fn has_recent(&self) -> bool {
        self.has_recent
    }

    /// The connections whose probes may yet show that their machines had vanished when their loans were recalled.
    pub fn recently_probed(&mut self, now: Instant) -> Vec<ConnectionId> {
        let recent = self.all.iter().rev().take_while(|it| now < it.recalled_at + PROBE_WAIT);
        let mut connections = Vec::from_iter(recent.map(|it| it.connection));
        connections.dedup();
        self.has_recent = !connections.is_empty();
        connections
    }
}
