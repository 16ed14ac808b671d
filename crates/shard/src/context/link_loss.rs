//! The share of packets that the link to one peer loses, going by what TCP has had to send again.
//!
//! A round trip would not do for this. It grows on a busy machine too, and on a busy link TCP repairs most losses so
//! quickly that few heartbeats are late. Clients' connections are thin, so each loss on those costs 200 ms.

use std::time::Duration;

use runnel_model::time::Instant;

/// A period ends once it has lasted so long and has so many packets, by either of these.
const PERIOD_ENDS: [(Duration, u32); 2] = [(Duration::from_millis(400), 500), (Duration::from_secs(3), 200)];
/// A period with fewer losses counts as having none, since a short cut causes a few.
const MIN_LOSSES: u32 = 4;
/// Loss is over once no packet has been lost for this long. A quiet link's periods would take much longer to show that.
const OVER_AFTER: Duration = Duration::from_secs(4);

/// What one connection has carried since it was made. Both counts wrap.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketCounts {
    pub sent: u32,
    pub lost: u32,
}

/// Shares are in millionths.
#[derive(Default)]
pub struct LinkLoss {
    period_began_at: Instant,
    counts_then: PacketCounts,
    /// Of what this node sent in the last period.
    last_share: u32,
    /// It rises or falls only as far as two periods in a row agree, so neither one burst nor one lull changes it.
    outgoing: u32,
    /// The latest count of losses, and when it last changed.
    lost: u32,
    lost_at: Instant,
    is_over: bool,
    /// As the peer last reported.
    pub incoming: u32,
}

impl LinkLoss {
    /// Call several times a second.
    pub fn observe(&mut self, counts: PacketCounts, now: Instant) {
        if std::mem::replace(&mut self.lost, counts.lost) != counts.lost {
            self.lost_at = now;
        }
        self.is_over = now >= self.lost_at + OVER_AFTER;
        // A new connection's counts begin at zero. That looks like a vast number of packets, which ends the period.
        let sent = counts.sent.wrapping_sub(self.counts_then.sent);
        // This count also falls when a packet that seemed lost has arrived after all.
        let lost = u32::try_from(counts.lost.wrapping_sub(self.counts_then.lost) as i32).unwrap_or(0);
        if PERIOD_ENDS
            .iter()
            .any(|&(length, packets)| sent >= packets && now >= self.period_began_at + length)
        {
            let share =
                if lost >= MIN_LOSSES { u64::from(lost.min(sent)) * 1_000_000 / u64::from(sent) } else { 0 };
            let (before, share) = (std::mem::replace(&mut self.last_share, share as u32), share as u32);
            self.outgoing = self.outgoing.clamp(before.min(share), before.max(share));
            (self.period_began_at, self.counts_then) = (now, counts);
        }
    }

    /// The loss of what this node sends.
    pub fn outgoing(&self) -> u32 {
        if self.is_over { 0 } else { self.outgoing }
    }

    /// The loss in the worse direction.
    pub fn worst(&self) -> u32 {
        self.outgoing().max(self.incoming)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The highest loss that is reported in a minute, given the packets that are sent and lost in each second.
    fn highest(traffic: impl Fn(u64) -> (u32, u32)) -> u32 {
        let (mut loss, mut counts) = (LinkLoss::default(), PacketCounts { sent: u32::MAX - 20_000, lost: 0 });
        let report = |second| {
            let (sent, lost) = traffic(second);
            counts = PacketCounts { sent: counts.sent.wrapping_add(sent), lost: counts.lost + lost };
            loss.observe(counts, Instant::from_secs(second));
            loss.outgoing()
        };
        (1..60).map(report).max().unwrap()
    }

    #[test]
    fn lasting_loss_is_measured_and_neither_a_burst_nor_a_cut_counts() {
        assert_eq!(highest(|_| (1_000, 30)), 30_000);
        assert_eq!(highest(|_| (100, 3)), 30_000);
        assert_eq!(highest(|second| (1_000, if second == 30 { 400 } else { 0 })), 0);
        assert_eq!(highest(|second| if (20..40).contains(&second) { (1, 1) } else { (10, 0) }), 0);
    }
}
