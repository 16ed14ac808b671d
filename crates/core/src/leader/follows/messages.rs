//! Getting a follow its messages: from memory if they are new, and otherwise from disk, in its connection's turn.

use runnel_proto::limits::{MAX_PAGE_ITEMS, window_cost};
use runnel_proto::{Position, wire};

use super::parking::Concern;
use super::{Follow, FollowId, Occasion, Wait};
use crate::channel::Record;
use crate::context::Turn;
use crate::ids::ConnectionId;
use crate::leader::Leading;
use crate::leader::asker::Asker;
use crate::leader::pages::Reading;
use crate::message::Stored;
use crate::state::Subject;
use crate::storage::Missing;

/// A follow that goes on shares its connection's turns with holds, so it reads little more than they do.
const TURN_BYTES: u32 = 256 << 10;

impl Leading<'_> {
    /// Whether a follow carries on from an earlier answer, and so takes its turns among the holds.
    pub(in crate::leader) fn goes_on(&self, id: FollowId) -> bool {
        self.leader.follows.all[&id].asked.goes_on
    }

    /// The messages from `first` on, if they can go out now. If not, the follow waits for its turn or for the disk.
    pub(super) fn fetch(
        &mut self,
        id: FollowId,
        record: &Record,
        first: u64,
        occasion: Occasion,
    ) -> Option<Vec<wire::Message>> {
        let Follow { slot, asked, .. } = self.leader.follows.all[&id];
        let (position, is_turn) = (record.position(first), matches!(occasion, Occasion::Turn));
        if let Occasion::Read(mut messages) = occasion {
            messages.retain(|message| message.position >= Some(position));
            if messages.first().is_some_and(|message| message.position == Some(position)) {
                return Some(messages);
            }
        }
        if self.cx.local.clients.has_room(id.0)
            && let Some(messages) = self.kept(record, first, asked.max_bytes)
        {
            return Some(messages);
        }
        if is_turn {
            let mut read = self.plan_read(slot, record, first, MAX_PAGE_ITEMS, 0);
            read.budget = if asked.goes_on { asked.max_bytes.min(TURN_BYTES) } else { asked.max_bytes };
            self.start_read(id.0, Reading::Follow(id, position), read);
        } else {
            self.follow_mut(id).wait = Wait::Turn;
            let turn = Turn::Follow { number: id.1, goes_on: asked.goes_on };
            self.cx.local.clients.enqueue(id.0, self.leader.shard, turn);
        }
        None
    }

    /// A whole answer's messages, if they are all in memory.
    fn kept(&self, record: &Record, first: u64, max_bytes: u32) -> Option<Vec<wire::Message>> {
        let (mut messages, mut cost) = (Vec::new(), 0);
        for position in (first..=record.last).take(MAX_PAGE_ITEMS as usize).map(|seq| record.position(seq)) {
            let kept = self.leader.follows.recent.get(position)?;
            let message = Stored::decode(&kept).and_then(|stored| stored.to_wire(position, &kept));
            let message = message.expect("a leader encoded it");
            cost += window_cost(&message.body, &message.headers);
            messages.push(message);
            if cost >= max_bytes {
                break;
            }
        }
        Some(messages)
    }

    /// A follow's turn has come in its connection's ready set.
    pub fn serve_follow(&mut self, connection: ConnectionId, number: u32) {
        let id = (connection, number);
        if self.leader.follows.all.get(&id).is_some_and(|follow| follow.wait == Wait::Turn) {
            self.advance(id, Occasion::Turn);
        }
    }

    /// Takes what has been read for a follow. If messages that are held were not there, ends it and says whose it was.
    pub(in crate::leader) fn follow_read(
        &mut self,
        id: FollowId,
        first: Position,
        result: Result<Vec<wire::Message>, Missing>,
    ) -> Option<Asker> {
        let slot = self.leader.follows.all.get(&id)?.slot;
        if result.is_err() && self.state.record(slot).holds(first) {
            return Some(self.drop_follow(id));
        }
        let messages = result.ok().filter(|_| !self.cx.local.clients.is_overfed(id.0));
        self.advance(id, Occasion::Read(messages.unwrap_or_default()));
        None
    }

    /// Call when a channel has got a message, which is at `seq`.
    #[inline]
    pub(in crate::leader) fn keep_for_follows(
        &mut self,
        Subject { slot, record }: Subject,
        seq: u64,
        message: &[u8],
    ) {
        if self.state.table.is_followed(slot) {
            self.leader.follows.recent.keep(record.position(seq), message, self.cx.view.config.follow_bytes);
            self.leader.follows.parking.stir(slot, Concern::Readers);
        }
    }
}
