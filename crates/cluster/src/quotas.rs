//! Adds up what each subject uses on all nodes, so that a quota holds for the cluster though no call waits for another node.
//!
//! 1. A node decides on each call by itself, from its own counts and the last totals that it has been told.
//! 2. Once in a [`REPORT_PERIOD`] it reports what has been spent, and the levels that have changed, to one seat of the
//!    control group. None of this is logged: a new seat is told all levels again.
//! 3. That seat's [`Aggregator`] answers with the totals of the meters that the node has used, and of those that are
//!    near their quotas, since their subjects may try that node next.
//!
//! A new leader knows nothing of its shard's stored bytes until it has counted them, which can take minutes. Meanwhile each such
//! total has a **floor**: what it was before, and all that has been admitted since.
//!
//! Each node speaks only to that seat, and the lists [shrink](max_readings) as the cluster grows.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use runnel_model::ids::Map;
use runnel_model::time::Instant;
use runnel_proto::NodeId;

use crate::peer::{Meter, MeterReading, QuotaReport, QuotaTotals, Resource};

/// How often a node reports, unless it has no quota to keep.
pub const REPORT_PERIOD: Duration = Duration::from_millis(200);
/// A subject may be this far ahead of a rate.
pub const BURST: Duration = Duration::from_secs(1);
/// A node keeps a total for this long if it hears no newer one.
pub const TOTAL_LIFETIME: Duration = Duration::from_secs(60);
/// Nobody knows when stored bytes will go. By this time a small cluster has counted again.
pub const STORED_RETRY_AFTER: Duration = Duration::from_secs(5);
/// The levels of a node that has not reported for this long are dropped, since other nodes will have taken its shards.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// Floors are kept for so long after a node has said that it recounts.
const RECOUNT_LINGERS: Duration = REPORT_PERIOD.saturating_mul(2);
/// They are dropped after this time in any case, or leaders that keep changing would keep deleted bytes counted.
const FLOOR_LIFETIME: Duration = Duration::from_secs(600);
/// The most readings of each kind that all nodes together report, or are told, in a period.
const CLUSTER_READINGS: usize = 32_768;
/// The most levels that are kept, of all nodes together.
const MAX_LEVELS: usize = 1 << 21;
/// The most rates that are kept, and the most meters that are told to every node.
const MAX_METERS: usize = 1 << 17;
/// A token's quota is not known until its subject comes. So many levels are told to every node in case they are near one.
const FEW_METERS: usize = 1 << 10;

/// The longest list of readings in one message, in a cluster of so many nodes.
pub fn max_readings(nodes: usize) -> usize {
    CLUSTER_READINGS / nodes.max(8)
}

impl Meter {
    /// Whether it measures a rate, and not a level.
    pub fn is_rate(&self) -> bool {
        matches!(self.resource(), Resource::Messages | Resource::Bytes | Resource::Requests)
    }

    /// Whether it measures stored bytes.
    pub fn is_stored(&self) -> bool {
        matches!(self.resource(), Resource::Stored | Resource::Records)
    }
}

/// What a subject has spent of a rate, and its quota has not allowed yet.
#[derive(Clone, Copy, Default)]
pub struct Debt {
    /// When the quota will have allowed all of it.
    pub paid_at: Instant,
    /// The highest quota that the subject has had since it last owed nothing.
    pub quota: u64,
}

impl Debt {
    /// A higher quota pays the debt off sooner. A lower one changes nothing, or a subject with two tokens could shrink
    /// its debt again and again.
    pub fn meet_quota(&mut self, quota: u64, now: Instant) {
        if self.paid_at <= now {
            self.quota = quota;
        } else if quota > self.quota {
            *self = Debt { paid_at: now + at_quota(self.paid_at.since(now), self.quota, quota), quota };
        }
    }
}

/// What a `time` at the quota `from` comes to at the quota `to`, if that is higher.
pub fn at_quota(time: Duration, from: u64, to: u64) -> Duration {
    if to > from { time.mul_f64(from as f64 / to as f64) } else { time }
}

/// See the module.
#[derive(Default)]
pub struct Aggregator {
    reporters: BTreeMap<NodeId, Reporter>,
    /// The sums of the reporters' levels.
    sums: Map<Meter, u64>,
    floors: Floors,
    debts: Map<Meter, Debt>,
    near_quota: BTreeMap<Meter, NearQuota>,
    first_report_at: Instant,
    next_sweep_at: Instant,
    has_stored_quotas: bool,
    count_urgent_until: Instant,
}

/// See the module. A meter gets its floor just before its sum first changes.
#[derive(Default)]
struct Floors {
    of: Map<Meter, u64>,
    since: Instant,
    until: Instant,
}

impl Floors {
    fn keep_for(&mut self, span: Duration, now: Instant) {
        self.drop_if_over(now);
        self.until = self.until.max(now + span);
    }

