//! Gives [handles](runnel_model::handles) to the channels that are streaming, and takes them back.
//!
//! A channel gets one at its second send in a short time. The parts are unbound in turn, so no handle lasts for more than
//! a few seconds, and a channel that is still streaming then gets another. Erasure relies on that, since a handle outlasts its channel.
//!
//! A handle is used only behind its `Bind` and ahead of its part's next `Unbind`, and all of those reach the log in their order or not
//! at all. So nothing here waits for an entry to be applied, and a new leader needs to know nothing of the old one's handles.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_model::channel::Key;
use runnel_model::command::Command;
use runnel_model::handles::{Handle, MAX_HANDLES, PARTS};
use runnel_model::ids::{LogTime, Map, TopicId};
use runnel_model::message::NameHash;
use runnel_model::time::Instant;
use runnel_proto::versions::ROWS_FORMAT;
use smallvec::SmallVec;

use crate::leader::context::LeaderContext;
use crate::leader::context::timer_queue::Timer;
use crate::prefetch::prefetch;
use crate::timer::Due;

/// One part is unbound in each period. Two sends in the same period, or in consecutive ones, count as a stream.
const PERIOD: Duration = Duration::from_millis(250);
/// So many of the latest channels without a handle are remembered, at best.
const SIGHTINGS: usize = 1_024;
/// No record that is larger than this gets a handle.
const MAX_BOUND_BYTES: usize = 2 << 10;
/// In each period, so many channels may get one although their records have not been loaded.
const MAX_BLIND_BINDS: usize = 32;

/// A bound name. It is kept beside the others, since a leader compares one for each send.
#[repr(align(64))]
struct Name(SmallVec<[u8; 56]>);

#[derive(Clone, Copy, Default)]
struct Sighting {
    /// The bits of the name's hash that do not choose its place.
    tag: u16,
    period: u16,
}

#[derive(Default)]
pub struct Binder {
    /// Of several names with one hash, only the first gets a handle.
    by_hash: Map<(TopicId, u32), Handle>,
    /// By handle.
    names: Vec<Name>,
    free: Vec<Handle>,
    sightings: Vec<Sighting>,
    /// A bit for each part that may have bound handles.
    bound_parts: u16,
    /// The last cutoff of erasure at which all were unbound.
    passed_cutoff: LogTime,
    next_part: u8,
    unbinds_at: Instant,
    /// How many channels have asked for a handle since then, while their records were not in memory.
    blind_binds: usize,
    blind_since: Instant,
}

impl Binder {
    /// Whether every replica of the shard can apply rows, and will stay able to.
    #[inline]
    pub fn is_allowed(cx: &LeaderContext) -> bool {
        cx.view.cluster.format() >= ROWS_FORMAT
    }

    #[inline]
    pub fn handle_of(&self, key: Key, hash: NameHash) -> Option<Handle> {
        self.guess(key.topic, hash).filter(|&handle| self.stands_for(handle, key.name))
    }

    /// The only handle that a name with this hash can have in a topic. It has the processor fetch that handle's name.
    #[inline(always)]
    pub fn guess(&self, topic: TopicId, hash: NameHash) -> Option<Handle> {
        let handle = *self.by_hash.get(&(topic, hash.0))?;
        prefetch(&self.names[usize::from(handle.0)]);
        Some(handle)
    }

    /// Whether a [guess](Binder::guess) was right. No part may have been unbound since.
    #[inline(always)]
    pub fn stands_for(&self, handle: Handle, name: &[u8]) -> bool {
        self.names[usize::from(handle.0)].0[..] == *name
    }

    /// A handle pins its record on every replica, and counts against no subject.
    fn may_pin(&mut self, key: Key, cx: &LeaderContext) -> bool {
        if cx.view.memory.are_tables_full {
            return false;
        }
        if let Some(slot) = cx.state.table.peek(key) {
            return cx.state.table.slot_bytes(slot) <= MAX_BOUND_BYTES;
        }
        if cx.now >= self.blind_since + PERIOD {
            (self.blind_binds, self.blind_since) = (0, cx.now);
        }
        self.blind_binds += 1;
        self.blind_binds <= MAX_BLIND_BINDS
    }

