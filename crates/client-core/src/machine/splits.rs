//! Follows the splits of shards.
//!
//! Both halves of a shard begin with all of its sessions. So the client forks its own in the same way: the new one has the
//! same id and goes on from the same number, and each unanswered call and each hold goes to the half that has its channel.
//! Both are then opened as after a failover, and a call that was applied before the split is recognised as a retry.
//!
//! The client learns of a split from a description, or else from the `Opened` of the lower half. A shard closes every session
//! before it splits, so no call ever reaches the wrong half.

use std::sync::Arc;

use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{self, Cluster};
use runnel_proto::{Code, Error, ShardId};

use super::Machine;
use crate::agenda::{CallNumber, Timer};
use crate::call::Call;
use crate::time::Instant;

impl Machine {
    /// Makes a description the client's own. In that, no shard is pending whose split the client knows to have happened.
    pub(super) fn adopt_shards(&mut self, now: Instant, mut cluster: Arc<Cluster>) {
        let reads = self.forget_undone_splits(&cluster);
        let Some(before) = self.cluster.take() else { return self.cluster = Some(cluster) };
        for known in before.shards.iter().filter(|shard| !shard.is_pending) {
            if !is_owner(&cluster, known) {
                let cluster = Arc::make_mut(&mut cluster);
                match cluster.shards.iter_mut().find(|shard| shard.id == known.id) {
                    Some(shard) => shard.is_pending = false,
                    None => cluster.insert_shard(known.clone()),
                }
            }
        }
        self.cluster = Some(cluster.clone());

        for child in cluster.shards.iter().filter(|shard| !shard.is_pending && !is_owner(&before, shard)) {
            let (parent, child) = (before.owner_of(child.first_hash), ShardId(child.id));
            if let Some(parent) = parent.filter(|parent| self.sessions.get(parent).is_some()) {
                self.fork_session(now, parent, child, |call| {
                    !call.channel.is_empty() && cluster.shard_of(&call.topic, &call.channel) == Some(child)
                });
            }
        }
        reads.into_iter().for_each(|read| self.route(now, Box::new(read)));
    }

    /// A salvage may go on from a description that is older than the client's. The shards that it lacks have gone with their
    /// sessions, and later splits use their ids again. Gives their unanswered reads, which the channels' new shards can answer.
    fn forget_undone_splits(&mut self, salvaged: &Cluster) -> Vec<Call> {
        let (mut undone, mut reads, before) = (Vec::new(), Vec::new(), self.cluster.clone());
        let Some(known) = self.cluster.as_mut().filter(|known| known.epoch != salvaged.epoch) else {
            return reads;
        };
        for shard in &mut Arc::make_mut(known).shards {
            if salvaged.shard(ShardId(shard.id)).is_none_or(|it| it.first_hash != shard.first_hash) {
                shard.is_pending = true;
                undone.push(ShardId(shard.id));
            }
        }
        for shard in undone {
            self.leaders.remove(&shard);
            self.fail_writers(|_, channel| {
                before.as_ref().and_then(|it| it.shard_of(&channel.topic, &channel.name)) == Some(shard)
            });
            if self.sessions.get(&shard).is_some() {
                let is_read = |call: &Call| {
                    matches!(call.wire.kind, Some(Kind::Read(_) | Kind::Follow(_) | Kind::Inspect(_)))
                };
                for number in self.session(shard).numbers_where(is_read) {
                    reads.extend(self.withdraw(shard, number).map(|read| *read));
                }
                self.end_session(
                    shard,
                    Error::new(Code::SessionForgotten, "a salvage has undone the split of this shard"),
                );
            }
        }
        reads
    }

    fn end_session(&mut self, shard: ShardId, why: Error) {
        self.give_up_where(shard, why.clone(), |_| true);
        for id in self.session(shard).throttle.ids_where(|_| true) {
            // A refusal also ends the sends behind it.
            if self.session(shard).throttle.get(id).is_some() {
                let call = self.take_throttled(shard, id);
                self.give_up(&call, why.clone());
            }
        }
        for hold in self.session(shard).holds.all() {
            self.lose(hold, why.clone());
        }
        self.set_seek_timer(shard, None);
        self.retries_before_closing += std::mem::take(self.session(shard)).retries;
    }

    /// Whether the client has yet to hear of the split that has ended a shard's hashes at `end_hash`.
    pub(super) fn is_unknown_split(&self, shard: ShardId, end_hash: u32) -> bool {
        end_hash != 0 && self.cluster.as_ref().and_then(|cluster| cluster.owner_of(end_hash)) == Some(shard)
    }

    /// Takes a leader's word that its shard's hashes end at `end_hash`. Says whether the description was new enough for that.
    pub(super) fn learn_split(&mut self, now: Instant, parent: ShardId, end_hash: u32) -> bool {
        let mut cluster = Cluster::clone(self.cluster.as_ref().expect("a shard is being opened"));
        for shard in &mut cluster.shards {
            shard.is_pending &= shard.parent != parent.0 || shard.first_hash < end_hash;
        }
        self.adopt_shards(now, Arc::new(cluster));
        self.spread_members(now);
        !self.is_unknown_split(parent, end_hash)
    }

    /// Gives `child` a session, with all of `parent`'s that `moves` picks, and opens both afresh.
    fn fork_session(
        &mut self,
        now: Instant,
        parent: ShardId,
        child: ShardId,
        moves: impl Fn(&wire::Call) -> bool,
    ) {
        *self.sessions.get_or_begin(child) = self.session(parent).fork();

        for id in self.session(parent).holds.all() {
            if moves(&self.hold(id).call(Kind::Detach(wire::Empty {}))) {
                let (tokens, holds) = self.tokens_for(id);
                tokens.remove(id, holds);
                self.hold(id).shard = child;
                let (tokens, holds) = self.tokens_for(id);
                tokens.insert(id, holds);
            }
        }
        for number in self.session(parent).numbers_where(|call| moves(&call.wire)) {
            self.move_call(parent, child, number);
        }
        for detach in Vec::from_iter(self.session(parent).postponed.extract_if(.., |detach| moves(detach))) {
            self.postpone_detach(now, wire::Call { shard: child.0, ..detach });
        }
        for id in self.session(parent).throttle.ids_where(|call| moves(&call.wire)) {
            self.move_throttled(now, parent, child, id);
        }
        if let Some(until) = self.session(child).throttle.pause_end(now) {
            self.agenda.set(until, Timer::Unpause(child));
        }
        self.release_sends(now, parent);
        self.release_sends(now, child);
        self.seek(now, parent);
        self.seek(now, child);
    }

    fn move_call(&mut self, parent: ShardId, child: ShardId, number: CallNumber) {
        let mut call = self.withdraw(parent, number).expect("it has just been listed");
        call.wire.shard = child.0;
        if call.is_pipelined {
            self.pipelines.assign_number(&call, child, number);
        }
        for member in self.members.values_mut() {
            member.move_borrow((parent, number), (child, number));
        }
        call.set_timer(&mut self.agenda);
        self.session(child).insert(number, call);
    }
}

fn is_owner(cluster: &Cluster, shard: &wire::Shard) -> bool {
    cluster.shard(ShardId(shard.id)).is_some_and(|it| !it.is_pending)
}
