//! Getting a follow its messages: from memory if they are new, and otherwise from disk, in its connection's turn.

use runnel_model::channel::Record;
use runnel_model::ids::ConnectionId;
use runnel_model::storage::{Missing, Read};
use runnel_proto::limits::MAX_PAGE_ITEMS;
use runnel_proto::{Position, wire};

use super::parking::Concern;
use super::{Follow, FollowId, Occasion, Wait};
use crate::context::{ReadKind, Turn};
use crate::leader::Leading;
use crate::leader::pages::Reading;
use crate::leader::reads::{is_near_end, too_late};
use crate::leader::reply_to::ReplyTo;
use crate::state::SlotId;

/// A follow that goes on shares its connection's turns with holds, so it reads little more than they do.
const TURN_BYTES: u32 = 256 << 10;

impl Leading<'_> {
    /// The messages from `first` on, if they can go out now. If not, the follow waits for its turn or for the disk.
    pub(super) fn fetch(
        &mut self,
        id: FollowId,
        record: &Record,
        first: u64,
        occasion: Occasion,
    ) -> Option<Vec<wire::Message>> {
        let Follow { slot, asked, reply_to, lease, .. } = self.leader.follows.all[&id];
        let (position, is_turn) = (record.position(first), matches!(occasion, Occasion::Turn));
        if let Occasion::Read(mut messages) = occasion {
            messages.retain(|message| message.position >= Some(position));
            if messages.first().is_some_and(|message| message.position == Some(position)) {
                return Some(messages);
            }
        }
        if self.cx.local.clients.has_room(id.0)
            && let Some(messages) = self.answer_from_memory(record, first, MAX_PAGE_ITEMS, asked.max_bytes)
        {
            return Some(messages);
        }
        let is_tailing = asked.goes_on && asked.wait != 0;
        let kind = match is_near_end(record, first) {
            true if is_tailing || lease.is_some() => ReadKind::Near,
            true => ReadKind::ShortPage,
            false if is_tailing => ReadKind::Backlog,
            false => ReadKind::Page,
        };
        let budget = if asked.goes_on { asked.max_bytes.min(TURN_BYTES) } else { asked.max_bytes };
        let (shard, turn) = (self.leader.shard, Turn::Follow { number: id.1 });
        if !is_turn {
            self.cx.local.clients.enqueue(id.0, shard, turn);
        } else if self.cx.local.clients.claims_slot(id.0, kind, shard, turn) {
            let read = Read {
                budget,
                may_end_early: true,
                ..self.plan_read(slot, record, first, MAX_PAGE_ITEMS, 0)
            };
            if self.sheds_read(reply_to, &read) {
                self.refuse_follow(id, too_late());
            } else {
                self.start_read(id.0, kind, Reading::Follow { id, reply_to, kind, first: position }, read);
            }
            return None;
        }
        self.follow_mut(id).wait = Wait::Turn;
        None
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
    ) -> Option<ReplyTo> {
        let slot = self.leader.follows.all.get(&id)?.slot;
        if result.is_err() && self.state.record(slot).retains(first) {
            return Some(self.drop_follow(id));
        }
        let messages = result.ok().filter(|_| !self.cx.local.clients.is_overfed(id.0));
        self.advance(id, Occasion::Read(messages.unwrap_or_default()));
        None
    }

    /// Call when a channel has got a message.
    #[inline]
    pub(in crate::leader) fn notify_readers(&mut self, slot: SlotId) {
        if self.state.table.is_followed(slot) {
            self.leader.follows.parking.notify(slot, Concern::Readers);
        }
    }
}
