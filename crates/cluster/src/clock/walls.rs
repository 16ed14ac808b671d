//! By how much each of the cluster's wall clocks is outside its node's bounds.
//!
//! Clocks that have leapt together may have been set right, so callers' times must hold by them too. One rule says when:
//! **a leap counts while more clocks were last heard to show it than are now heard not to.** So silence never ends a leap,
//! and a clock that comes back does.
//!
//! A clock that went back while its node heard no other may have been set together with those of all nodes that are still absent.
//! So it counts by itself until half of the members are heard not to show its leap.
//!
//! Not every node hears every other. While any clock is out, heartbeats therefore pass on all that their senders know, and
//! the newest version of each node's word wins. That is saved with the bounds, so a restart forgets nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_model::config::HEARTBEAT;
use runnel_model::ids::LogTime;
use runnel_model::notes::WallError;
use runnel_model::time::Instant;
use runnel_proto::NodeId;

use super::reading::NEAR;

/// A clock counts as heard for this long. That covers two hops of slow heartbeats over slow links.
const HEARD_FOR: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
struct Wall {
    version: u64,
    /// Negative if the clock is behind, and 0 if it is no further out than right clocks are.
    millis: i64,
    /// See [`WallError::was_set_unseen`].
    was_set_unseen: bool,
    heard_at: Option<Instant>,
}

/// See the module.
#[derive(Debug, Default)]
pub struct Walls {
    all: BTreeMap<NodeId, Wall>,
    /// What was heard before this moment is from before a pause or a cut.
    deaf_from: Instant,
    next_version_at: Instant,
    /// Until then some node may believe that a clock is out.
    tells_until: Instant,
    /// Whether a clock has gone out or come back since the last save.
    pub has_unsaved_change: bool,
    /// By how many milliseconds most wall clocks are behind the earliest bounds.
    pub(super) behind: u64,
    /// By how many they are ahead of the latest bounds.
    pub(super) ahead: u64,
    /// What that last was, when it was not 0.
    pub(super) last_ahead: u64,
    /// How many more clocks would have to be out in one direction, for those to be most of the members'.
    pub(super) short_of_majority: usize,
    /// Whether no clock is out, or most members' are heard to be within their bounds.
    pub(super) are_within: bool,
}

impl Walls {
    pub(super) fn restore(saved: &[WallError]) -> Walls {
        let wall = |it: &WallError| {
            (
                NodeId(it.node),
                Wall {
                    version: it.version,
                    millis: it.millis,
                    was_set_unseen: it.was_set_unseen,
                    heard_at: None,
                },
            )
        };
        Walls { all: saved.iter().map(wall).collect(), ..Walls::default() }
    }

    pub(super) fn errors(&self) -> Vec<WallError> {
        let told = self.all.iter().filter(|(_, it)| it.version != 0);
        told.map(|(node, it)| WallError {
            node: node.0,
            version: it.version,
            millis: it.millis,
            was_set_unseen: it.was_set_unseen,
        })
        .collect()
    }

    /// What a heartbeat passes on. That is nothing while all clocks are right.
    pub fn to_tell(&self, now: Instant) -> Vec<WallError> {
        if now < self.tells_until { self.errors() } else { Vec::new() }
    }

    /// Takes what a peer has told at some moment between `since` and `now`.
    pub fn hear(&mut self, from: NodeId, errors: &[WallError], since: Instant, now: Instant) {
        let sender = self.all.entry(from).or_default();
        sender.heard_at = sender.heard_at.max(Some(since));
        for &WallError { node, version, millis, was_set_unseen } in errors {
            if millis != 0 {
                self.tells_until = now + HEARD_FOR;
            }
            self.update(NodeId(node), Wall { version, millis, was_set_unseen, heard_at: Some(since) });
        }
    }

    fn update(&mut self, node: NodeId, new: Wall) {
        let known = self.all.entry(node).or_default();
        if new.version > known.version {
            self.has_unsaved_change |=
                new.millis.signum() != known.millis.signum() || new.was_set_unseen != known.was_set_unseen;
            *known = Wall { heard_at: known.heard_at.max(new.heard_at), ..new };
        }
    }

    /// Forgets the clocks of nodes that have been removed.
    pub fn forget(&mut self, is_removed: impl Fn(NodeId) -> bool) {
        self.all.retain(|&node, _| !is_removed(node));
    }