    fn drop_if_over(&mut self, now: Instant) {
        if now >= self.until.min(self.since + FLOOR_LIFETIME) {
            (self.of, self.since) = (Map::default(), now);
        }
    }

    fn of(&mut self, meter: Meter, sums: &Map<Meter, u64>, now: Instant) -> Option<&mut u64> {
        let has_room = self.of.len() < MAX_METERS || self.of.contains_key(&meter);
        (now < self.until && meter.is_stored() && has_room)
            .then(|| self.of.entry(meter).or_insert_with(|| sums.get(&meter).copied().unwrap_or(0)))
    }
}

#[derive(Default)]
struct Reporter {
    next_number: u64,
    heard_at: Instant,
    levels: Map<Meter, u64>,
    /// The last of the meters near their quotas that it has been told.
    last_told: Meter,
}

struct NearQuota {
    /// Half of the quota.
    threshold: u64,
    /// When it was last at the threshold. It is told until no node can still have the total from then.
    reached_at: Instant,
}

impl Aggregator {
    /// Takes a node's report, and answers it.
    pub fn handle_report(
        &mut self,
        from: NodeId,
        report: &QuotaReport,
        nodes: usize,
        now: Instant,
    ) -> QuotaTotals {
        if self.reporters.is_empty() {
            self.first_report_at = now;
        }
        self.has_stored_quotas |= report.has_stored_quotas;
        if report.is_count_urgent {
            self.count_urgent_until = now + 2 * REPORT_PERIOD;
        }
        self.raise_floors(report, now);
        let is_in_order = self.take_levels(from, report, MAX_LEVELS / nodes.max(1), now);
        for &MeterReading { meter, value, limit } in &report.used {
            if meter.is_rate() && (self.debts.len() < MAX_METERS || self.debts.contains_key(&meter)) {
                let debt = self.debts.entry(meter).or_default();
                debt.meet_quota(limit, now);
                // It was spent during the last period, part of which may have been left unused.
                debt.paid_at =
                    now.saturating_sub(REPORT_PERIOD).max(debt.paid_at) + Duration::from_micros(value);
            }
            let threshold = if meter.is_rate() { BURST.as_micros() as u64 } else { limit }.div_ceil(2);
            if self.near_quota.len() < MAX_METERS && self.total(&meter, now) >= threshold {
                self.near_quota.insert(meter, NearQuota { threshold, reached_at: now });
            }
        }

        for &MeterReading { meter, limit, .. } in report.levels.iter().chain(&report.last_totals) {
            let (threshold, most) =
                if limit == 0 { (1, FEW_METERS) } else { (limit.div_ceil(2), MAX_METERS) };
            if self.near_quota.len() < most && self.total(&meter, now) >= threshold {
                self.near_quota.entry(meter).or_insert(NearQuota { threshold, reached_at: now });
            }
        }

        let reporter = &self.reporters[&from];
        let later = self.near_quota.range((Excluded(reporter.last_told), Unbounded));
        let in_turn = later.chain(self.near_quota.range(..=reporter.last_told));
        let near = Vec::from_iter(in_turn.map(|(&meter, _)| meter).take(max_readings(nodes)));
        let totals = report.used.iter().map(|it| it.meter).chain(near.iter().copied()).map(|meter| {
            let own = reporter.levels.get(&meter).copied().unwrap_or(0);
            let limit = self.debts.get(&meter).map_or(0, |debt| debt.quota);
            MeterReading { meter, value: self.total(&meter, now) - own, limit }
        });
        let answer = QuotaTotals {
            totals: totals.collect(),
            wants_all: !is_in_order,
            is_partial: now < self.first_report_at + REPORT_TIMEOUT,
            has_stored_quotas: self.has_stored_quotas,
            is_count_urgent: now < self.count_urgent_until,
        };
        self.reporters.entry(from).or_default().last_told = near.last().copied().unwrap_or_default();
        answer
    }

    fn raise_floors(&mut self, report: &QuotaReport, now: Instant) {
        let Aggregator { floors, sums, .. } = self;
        floors.drop_if_over(now);
        if report.is_recounting {
            floors.keep_for(RECOUNT_LINGERS, now);
        }
        for &MeterReading { meter, value, .. } in &report.last_totals {
            floors.keep_for(RECOUNT_LINGERS, now);
            floors.of(meter, sums, now).into_iter().for_each(|floor| *floor = value.max(*floor));
        }
        for &MeterReading { meter, value, .. } in &report.used {
            floors.of(meter, sums, now).into_iter().for_each(|floor| *floor = floor.saturating_add(value));
        }
    }