    /// Call when a send, or an append that fits a row, has been logged under its channel's name.
    pub fn note_named_send(&mut self, key: Key, hash: NameHash, cx: &mut LeaderContext) {
        // Nobody is charged for a `Bind`, so there are none while room is rationed.
        if cx.rate_limit.is_in_force() || !self.is_seen_again(hash, cx.now) {
            return;
        }
        if self.by_hash.len() == MAX_HANDLES
            || self.by_hash.contains_key(&(key.topic, hash.0))
            || !self.may_pin(key, cx)
        {
            return;
        }
        let handle = self.free.pop().unwrap_or_else(|| {
            self.names.push(Name(SmallVec::new()));
            Handle(self.names.len() as u16 - 1)
        });
        self.names[usize::from(handle.0)] = Name(key.name.into());
        self.by_hash.insert((key.topic, hash.0), handle);
        if self.bound_parts == 0 {
            (self.next_part, self.unbinds_at) = ((handle.part() + 1) % PARTS, cx.now + PERIOD);
            cx.timers.arm(Timer::Handles);
        }
        self.bound_parts |= 1 << handle.part();
        cx.local.counters.binds += 1;
        cx.proposals.push(Command::Bind(handle, key), cx.now);
    }

    fn is_seen_again(&mut self, hash: NameHash, now: Instant) -> bool {
        self.sightings.resize(SIGHTINGS, Sighting::default());
        let period = (now.since(Instant::ZERO).as_millis() / PERIOD.as_millis()) as u16;
        let new = Sighting { tag: (hash.0 >> 16) as u16, period };
        let old = std::mem::replace(&mut self.sightings[hash.0 as usize % SIGHTINGS], new);
        old.tag == new.tag && new.period.wrapping_sub(old.period) <= 1
    }

    pub fn due(&self) -> Due {
        if self.bound_parts == 0 { Due::Never } else { Due::AnyTickFrom(self.unbinds_at) }
    }

    /// Unbinds what earlier leaders have bound. Call it once all of their entries have been applied. An entry for this alone would
    /// cost a failover two more syncs.
    pub fn unbind_inherited(cx: &mut LeaderContext) {
        let parts = BTreeSet::from_iter(cx.state.bindings().map(|(handle, _)| handle.part()));
        parts.into_iter().for_each(|part| cx.proposals.push_rider(Command::Unbind(part)));
    }

    /// Unbinds every handle that was bound before an erasure's cutoff, and with them all others.
    pub fn pass_cutoff(&mut self, cutoff: LogTime, cx: &mut LeaderContext) {
        if self.passed_cutoff != cutoff && cx.state.has_handle_from_before(cutoff) {
            self.unbind_all(cx);
            // The unbinding of inherited handles may be waiting for an entry.
            cx.proposals.hurry(cx.now);
            self.passed_cutoff = cutoff;
        }
    }

    fn unbind_all(&mut self, cx: &mut LeaderContext) {
        (0..PARTS).for_each(|part| self.unbind(part, cx.now, cx));
    }

    /// Unbinds the next part, or all of them if this leader has been held up.
    pub fn unbind_next(&mut self, cx: &mut LeaderContext) {
        if cx.now >= self.unbinds_at + PERIOD {
            return self.unbind_all(cx);
        }
        let part = self.next_part;
        (self.next_part, self.unbinds_at) = ((part + 1) % PARTS, cx.now + PERIOD);
        // Nothing waits for it, so it goes with the stream's next send, and costs no sync or sector of its own.
        self.unbind(part, cx.now + PERIOD, cx);
    }

    fn unbind(&mut self, part: u8, due: Instant, cx: &mut LeaderContext) {
        if self.bound_parts & 1 << part == 0 {
            return;
        }
        self.bound_parts &= !(1 << part);
        self.free
            .extend(self.by_hash.extract_if(|_, handle| handle.part() == part).map(|(_, handle)| handle));
        // The lowest are used first, so that replicas' tables stay short.
        self.free.sort_unstable_by(|one, other| other.cmp(one));
        cx.proposals.push(Command::Unbind(part), due);
        if self.bound_parts == 0 {
            *self = Binder { passed_cutoff: self.passed_cutoff, ..Binder::default() };
        }
    }
}
