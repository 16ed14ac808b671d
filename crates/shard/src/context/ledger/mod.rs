//! What each token's subject uses of this node, and whether a call is within its quotas and its share of the disks.
//!
//! A node has one [`Ledger`], behind a lock. None of it is replicated or outlasts the process.
//!
//! - `terms` says which limits apply to a call.
//! - `tabs` spares the workers the lock.
//! - `stored` has what subjects have stored, which is counted from the channels' records.
//! - `overdrafts` lets a subject that is far over its quota delete conversations.
//! - `http` has the HTTP server's requests and live reads.
//! - `pace` slows appends of very many tiny messages, and those that store none.
//!
//! [`runnel_cluster::quotas`] adds up the nodes' ledgers. A rate is kept as the moment at which the quota will have allowed
//! all that has been spent, which is the generic cell rate algorithm.

mod http;
mod overdrafts;
mod pace;
mod stored;
mod tabs;
mod terms;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::mem::{replace, take};
use std::time::Duration;

use runnel_cluster::peer::{Meter, MeterReading, QuotaReport, QuotaTotals, Resource};
use runnel_cluster::quotas::{BURST, Debt, REPORT_PERIOD, STORED_RETRY_AFTER, TOTAL_LIFETIME, at_quota};
use runnel_model::ids::{Map, SubjectId, TopicId};
use runnel_model::time::Instant;
use runnel_proto::wire::{Cluster, Quota};
use runnel_proto::{Code, Error};

use super::MAX_WORKERS;
pub use http::LiveRead;
pub use pace::Bulk;
pub use tabs::Tabs;
use terms::{ALL_TOPICS, Limit, meter};
pub use terms::{Spend, Stock, Terms};

/// One call may use at most this much of a rate. It would otherwise shut its subject out for hours.
const MAX_COST: Duration = Duration::from_secs(60);
/// A new seat is told the totals that are no older than this.
const FRESH_TOTAL: Duration = Duration::from_secs(10);
const SWEEP_PERIOD: Duration = Duration::from_secs(5);
/// The log names each refused subject at most this often.
const WARNING_GAP: Duration = Duration::from_secs(60);
/// It names at most so many in that time.
const MAX_WARNINGS: usize = 256;
/// Status reports a refusal for a share of the disks for this long.
const REFUSAL_LINGERS: Duration = Duration::from_secs(10);

/// See the module.
#[derive(Default)]
pub struct Ledger {
    pub stored: stored::StoredBytes,
    pub appends: pace::AppendPace,
    pub empty_appends: pace::AppendPace,
    /// How often a quota has refused something.
    pub refusals: u64,
    accounts: Map<Meter, Account>,
    /// The accounts that have been used since they were last reported, with their quotas.
    unreported: VecDeque<Limit>,
    live_reads: Map<Meter, http::LiveReads>,
    changed_reads: Map<Meter, ()>,
    overdrafts: overdrafts::Overdrafts,
    /// What each subject has added of [`Stock::Notes`] since the disks became short.
    notes: Map<SubjectId, u64>,
    /// The topics that have quotas, by name, as of `cluster_version`.
    topics: Map<Box<[u8]>, (TopicId, Quota)>,
    cluster_version: u64,
    reports: u64,
    is_near_stored_quota: bool,
    share_refused_at: Option<Instant>,
    warned_at: Map<(SubjectId, Code), Instant>,
    ticked_at: Instant,
    next_sweep_at: Instant,
}

/// A meter that has a quota.
#[derive(Default)]
struct Account {
    /// For a rate: all that is known to be owed, on any node.
    debt: Debt,
    /// For a rate: what this node has spent since it last reported.
    spent: Duration,
    /// For a level: the sum of the other nodes.
    elsewhere: u64,
    /// For stored bytes: what this node has admitted since it last reported, and the cluster's total with when that was told.
    admitted: u64,
    total: (u64, Instant),
    is_unreported: bool,
    kept_until: Instant,
}

impl Account {
    fn meet_quota(&mut self, quota: u64, now: Instant) {
        if self.debt.paid_at > now {
            self.spent = at_quota(self.spent, self.debt.quota, quota);
        }
        self.debt.meet_quota(quota, now);
    }
}