    /// Says whether no earlier report has been missed.
    fn take_levels(&mut self, from: NodeId, report: &QuotaReport, most: usize, now: Instant) -> bool {
        if report.number == 0 {
            self.forget(from, now);
        }
        let reporter = self.reporters.entry(from).or_default();
        reporter.heard_at = now;
        if report.number != reporter.next_number {
            return false;
        }
        reporter.next_number += 1;
        for &MeterReading { meter, value, .. } in &report.levels {
            self.floors.of(meter, &self.sums, now);
            subtract(&mut self.sums, meter, reporter.levels.remove(&meter).unwrap_or(0));
            if value > 0 && reporter.levels.len() < most {
                reporter.levels.insert(meter, value);
                *self.sums.entry(meter).or_default() += value;
            }
        }
        true
    }

    fn total(&self, meter: &Meter, now: Instant) -> u64 {
        match meter.is_rate() {
            true => self.debts.get(meter).map_or(0, |debt| debt.paid_at.since(now).as_micros() as u64),
            false => self.sums.get(meter).max(self.floors.of.get(meter)).copied().unwrap_or(0),
        }
    }

    fn forget(&mut self, node: NodeId, now: Instant) {
        for (meter, value) in self.reporters.remove(&node).unwrap_or_default().levels {
            self.floors.of(meter, &self.sums, now);
            subtract(&mut self.sums, meter, value);
        }
    }

    /// For a node that does not report, although it may lead shards in which subjects with quotas have stored something.
    pub fn invitation(&self, node: NodeId) -> Option<QuotaTotals> {
        let is_missed = self.has_stored_quotas && !self.reporters.contains_key(&node);
        is_missed.then(|| QuotaTotals { has_stored_quotas: true, ..QuotaTotals::default() })
    }

    /// Forgets what has lapsed. Call it at least once a second.
    pub fn sweep(&mut self, now: Instant) {
        if now < self.next_sweep_at {
            return;
        }
        self.next_sweep_at = now + BURST;
        let silent = self.reporters.iter().filter(|(_, it)| now >= it.heard_at + REPORT_TIMEOUT);
        for node in Vec::from_iter(silent.map(|(&node, _)| node)) {
            self.forget(node, now);
        }
        self.floors.drop_if_over(now);
        self.has_stored_quotas &= !self.reporters.is_empty();
        self.debts.retain(|_, debt| now < debt.paid_at + REPORT_PERIOD);
        let mut near_quota = std::mem::take(&mut self.near_quota);
        near_quota.retain(|meter, near| {
            if self.total(meter, now) >= near.threshold {
                near.reached_at = now;
            }
            now < near.reached_at + if meter.is_rate() { BURST } else { TOTAL_LIFETIME }
        });
        self.near_quota = near_quota;
    }
}

fn subtract(sums: &mut Map<Meter, u64>, meter: Meter, value: u64) {
    if let Some(sum) = sums.get_mut(&meter) {
        *sum -= value;
        if *sum == 0 {
            sums.remove(&meter);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stored(subject: u64, value: u64) -> MeterReading {
        MeterReading {
            meter: Meter { subject, topic: 0, resource: Resource::Stored.into() },
            value,
            limit: 100,
        }
    }

    fn report(number: u64, readings: &[MeterReading]) -> QuotaReport {
        QuotaReport { number, used: readings.to_vec(), levels: readings.to_vec(), ..QuotaReport::default() }
    }

    #[test]
    fn a_missed_report_is_noticed_and_a_silent_node_s_levels_lapse() {
        let (mut seat, now) = (Aggregator::default(), Instant::ZERO);
        assert!(!seat.handle_report(NodeId(1), &report(0, &[stored(7, 30)]), 3, now).wants_all);
        assert!(seat.handle_report(NodeId(1), &report(2, &[]), 3, now).wants_all);
        assert_eq!(seat.handle_report(NodeId(2), &report(0, &[stored(7, 5)]), 3, now).totals[0].value, 30);
        let later = now + REPORT_TIMEOUT;
        seat.handle_report(NodeId(2), &report(1, &[]), 3, later);
        seat.sweep(later);
        assert_eq!(seat.handle_report(NodeId(2), &report(2, &[stored(7, 6)]), 3, later).totals[0].value, 0);
    }

    #[test]
    fn in_a_large_cluster_every_node_is_told_of_all_subjects_near_their_quotas_in_short_lists() {
        let (mut seat, now) = (Aggregator::default(), Instant::ZERO);
        let readings = Vec::from_iter((1..=2_000).map(|subject| stored(subject, 49 + subject % 2)));
        seat.handle_report(NodeId(1), &report(0, &readings), 200, now);
        let mut told = std::collections::BTreeSet::new();
        for number in 0..7 {
            let totals = seat.handle_report(NodeId(2), &report(number, &[]), 200, now).totals;
            assert!(200 * totals.len() <= CLUSTER_READINGS);
            told.extend(totals.iter().map(|total| total.meter.subject));
        }
        assert!(told.into_iter().eq((1..2_000).step_by(2)));
    }
}
