//! Paces the appends that cost more than a quota counts: those of so many tiny messages that they take far more room or work than
//! they took to upload, and those that enter the log although they store no message.

use std::time::Duration;

use runnel_model::ids::{Map, SubjectId};
use runnel_model::time::Instant;
use runnel_proto::wire::Quota;
use runnel_proto::{Code, Error};

/// An append may take this many times its size on disk. The rest is its excess, which is paced.
const FREE_GROWTH: u64 = 8;
const EXCESS_BYTES_PER_SECOND: u32 = 1 << 20;
/// An append's messages beyond so many are paced too, since each is work for every replica's engine.
const FREE_MESSAGES: u64 = 100;
const EXCESS_MESSAGES_PER_SECOND: u32 = 100_000;
/// A subject may be this far ahead of those paces, which is enough for the largest append.
const EXCESS_BURST: Duration = Duration::from_secs(4);
/// A subject with a quota of rates may log so many times that in appends which store no message, or these if they are more.
const EMPTY_FACTOR: u64 = 10;
const MIN_EMPTY_PER_SECOND: u64 = 5_000;
const MIN_EMPTY_BYTES_PER_SECOND: u64 = 1 << 20;

/// The size of an append's messages.
pub struct Bulk {
    pub messages: u64,
    /// The least that they take to upload.
    pub uploaded_bytes: u64,
    /// About what they take in the log and the index.
    pub stored_bytes: u64,
}

impl Bulk {
    /// How long its excess would take at the permitted pace.
    #[inline]
    pub fn excess_cost(&self) -> Duration {
        let bytes = self.stored_bytes.saturating_sub(FREE_GROWTH * self.uploaded_bytes);
        let messages = self.messages.saturating_sub(FREE_MESSAGES);
        (Duration::from_secs(bytes) / EXCESS_BYTES_PER_SECOND)
            .max(Duration::from_secs(messages) / EXCESS_MESSAGES_PER_SECOND)
    }
}

/// For each subject, when its excess so far would have been stored at the permitted pace.
#[derive(Default)]
pub struct AppendPace(Map<SubjectId, Instant>);

impl AppendPace {
    pub fn admit(&mut self, subject: SubjectId, cost: Duration, now: Instant) -> Result<(), Error> {
        let Err(wait) = self.take(subject, cost, now) else { return Ok(()) };
        let why = format!(
            "each second, a token's subject may append {EXCESS_MESSAGES_PER_SECOND} messages beyond the first \
             {FREE_MESSAGES} of each append, or store {EXCESS_BYTES_PER_SECOND} bytes beyond {FREE_GROWTH} times what \
             it uploads; slow down, or make fewer and larger messages"
        );
        Err(Error::new(Code::LimitReached, why).with_retry_after(wait))
    }

    /// For an append of so many `bytes` that stores no message, under a quota that has a rate.
    pub fn admit_empty(
        &mut self,
        subject: SubjectId,
        bytes: u64,
        quota: Quota,
        now: Instant,
    ) -> Result<(), Error> {
        let cost = |amount: u64, rate: u64, least: u64| match rate {
            0 => Duration::ZERO,
            _ => Duration::from_nanos(amount * 1_000_000_000 / rate.saturating_mul(EMPTY_FACTOR).max(least)),
        };
        let for_bytes = cost(
            bytes,
            quota.bytes_per_second.max(quota.messages_per_second.saturating_mul(bytes)),
            MIN_EMPTY_BYTES_PER_SECOND,
        );
        self.take(subject, for_bytes.max(cost(1, quota.messages_per_second, MIN_EMPTY_PER_SECOND)), now).map_err(|wait| {
            let why = format!(
                "the subject makes appends that store no message over {EMPTY_FACTOR} times as fast as its quota lets it send; slow down"
            );
            Error::new(Code::QuotaExceeded, why).with_retry_after(wait)
        })
    }

    /// Fails with the time after which the cost would fit.
    fn take(&mut self, subject: SubjectId, cost: Duration, now: Instant) -> Result<(), Duration> {
        let paid_at = self.0.get(&subject).map_or(now, |&at| at.max(now)) + cost;
        if paid_at > now + EXCESS_BURST {
            return Err(paid_at.since(now + EXCESS_BURST));
        }
        self.0.insert(subject, paid_at);
        Ok(())
    }

    pub(super) fn sweep(&mut self, now: Instant) {
        self.0.retain(|_, paid_at| now < *paid_at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_of_very_many_messages_are_paced_whatever_their_size() {
        let mut pace = AppendPace::default();
        let mut taken = |messages, second| {
            let cost = Bulk { messages, uploaded_bytes: 1 << 19, stored_bytes: 1 << 20 }.excess_cost();
            (0..1_000).filter(|_| pace.admit(SubjectId(1), cost, Instant::from_secs(second)).is_ok()).count()
        };
        assert_eq!([taken(10_000, 100), taken(10_000, 101), taken(FREE_MESSAGES, 101)], [40, 10, 1_000]);
    }
}