    /// Takes this node's own error. Bounds that no vote has checked since `unchecked_from` widen until they reach any clock,
    /// so they cannot show that it has come back. Versions follow `earliest`, in order to rise across reboots.
    pub(super) fn measure(
        &mut self,
        me: NodeId,
        millis: i64,
        earliest: LogTime,
        unchecked_from: Option<Instant>,
        is_set_unseen: bool,
        now: Instant,
    ) {
        self.deaf_from = unchecked_from.unwrap_or(self.deaf_from);
        let known = self.all.entry(me).or_default();
        known.heard_at = Some(now);
        let millis = if millis.abs() > NEAR / 1_000 { millis } else { 0 };
        let is_blurred =
            unchecked_from.is_some() && (known.millis.min(0)..=known.millis.max(0)).contains(&millis);
        let millis = if is_blurred { known.millis } else { millis };
        let was_set_unseen = millis < 0 && (known.was_set_unseen || is_set_unseen && known.millis >= 0);
        // A version that rises also tells distant nodes that this one is running.
        if millis != known.millis || (self.next_version_at..self.tells_until).contains(&now) {
            let version = earliest.max(known.version.saturating_add(1));
            self.next_version_at = now + HEARTBEAT;
            self.update(me, Wall { version, millis, was_set_unseen, heard_at: Some(now) });
        }
    }

    fn is_heard(&self, wall: &Wall, now: Instant) -> bool {
        wall.heard_at.is_some_and(|at| at >= self.deaf_from && now < at + HEARD_FOR)
    }

    /// How many clocks are heard now, with this node's own.
    pub(super) fn heard(&self, now: Instant) -> usize {
        self.all.values().filter(|it| self.is_heard(it, now)).count()
    }

    /// Applies the module's rule. It takes two clocks, unless the node `is_alone`.
    /// Says whether some clocks show a leap that would count if the unheard `members` showed it too.
    pub(super) fn count(&mut self, me: NodeId, is_alone: bool, members: usize, now: Instant) -> bool {
        (self.behind, self.ahead, self.are_within) = (0, 0, true);
        let out = |side: i64| self.all.values().filter(|it| it.millis.signum() == side).count();
        let most_out = out(-1).max(out(1));
        self.short_of_majority = (members / 2 + 1).saturating_sub(most_out);
        if most_out == 0 {
            return false;
        }
        self.tells_until = now + HEARD_FOR;
        let is_heard = |it: &Wall| self.is_heard(it, now);
        let are_within = 2 * self.all.values().filter(|it| it.millis == 0 && is_heard(it)).count() > members;
        let is_outvoted =
            2 * self.all.values().filter(|it| it.millis >= 0 && is_heard(it)).count() >= members;
        let mut is_undecided = false;
        [self.behind, self.ahead] = [-1, 1].map(|sign| {
            let (out, others): (Vec<&Wall>, Vec<&Wall>) =
                self.all.values().partition(|it| it.millis.signum() == sign);
            let against = others.into_iter().filter(|it| is_heard(it)).count();
            let mut sizes = Vec::from_iter(out.iter().map(|it| it.millis.unsigned_abs()));
            sizes.sort_unstable_by(|one, other| other.cmp(one));
            let middle = ((sizes.len() + against) / 2).max(usize::from(!is_alone));
            is_undecided |= (1..=middle).contains(&sizes.len()) && 2 * against < members;
            sizes.get(middle).copied().unwrap_or(0)
        });
        self.are_within = are_within;
        if is_outvoted {
            if let Some(&own) = self.all.get(&me).filter(|it| it.was_set_unseen) {
                self.update(
                    me,
                    Wall { version: own.version.saturating_add(1), was_set_unseen: false, ..own },
                );
            }
        } else if self.behind == 0 {
            let unseen = self.all.values().filter(|it| it.was_set_unseen);
            self.behind = unseen.map(|it| it.millis.unsigned_abs()).max().unwrap_or(0);
        }
        if self.ahead != 0 {
            self.last_ahead = self.ahead;
        }
        is_undecided
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unchecked_bounds_shrink_no_error_but_show_one_in_the_other_direction() {
        let mut walls = Walls::default();
        for (measured, told) in [(9_000, 9_000), (0, 9_000), (-1_000, -1_000)] {
            walls.measure(NodeId(1), measured, 1, Some(Instant::ZERO), false, Instant::ZERO);
            assert_eq!(walls.errors()[0].millis, told);
        }
    }
}
