//! Lets a subject that is far over its token's quota of stored bytes delete conversations, which it needs to get below it.
//!
//! Beside a feed, a deletion first stores events. A bound that is measured from the quota refuses those once the quota has
//! been lowered, so this one counts the events themselves.

use runnel_model::ids::{Map, SubjectId};
use runnel_model::time::Instant;
use runnel_proto::wire::Quota;
use runnel_proto::{Code, Error};

use super::stored::MAX_LEVELS;
use super::{Spend, Stock, Tabs, Terms};

/// What one node lends a subject. It is enough for thousands of deletions.
const MAX_OVERDRAFT: u64 = 4 << 20;

/// What each subject's removals have stored through this node, since one of them last fitted its quota.
pub(super) type Overdrafts = Map<SubjectId, u64>;

impl Tabs {
    /// Like [`admit`](Self::admit), for an append that a removal needs.
    #[cold]
    pub fn admit_removal(
        &mut self,
        terms: &Terms,
        stock: Stock,
        spend: Spend,
        now: Instant,
    ) -> Result<(), Error> {
        let refusal = match self.admit(terms, stock, spend, now) {
            Err(error) if error.code() == Code::QuotaExceeded && terms.of_token.stored_bytes != 0 => error,
            Ok(()) if spend.stored_bytes > 0 && stock == Stock::Messages => {
                self.ledger.lock().overdrafts.remove(&terms.subject);
                return Ok(());
            }
            outcome => return outcome,
        };
        let has_room = {
            let all = &self.ledger.lock().overdrafts;
            let used = all.get(&terms.subject).copied().or((all.len() < MAX_LEVELS).then_some(0));
            used.is_some_and(|used| used + spend.stored_bytes <= MAX_OVERDRAFT)
        };
        if !has_room {
            return Err(refusal);
        }
        // The rates still hold.
        let of_token = Quota { stored_bytes: u64::MAX, ..terms.of_token };
        self.admit(&Terms { of_token, ..*terms }, stock, spend, now)?;
        *self.ledger.lock().overdrafts.entry(terms.subject).or_default() += spend.stored_bytes;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::ids::TopicId;

    use super::*;

    #[test]
    fn removals_overdraw_a_lowered_quota_only_so_far() {
        let (mut tabs, now) = (Tabs::default(), Instant::from_secs(1));
        let under = |stored_bytes| Terms {
            subject: SubjectId(1),
            topic: TopicId(1),
            of_token: Quota { stored_bytes, ..Quota::default() },
            of_topic: Quota::default(),
            share: u64::MAX,
        };
        let of = |bytes| Spend { messages: 1, bytes, stored_bytes: bytes };
        tabs.admit(&under(1 << 30), Stock::Messages, of(1 << 20), now).unwrap();
        for _ in 0..2 {
            let mut remove =
                |quota| tabs.admit_removal(&under(quota), Stock::Messages, of(1 << 10), now).is_ok();
            assert_eq!((0..10_000).filter(|_| remove(1 << 10)).count(), 4 << 10);
            assert!(remove(1 << 30));
            assert!(tabs.admit(&under(1 << 10), Stock::Messages, of(1), now).is_err());
        }
    }
}
