//! The sessions that begin while the disks have room only for deletes.
//!
//! An operator needs a session in order to delete, so no shortage may refuse them all, and without tokens only a client's
//! word tells an operator from a flood. But sessions are stored. So a shard keeps only so many of these *latecomers*, and one more takes
//! the place of an old one. A latecomer has no holds, because attaches are refused. All that it can lose is the outcome
//! of a delete that is under way, which then ends as unknown. Once there is headroom, it is a session like any other.

use std::cmp::Reverse;

use runnel_model::command::ClientId;
use runnel_model::ids::{ConnectionId, Map, SubjectId};
use runnel_proto::grants::Action;

use super::Leading;
use super::rate_limit::{Caller, Need, OWN_SHARE_BYTES};

/// The most latecomers in a shard. Only the older half can be replaced, which leaves each over ten seconds for its calls.
const MAX_LATECOMERS: usize = 512;

/// The oldest comes first.
pub type Latecomers = Vec<(ClientId, SubjectId)>;

impl Leading<'_> {
    /// Says whether the disks have room for a new session now, and counts it if so.
    pub(super) fn find_room_for_session(
        &mut self,
        connection: ConnectionId,
        client: ClientId,
        subject: SubjectId,
        makes_room: bool,
    ) -> bool {
        let grants = self.cx.local.clients.all.get(&connection).and_then(|it| it.grants.as_deref());
        let may_delete = grants.is_none_or(|it| it.all.iter().any(|grant| grant.action == Action::Admin));
        let need = if may_delete { Need::AdminConnects } else { Need::Connects };
        let (is_late, bindings) = (self.lacks_headroom(), &self.leader.bindings);
        let must_replace = is_late && bindings.latecomers.len() >= MAX_LATECOMERS;
        // A session that is still on its way through the log can't be replaced.
        if must_replace && bindings.budget.proposed.total().sessions >= MAX_LATECOMERS as u64 / 2 {
            return false;
        }
        // A replaced session leaves a tombstone in the index, so each share allows only one in a heartbeat.
        let bytes = if must_replace { OWN_SHARE_BYTES } else { client.len() as u64 };
        if !self.leader.rate_limit.admit(Caller { connection, subject, call: None, makes_room }, need, bytes)
        {
            return false;
        }
        if must_replace {
            self.evict_a_latecomer();
        }
        if is_late {
            self.leader.bindings.latecomers.push((client, subject));
        }
        true
    }

    /// Picks from the subject that has the most, so that a flood replaces its own. An absent session goes first.
    fn evict_a_latecomer(&mut self) {
        let (bindings, sessions) = (&self.leader.bindings, &self.state.sessions);
        let mut counts = Map::<SubjectId, usize>::default();
        for &(_, subject) in &bindings.latecomers {
            *counts.entry(subject).or_default() += 1;
        }
        let rank = |&at: &usize| {
            let (client, subject) = bindings.latecomers[at];
            let is_bound = sessions.of_client(&client).is_some_and(|session| bindings.is_bound(session));
            (Reverse(counts[&subject]), is_bound)
        };
        let at = (0..MAX_LATECOMERS / 2).min_by_key(rank).expect("the range is not empty");
        let (client, _) = self.leader.bindings.latecomers.remove(at);
        if let Some(session) = self.state.sessions.of_client(&client) {
            self.evict_session(session);
        }
    }
}