impl Ledger {
    /// Counts a call, unless it would pass a limit. Gives how much more each worker may admit before it asks again.
    fn admit(&mut self, terms: &Terms, stock: Stock, spend: Spend, now: Instant) -> Result<Spend, Error> {
        let stored_bytes = match spend.stored_bytes {
            0 => 0,
            bytes => {
                self.check_stored(terms, stock, bytes, now)?.min(self.check_share(terms, stock, bytes, now)?)
            }
        };
        let mut check = |resource, used| match terms.limit(resource) {
            Some(limit) if spend.messages > 0 => self.check_rate(limit, used, now),
            _ => Ok(u64::MAX),
        };
        let left =
            [check(Resource::Messages, spend.messages)?, check(Resource::Bytes, spend.bytes)?, stored_bytes];
        self.charge(terms, stock, spend, now);
        let [messages, bytes, stored_bytes] = left.map(|left| left / MAX_WORKERS as u64);
        Ok(Spend { messages, bytes, stored_bytes })
    }

    /// Like the other checks, this gives what would be left afterwards.
    fn check_rate(&mut self, limit: Limit, used: u64, now: Instant) -> Result<u64, Error> {
        let account = self.account(limit, now);
        account.meet_quota(limit.amount, now);
        let (cost, ahead) = (limit.cost(used), account.debt.paid_at.since(now));
        if cost > MAX_COST {
            self.refusals += 1;
            let why = format!("the call is more than a minute's worth of {}; split it", limit.describe());
            return Err(Error::new(Code::MessageTooLarge, why));
        }
        // A call that is larger than a whole burst goes when nothing is owed.
        let wait = (ahead + cost.min(BURST)).saturating_sub(BURST);
        if !wait.is_zero() {
            return Err(self.refuse(limit, wait));
        }
        Ok((BURST.saturating_sub(ahead + cost).as_secs_f64() * limit.amount as f64) as u64)
    }

    fn check_stored(&mut self, terms: &Terms, stock: Stock, bytes: u64, now: Instant) -> Result<u64, Error> {
        let Some(limit) = terms.limit(resource_of(stock)) else { return Ok(u64::MAX) };
        self.stored.note_quota();
        let &mut Account { elsewhere, total: (total, told_at), .. } = self.account(limit, now);
        // Only the seat knows whether bytes that have left this node's count have gone, or have moved with their shard.
        let floor = if now < told_at + 2 * REPORT_PERIOD { total } else { 0 };
        let wanted = floor.max(elsewhere + self.stored.level(&limit.meter)) + bytes;
        if wanted > limit.amount / 2 {
            self.is_near_stored_quota = true;
            self.stored.hurry_for(&limit.meter, limit.amount.saturating_sub(wanted), now);
        }
        limit.amount.checked_sub(wanted).ok_or_else(|| self.refuse(limit, STORED_RETRY_AFTER))
    }

    fn check_share(&mut self, terms: &Terms, stock: Stock, bytes: u64, now: Instant) -> Result<u64, Error> {
        if terms.share == u64::MAX {
            return Ok(u64::MAX);
        }
        let meter = meter(terms.subject, ALL_TOPICS, resource_of(stock));
        let notes = self.notes.get(&terms.subject).copied().filter(|_| stock != Stock::Messages);
        let wanted = self.stored.level(&meter) + notes.unwrap_or(0) + bytes;
        self.stored.hurry_for(&meter, terms.share.saturating_sub(wanted), now);
        terms.share.checked_sub(wanted).ok_or_else(|| {
            self.share_refused_at = Some(now);
            let why = "the disks are getting short, and this token's subject has stored its share of the room that is \
                       left; its writes resume once there is more";
            Error::new(Code::DiskFull, why)
        })
    }

    fn refuse(&mut self, limit: Limit, retry_after: Duration) -> Error {
        self.refusals += 1;
        limit.exceeded(retry_after)
    }

