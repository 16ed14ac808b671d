//! The sessions that begin while the disks have room only for deletes.
//!
//! An operator needs a session in order to delete, so no shortage may refuse them all, and without tokens only a client's
//! word tells an operator from a flood. But sessions are stored. So a shard keeps only so many of these *latecomers*, and one more takes
//! the place of an old one. A latecomer has no holds, because attaches are refused. All that it can lose is the outcome
//! of a delete that is under way, which then ends as unknown. Once there is headroom, it is a session like any other.

use std::cmp::Reverse;

use runnel_model::command::ClientId;
use runnel_model::ids::{Map, SessionId, SubjectId};
use runnel_proto::grants::Action;

use super::bindings::Bindings;
use crate::leader::context::LeaderContext;
use crate::leader::context::rate_limit::{Caller, Need, OWN_SHARE_BYTES};

/// The most latecomers in a shard. Only the older half can be replaced, which leaves each over ten seconds for its calls.
const MAX_LATECOMERS: usize = 512;

struct Latecomer {
    client: ClientId,
    subject: SubjectId,
}

#[derive(Default)]
pub struct Latecomers {
    /// The oldest comes first.
    all: Vec<Latecomer>,
}

/// The room for a new session.
pub enum Room {
    None,
    Free,
    /// The caller must end this session.
    InPlaceOf(SessionId),
}

impl Latecomers {
    /// Says whether the disks have room for a new session now, and counts it if so.
    pub fn find_room(
        &mut self,
        caller: Caller,
        client: ClientId,
        bindings: &Bindings,
        cx: &mut LeaderContext,
    ) -> Room {
        let grants = cx.local.clients.all.get(&caller.connection).and_then(|it| it.grants.as_deref());
        let may_delete = grants.is_none_or(|it| it.all.iter().any(|grant| grant.action == Action::Admin));
        let need = if may_delete { Need::AdminConnects } else { Need::Connects };
        let is_late = cx.lacks_headroom();
        let must_replace = is_late && self.all.len() >= MAX_LATECOMERS;
        // A session that is still on its way through the log can't be replaced.
        if must_replace && bindings.proposed_sessions() >= MAX_LATECOMERS as u64 / 2 {
            return Room::None;
        }
        // A replaced session leaves a tombstone in the index, so each share allows only one in a heartbeat.
        let bytes = if must_replace { OWN_SHARE_BYTES } else { client.len() as u64 };
        if !cx.rate_limit.admit(caller, need, bytes) {
            return Room::None;
        }
        let replaced = if must_replace { self.remove_one(bindings, cx) } else { None };
        if is_late {
            self.all.push(Latecomer { client, subject: caller.subject });
        }
        replaced.map_or(Room::Free, Room::InPlaceOf)
    }

    /// Makes them sessions like any other.
    #[inline]
    pub fn clear(&mut self) {
        self.all.clear();
    }

    /// Picks from the subject that has the most, so that a flood replaces its own. An absent session goes first.
    fn remove_one(&mut self, bindings: &Bindings, cx: &LeaderContext) -> Option<SessionId> {
        let sessions = &cx.state.sessions;
        let mut counts = Map::<SubjectId, usize>::default();
        for &Latecomer { subject, .. } in &self.all {
            *counts.entry(subject).or_default() += 1;
        }
        let rank = |&at: &usize| {
            let Latecomer { client, subject } = self.all[at];
            let is_bound = sessions.of_client(&client).is_some_and(|session| bindings.is_bound(session));
            (Reverse(counts[&subject]), is_bound)
        };
        let at = (0..MAX_LATECOMERS / 2).min_by_key(rank).expect("the range is not empty");
        sessions.of_client(&self.all.remove(at).client)
    }
}
