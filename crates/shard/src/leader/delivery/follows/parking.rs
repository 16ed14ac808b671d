//! Where follows wait: by channel, for a change, and by time, for the end of their wait or of a pause,
//! or for an abandonment.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use runnel_model::ids::{LogTime, Map};
use runnel_model::time::Instant;

use crate::leader::context::reply_to::FollowId;
use crate::state::{SlotId, Table};

/// A channel counts as followed for between this and twice as long after an answer, since the next follow is
/// probably on its way.
const LINGER: Duration = Duration::from_secs(1);

/// What a parked follow waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spot {
    pub slot: SlotId,
    /// The narrowest change that wakes it.
    pub concern: Concern,
    pub deadline: Instant,
    /// The end of a pause, if nothing else keeps messages from it, or else the time at which its channel would be abandoned.
    pub opens_at: Option<LogTime>,
}

/// Whom a change of a channel concerns. Whatever concerns readers ends their follows or uses up their windows, and
/// leases have few. So no call can be repeated to have a crowd looked at again and again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Concern {
    Leases,
    /// Leases, and the readers of the present life.
    Readers,
    /// Also those who wait for the channel to be created.
    All,
}

#[derive(Default)]
struct Followed {
    left_at: Instant,
    is_lingering: bool,
    notified: Option<Concern>,
}

#[derive(Default)]
pub struct Parking {
    /// The table has a mark on each of these, which pins it and spares other channels a lookup here.
    channels: Map<SlotId, Followed>,
    lingering: VecDeque<(Instant, SlotId)>,
    notified: Vec<SlotId>,
    by_channel: BTreeSet<(SlotId, Concern, FollowId)>,
    by_deadline: BTreeSet<(Instant, FollowId)>,
    by_opening: BTreeSet<(LogTime, FollowId)>,
}

impl Parking {
    pub fn is_empty(&self) -> bool {
        self.channels.is_empty()
    }

    fn channel(&mut self, slot: SlotId, table: &mut Table) -> &mut Followed {
        table.set_followed(slot, true);
        self.channels.entry(slot).or_default()
    }

    pub fn park(&mut self, id: FollowId, spot: Spot, table: &mut Table) {
        self.channel(spot.slot, table);
        self.by_channel.insert((spot.slot, spot.concern, id));
        self.by_deadline.insert((spot.deadline, id));
        self.by_opening.extend(spot.opens_at.map(|time| (time, id)));
    }

    pub fn leave(&mut self, id: FollowId, spot: Spot, table: &mut Table, now: Instant) {
        self.by_channel.remove(&(spot.slot, spot.concern, id));
        self.by_deadline.remove(&(spot.deadline, id));
        spot.opens_at.into_iter().for_each(|time| _ = self.by_opening.remove(&(time, id)));
        self.linger(spot.slot, table, now);
    }

    /// Has a channel count as followed for a little while.
    pub fn linger(&mut self, slot: SlotId, table: &mut Table, now: Instant) {
        let channel = self.channel(slot, table);
        channel.left_at = now;
        if !std::mem::replace(&mut channel.is_lingering, true) {
            self.lingering.push_back((now + LINGER, slot));
        }
    }

    pub fn on(&self, slot: SlotId, concern: Concern) -> impl Iterator<Item = FollowId> + '_ {
        let from = self.by_channel.range((slot, Concern::Leases, FollowId::default())..);
        from.take_while(move |&&(other, woken_by, _)| other == slot && woken_by <= concern)
            .map(|&(.., id)| id)
    }

    /// Notes that a followed channel has changed.
    pub fn notify(&mut self, slot: SlotId, concern: Concern) {
        let channel = self.channels.get_mut(&slot).expect("the table says that it is followed");
        if channel.notified.is_none() {
            self.notified.push(slot);
        }
        channel.notified = channel.notified.max(Some(concern));
    }

    pub fn notify_all(&mut self) {
        self.channels
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|slot| self.notify(slot, Concern::All));
    }

    /// The follows that are parked on a channel which has changed.
    #[inline]
    pub fn next_notified(&mut self) -> Option<Vec<FollowId>> {
        let slot = self.notified.pop()?;
        let concern = self.channels.get_mut(&slot).and_then(|channel| channel.notified.take());
        Some(concern.into_iter().flat_map(|concern| self.on(slot, concern)).collect())
    }

    /// A follow whose time has come. It stays due until it leaves.
    pub fn next_due(&self, time: LogTime, now: Instant) -> Option<FollowId> {
        let opened = self.by_opening.first().filter(|(at, _)| *at <= time).map(|&(_, id)| id);
        opened.or(self.by_deadline.first().filter(|(at, _)| *at <= now).map(|&(_, id)| id))
    }

    /// Lets go of the channels that no follow has come back to.
    pub fn tidy(&mut self, table: &mut Table, now: Instant) {
        while let Some((_, slot)) = self.lingering.pop_front_if(|(until, _)| *until <= now) {
            let is_parked_on = self.on(slot, Concern::All).next().is_some();
            let channel = self.channels.get_mut(&slot).expect("it lingers");
            if is_parked_on {
                channel.is_lingering = false;
            } else if now < channel.left_at + LINGER {
                self.lingering.push_back((now + LINGER, slot));
            } else {
                self.channels.remove(&slot);
                table.set_followed(slot, false);
            }
        }
    }

    /// Lets go of every channel.
    pub fn clear(&mut self, table: &mut Table) {
        std::mem::take(self).channels.into_keys().for_each(|slot| table.set_followed(slot, false));
    }
}