    fn charge(&mut self, terms: &Terms, stock: Stock, spend: Spend, now: Instant) {
        for (resource, used) in [(Resource::Messages, spend.messages), (Resource::Bytes, spend.bytes)] {
            if let Some(limit) = terms.limit(resource).filter(|_| used > 0) {
                self.charge_rate(limit, used, now);
            }
        }
        if stock != Stock::Notes {
            let topic = (terms.of_topic.stored_bytes != 0).then_some(terms.topic);
            self.stored.add_admitted(terms.subject, topic, stock, spend.stored_bytes);
            let resources =
                [Resource::Stored].into_iter().chain((stock == Stock::Records).then_some(Resource::Records));
            for limit in resources.filter_map(|it| terms.limit(it)).filter(|_| spend.stored_bytes > 0) {
                self.account(limit, now).admitted += spend.stored_bytes;
            }
        } else if terms.share != u64::MAX && self.notes.len() < stored::MAX_LEVELS {
            *self.notes.entry(terms.subject).or_default() += spend.stored_bytes;
        }
    }

    fn charge_rate(&mut self, limit: Limit, used: u64, now: Instant) {
        let (account, cost) = (self.account(limit, now), limit.cost(used));
        account.debt.paid_at = account.debt.paid_at.max(now) + cost;
        account.spent += cost;
    }

    /// The account of a meter that is being used, so the next report asks for its total.
    fn account(&mut self, limit: Limit, now: Instant) -> &mut Account {
        let account = self.accounts.entry(limit.meter).or_default();
        account.kept_until = account.kept_until.max(now + SWEEP_PERIOD);
        if !replace(&mut account.is_unreported, true) {
            self.unreported.push_back(limit);
        }
        account
    }

    fn own_level(&self, meter: &Meter) -> u64 {
        match meter.resource() {
            Resource::LiveReads => self.live_reads.get(meter).map_or(0, |reads| reads.all.len() as u64),
            _ => self.stored.level(meter),
        }
    }

    /// Whether some subject has just been refused for its share of the disks.
    pub fn is_refusing(&self, now: Instant) -> bool {
        self.share_refused_at.is_some_and(|at| now < at + REFUSAL_LINGERS)
    }

    /// If the log should name a subject that has been refused: what it has stored through this node.
    pub fn take_warning(&mut self, subject: SubjectId, code: Code, now: Instant) -> Option<u64> {
        // Subjects that meet their quotas must not keep the log from naming one that fills the disks.
        let most = if code == Code::DiskFull { 2 * MAX_WARNINGS } else { MAX_WARNINGS };
        let is_due = self.warned_at.len() < most && self.warned_at.try_insert((subject, code), now).is_ok();
        is_due.then(|| self.stored.level(&meter(subject, ALL_TOPICS, Resource::Stored)))
    }

