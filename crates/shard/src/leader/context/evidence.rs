//! What a leader has seen of the steps of a delivery that need more than the log.

use std::time::Duration;

use runnel_model::config::STALL;
use runnel_model::time::Instant;
use runnel_proto::wire::replica_status::Service;

/// A refusal for overload is reported for this long, since an overloaded leader refuses in bursts.
pub const SHEDDING_LINGERS: Duration = Duration::from_secs(1);

/// What one leader has seen of the steps that need more than the log.
#[derive(Default)]
pub struct Evidence {
    lease_held_at: Option<Instant>,
    lease_wanted_since: Option<Instant>,
    clock_unchecked_since: Option<Instant>,
    send_shed_at: Option<Instant>,
}

impl Evidence {
    pub fn lease_wanted(&mut self, now: Instant) {
        self.lease_wanted_since.get_or_insert(now);
    }

    #[inline]
    pub fn lease_held(&mut self, now: Instant) {
        (self.lease_held_at, self.lease_wanted_since) = (Some(now), None);
    }

    pub fn awaits_lease(&self) -> bool {
        self.lease_wanted_since.is_some()
    }

    pub fn clock_seen(&mut self, is_checked: bool, now: Instant) {
        self.clock_unchecked_since = (!is_checked).then(|| self.clock_unchecked_since.unwrap_or(now));
    }

    pub fn send_shed(&mut self, now: Instant) {
        self.send_shed_at = Some(now);
    }

    pub fn has_shed_lately(&self, now: Instant) -> bool {
        is_within(self.send_shed_at, SHEDDING_LINGERS, now)
    }

    pub fn has_held_lease_within(&self, span: Duration, now: Instant) -> bool {
        is_within(self.lease_held_at, span, now)
    }

    /// What the leader has long had to do without, if anything.
    pub fn stall(&self, now: Instant) -> Option<Service> {
        let is_stalled = |since: Option<Instant>| since.is_some_and(|since| now >= since + STALL);
        if is_stalled(self.clock_unchecked_since) {
            Some(Service::NoClock)
        } else {
            is_stalled(self.lease_wanted_since).then_some(Service::NoLease)
        }
    }
}

pub fn is_within(moment: Option<Instant>, span: Duration, now: Instant) -> bool {
    moment.is_some_and(|moment| now < moment + span)
}
