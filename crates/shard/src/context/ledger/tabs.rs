//! A worker's way to the node's [`Ledger`]. It runs a tab for each subject, so that it takes the lock once for many sends.

use runnel_model::ids::{Map, SubjectId, TopicId};
use runnel_model::time::Instant;
use runnel_proto::Error;

use super::{Ledger, Spend, Stock, Terms};
use crate::context::Shared;

#[derive(Default)]
pub struct Tabs {
    pub ledger: Shared<Ledger>,
    open: Map<(SubjectId, TopicId), Tab>,
}

struct Tab {
    terms: Terms,
    /// What the ledger does not have yet.
    spent: Spend,
    /// How much that may be.
    credit: Spend,
}

impl Tabs {
    pub fn for_worker(&self) -> Tabs {
        Tabs { ledger: self.ledger.clone(), open: Map::default() }
    }

    /// Counts a call, unless it would pass one of the subject's limits.
    #[inline]
    pub fn admit(&mut self, terms: &Terms, stock: Stock, spend: Spend, now: Instant) -> Result<(), Error> {
        if stock == Stock::Messages
            && let Some(Tab { spent, credit, .. }) =
                self.open.get_mut(&(terms.subject, terms.topic)).filter(|tab| tab.terms == *terms)
            && spent.messages + spend.messages <= credit.messages
            && spent.bytes + spend.bytes <= credit.bytes
            && spent.stored_bytes + spend.stored_bytes <= credit.stored_bytes
        {
            spent.messages += spend.messages;
            spent.bytes += spend.bytes;
            spent.stored_bytes += spend.stored_bytes;
            return Ok(());
        }
        self.ask_ledger(terms, stock, spend, now)
    }

    #[inline(never)]
    fn ask_ledger(&mut self, terms: &Terms, stock: Stock, spend: Spend, now: Instant) -> Result<(), Error> {
        let (key, mut ledger) = ((terms.subject, terms.topic), self.ledger.lock());
        if let Some(tab) = self.open.remove(&key) {
            ledger.charge(&tab.terms, Stock::Messages, tab.spent, now);
        }
        let credit = ledger.admit(terms, stock, spend, now)?;
        if stock == Stock::Messages {
            self.open.insert(key, Tab { terms: *terms, spent: Spend::default(), credit });
        }
        Ok(())
    }

    /// Closes all tabs.
    pub fn settle(&mut self, now: Instant) {
        if !self.open.is_empty() {
            let mut ledger = self.ledger.lock();
            for (_, tab) in self.open.drain() {
                ledger.charge(&tab.terms, Stock::Messages, tab.spent, now);
            }
        }
    }
}