    /// Call at each of the node's ticks.
    pub fn tick(&mut self, cluster: &Cluster, is_disk_short: bool, now: Instant) {
        self.ticked_at = now;
        if replace(&mut self.cluster_version, cluster.version) != cluster.version {
            let limited = cluster.topics.iter().filter(|topic| topic.quota() != Quota::default());
            self.topics =
                limited.map(|it| (it.name.as_bytes().into(), (TopicId(it.id), it.quota()))).collect();
            let quotas: Map<u32, u64> =
                self.topics.values().map(|(topic, quota)| (topic.0, quota.connections)).collect();
            for (meter, reads) in self.live_reads.iter_mut().filter(|(meter, _)| meter.topic != ALL_TOPICS) {
                reads
                    .raise_quota(quotas.get(&meter.topic).copied().filter(|&it| it != 0).unwrap_or(u64::MAX));
            }
            if self.topics.values().any(|(_, quota)| quota.stored_bytes != 0) {
                self.stored.note_quota();
                // A topic is counted by itself only while it has a quota.
                self.stored.is_overdue = true;
            }
        }
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_PERIOD;
            self.accounts.retain(|_, account| now < account.kept_until.max(account.debt.paid_at));
            self.unreported.retain(|limit| self.accounts.contains_key(&limit.meter));
            self.warned_at.retain(|_, at| now < *at + WARNING_GAP);
            self.appends.sweep(now);
            self.empty_appends.sweep(now);
            if !is_disk_short {
                self.notes = Map::default();
            }
            // Levels come and go faster than they can be reported.
            if self.stored.changed.len() + self.changed_reads.len() > 4 * stored::MAX_LEVELS {
                self.report_all_again();
            }
        }
    }

    /// Whether no quota is being kept.
    pub fn is_idle(&self) -> bool {
        !self.stored.has_quotas
            && self.accounts.is_empty()
            && self.live_reads.is_empty()
            && self.changed_reads.is_empty()
    }

    /// The next report, with at most so many readings in each list.
    pub fn report(&mut self, most: usize) -> QuotaReport {
        let used = self.unreported.drain(..most.min(self.unreported.len())).map(|Limit { meter, amount }| {
            let account = self.accounts.entry(meter).or_default();
            account.is_unreported = false;
            let limit = if meter.is_rate() { account.debt.quota } else { amount };
            let value = take(&mut account.spent).as_micros() as u64 + take(&mut account.admitted);
            MeterReading { meter, value, limit }
        });
        let used = used.collect();
        let changed =
            self.changed_reads.extract_if(|_, ()| true).chain(self.stored.changed.extract_if(|_, ()| true));
        let changed = Vec::from_iter(changed.take(most));
        let quotas: Map<u32, u64> =
            self.topics.values().map(|(topic, quota)| (topic.0, quota.stored_bytes)).collect();
        let limit = |meter: Meter| {
            quotas.get(&meter.topic).filter(|_| meter.resource() != Resource::LiveReads).copied()
        };
        let levels = changed.into_iter().map(|(meter, ())| MeterReading {
            meter,
            value: self.own_level(&meter),
            limit: limit(meter).unwrap_or(0),
        });
        let levels = levels.collect();
        let is_fresh = |it: &Account| it.total.0 > 0 && self.ticked_at < it.total.1 + FRESH_TOTAL;
        let last_totals =
            self.accounts.iter().take_while(|_| self.reports == 0).filter(|(_, it)| is_fresh(it));
        let last_totals = last_totals.take(most).map(|(&meter, it)| MeterReading {
            meter,
            value: it.total.0,
            limit: limit(meter).unwrap_or(0),
        });
        let last_totals = last_totals.collect();
        self.reports += 1;
        QuotaReport {
            number: self.reports - 1,
            used,
            levels,
            has_stored_quotas: self.stored.has_quotas,
            is_count_urgent: take(&mut self.is_near_stored_quota),
            is_recounting: false,
            last_totals,
        }
    }

    fn report_all_again(&mut self) {
        self.reports = 0;
        self.stored.mark_all_changed();
        self.changed_reads = self.live_reads.keys().map(|&meter| (meter, ())).collect();
    }

    /// Takes the answer to a report.
    pub fn handle_totals(&mut self, answer: &QuotaTotals, now: Instant) {
        if answer.has_stored_quotas {
            self.stored.note_quota();
        }
        if answer.is_count_urgent {
            self.stored.hurry(now);
        }
        if answer.wants_all {
            self.report_all_again();
        }
        for &MeterReading { meter, value, limit } in &answer.totals {
            let account = self.accounts.entry(meter).or_default();
            if meter.is_stored() {
                let total = value.saturating_add(self.stored.level(&meter));
                account.total = (if answer.is_partial { total.max(account.total.0) } else { total }, now);
            }
            if meter.is_rate() {
                if value > 0 {
                    account.meet_quota(limit, now);
                    let owed = at_quota(Duration::from_micros(value), limit, account.debt.quota);
                    account.debt.paid_at = account.debt.paid_at.max(now + owed);
                }
            } else if !answer.is_partial || value > account.elsewhere {
                account.elsewhere = value;
                if value > 0 {
                    account.kept_until = now + TOTAL_LIFETIME;
                }
                if let Some(reads) = self.live_reads.get_mut(&meter) {
                    reads.review(meter, value, answer.is_partial, now);
                }
            }
        }
    }
}

fn resource_of(stock: Stock) -> Resource {
    if stock == Stock::Messages { Resource::Stored } else { Resource::Records }
}
