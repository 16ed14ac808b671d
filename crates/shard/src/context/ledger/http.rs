//! What a node's HTTP server asks of the ledger. Its writes are judged by their shards' leaders, like any others.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use runnel_cluster::peer::{Meter, Resource};
use runnel_model::ids::SubjectId;
use runnel_model::time::Instant;
use runnel_proto::Error;
use runnel_proto::wire::Payer;

use super::terms::Limit;
use super::{Ledger, Terms};
use crate::context::Shared;

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Live reads beyond a quota are ended only after this long, since one that moves to another node briefly counts twice.
const EXCESS_TOLERATED: Duration = Duration::from_secs(2);
/// The totals have a live read, and all that raced with it, after this long.
const SPREAD_TIME: Duration = Duration::from_secs(1);

/// Counts as one of its subject's live reads until it is dropped.
pub struct LiveRead {
    ledger: Shared<Ledger>,
    meter: Meter,
    ended_by: Arc<OnceLock<Error>>,
}

/// One meter's live reads at this node.
#[derive(Default)]
pub(super) struct LiveReads {
    /// Oldest first.
    pub all: Vec<Admitted>,
    quota: u64,
    in_excess_since: Option<Instant>,
    /// The reads that began before this were within the quota. Later ones with a higher quota must not end them.
    confirmed_until: Instant,
}

pub(super) struct Admitted {
    at: Instant,
    ended_by: Arc<OnceLock<Error>>,
}

impl LiveReads {
    pub fn raise_quota(&mut self, quota: u64) {
        self.quota = self.quota.max(quota);
    }

    /// Reads that began at several nodes at once may together pass the quota. This ends this node's part of the excess.
    pub fn review(&mut self, meter: Meter, elsewhere: u64, is_partial: bool, now: Instant) {
        let own = self.all.len() as u64;
        let excess = (own + elsewhere).saturating_sub(self.quota);
        if excess == 0 {
            self.in_excess_since = None;
            if !is_partial {
                self.confirmed_until = now.saturating_sub(SPREAD_TIME);
            }
        } else if now >= *self.in_excess_since.get_or_insert(now) + EXCESS_TOLERATED {
            self.in_excess_since = None;
            let unconfirmed = self.all.iter().rev().take_while(|read| read.at >= self.confirmed_until);
            for read in unconfirmed.take((excess * own).div_ceil(own + elsewhere) as usize) {
                read.ended_by.get_or_init(|| Limit { meter, amount: self.quota }.exceeded(RETRY_AFTER));
            }
        }
    }
}

impl LiveRead {
    /// Whether it may go on.
    pub fn confirm(&self) -> Result<(), Error> {
        self.ended_by.get().cloned().map_or(Ok(()), Err)
    }
}

impl Drop for LiveRead {
    fn drop(&mut self) {
        let mut ledger = self.ledger.lock();
        let reads = &mut ledger.live_reads.entry(self.meter).or_default().all;
        reads.retain(|read| !Arc::ptr_eq(&read.ended_by, &self.ended_by));
        if reads.is_empty() {
            ledger.live_reads.remove(&self.meter);
        }
        ledger.changed_reads.insert(self.meter, ());
    }
}

impl std::fmt::Debug for Shared<Ledger> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Ledger")
    }
}

impl Shared<Ledger> {
    /// Counts a request that stores no message.
    pub fn admit_request(&self, payer: &Payer, topic: &[u8]) -> Result<(), Error> {
        let mut ledger = self.lock();
        let Some(limit) = terms(&ledger, payer, topic).limit(Resource::Requests) else { return Ok(()) };
        let now = ledger.ticked_at;
        ledger.check_rate(limit, 1, now)?;
        ledger.charge_rate(limit, 1, now);
        Ok(())
    }

    /// Whether a quota could refuse one of the subject's writes.
    pub fn limits_writes(&self, payer: &Payer, topic: &[u8]) -> bool {
        let terms = terms(&self.lock(), payer, topic);
        [Resource::Messages, Resource::Bytes, Resource::Stored]
            .into_iter()
            .any(|it| terms.limit(it).is_some())
    }

    /// How many messages, and how many bytes, the subject may write in a second.
    pub fn write_rates(&self, payer: &Payer, topic: &[u8]) -> [Option<u64>; 2] {
        let terms = terms(&self.lock(), payer, topic);
        [Resource::Messages, Resource::Bytes].map(|it| terms.limit(it).map(|limit| limit.amount))
    }

    /// Gives `None` if no quota applies.
    pub fn admit_live_read(&self, payer: &Payer, topic: &[u8]) -> Result<Option<LiveRead>, Error> {
        let mut ledger = self.lock();
        let Some(limit) = terms(&ledger, payer, topic).limit(Resource::LiveReads) else { return Ok(None) };
        let (meter, now) = (limit.meter, ledger.ticked_at);
        if ledger.account(limit, now).elsewhere + ledger.own_level(&meter) >= limit.amount {
            return Err(ledger.refuse(limit, RETRY_AFTER));
        }
        let (reads, ended_by) = (ledger.live_reads.entry(meter).or_default(), Arc::default());
        reads.all.push(Admitted { at: now, ended_by: Arc::clone(&ended_by) });
        reads.quota = limit.amount;
        ledger.changed_reads.insert(meter, ());
        Ok(Some(LiveRead { ledger: self.clone(), meter, ended_by }))
    }
}

fn terms(ledger: &Ledger, payer: &Payer, topic: &[u8]) -> Terms {
    let (topic, of_topic) = ledger.topics.get(topic).copied().unwrap_or_default();
    let of_token = payer.quota.unwrap_or_default();
    Terms { subject: SubjectId(payer.subject), topic, of_token, of_topic, share: u64::MAX }
}
