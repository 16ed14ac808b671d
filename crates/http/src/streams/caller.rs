//! Who is calling. A signature costs more than the rest of a small request, so it is checked once for each token;
//! that the token has not expired or lost its key is checked every time.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use runnel_auth::{Action, Grants, Scope, Verifier};
use runnel_client::Error;
use runnel_client::wire::Payer;
use runnel_node::{SubjectId, Vitals};

use crate::access;

/// Of the tokens in one generation. Their grants take about as much again.
const GENERATION_BYTES: usize = 8 << 20;

/// The rights of a request, which are all of them on a node without tokens.
#[derive(Clone)]
pub struct Caller(Option<(Arc<Verifier>, Arc<Grants>)>);

impl Caller {
    pub fn check(&self, action: Action, scope: Scope) -> Result<(), Error> {
        self.0.as_ref().map_or(Ok(()), |(_, grants)| grants.check(action, scope))
    }

    pub fn check_consume(&self, group: &[u8], scope: Scope) -> Result<(), Error> {
        self.0.as_ref().map_or(Ok(()), |(_, grants)| grants.check_consume(group, scope))
    }

    pub fn check_output(&self, topic: &[u8], name: &[u8], vitals: &Vitals) -> Result<(), Error> {
        // A node that has yet to hear of the topic cannot say that it is a plain one.
        let holds_turns = || vitals.cluster().topic(topic).is_none_or(|it| it.holds_turns);
        self.0.as_ref().map_or(Ok(()), |(_, grants)| grants.check_output(topic, name, holds_turns))
    }

    pub fn administers(&self, scope: Scope) -> bool {
        self.0.as_ref().is_none_or(|(_, grants)| grants.allows(Action::Admin, scope))
    }

    pub fn consumes_in_any_group(&self, scope: Scope) -> bool {
        self.0.as_ref().is_none_or(|(_, grants)| grants.consumes_in_any_group(scope))
    }

    pub fn sends_anywhere(&self) -> bool {
        let sends = |action| matches!(action, Action::Send | Action::Admin);
        self.0.as_ref().is_none_or(|(_, grants)| grants.all.iter().any(|grant| sends(grant.action)))
    }

    pub fn subject(&self) -> Option<&str> {
        self.0.as_ref().map(|(_, grants)| grants.subject.as_str())
    }

    /// The subject whose quotas and share of the disks apply, if any do.
    pub fn payer(&self) -> Option<Payer> {
        let (_, grants) = self.0.as_ref().filter(|(_, grants)| !grants.is_unlimited())?;
        Some(Payer {
            subject: self.subject_id().0,
            quota: Some(grants.quota),
            name: grants.subject.clone(),
            skips_rates: false,
        })
    }

    /// By which what the caller takes of the node is counted.
    pub fn subject_id(&self) -> SubjectId {
        self.subject().map_or(SubjectId::NO_TOKEN, |subject| SubjectId(runnel_auth::subject_hash(subject)))
    }

    /// Whether the token still stands. It is cheap, and whatever takes long must ask again.
    pub fn confirm(&self) -> Result<(), Error> {
        self.0.as_ref().map_or(Ok(()), |(keys, grants)| keys.confirm(grants))
    }
}

pub struct Tokens {
    keys: Option<Arc<Verifier>>,
    verified: Mutex<Verified>,
}

/// When the newer generation is full the older is dropped, and with it whatever has not been used since.
#[derive(Default)]
struct Verified {
    newer: HashMap<Box<str>, Arc<Grants>>,
    older: HashMap<Box<str>, Arc<Grants>>,
    newer_bytes: usize,
    /// The verifier's [edition](Verifier::edition) that gave all of these.
    edition: u64,
}

impl Tokens {
    pub fn new(keys: Option<Arc<Verifier>>) -> Tokens {
        Tokens { keys, verified: Mutex::default() }
    }

    pub async fn admit(&self, token: &str) -> Result<Caller, Error> {
        let Some(keys) = &self.keys else { return Ok(Caller(None)) };
        let edition = keys.edition();
        let known = || self.verified.lock().of_edition(edition)?.get(token);
        let verify = || -> Result<_, Error> {
            let grants = Arc::new(keys.verify(token)?);
            if let Some(verified) = self.verified.lock().of_edition(edition) {
                verified.insert(token.into(), grants.clone());
            }
            Ok(grants)
        };
        let grants = match known() {
            Some(grants) => grants,
            None => access::in_turn(|| known().map_or_else(verify, Ok)).await?,
        };
        let caller = Caller(Some((keys.clone(), grants)));
        caller.confirm().map(|()| caller)
    }
}

impl Verified {
    /// Forgets the grants of earlier keys and roles. Gives nothing if it has those of later ones.
    fn of_edition(&mut self, edition: u64) -> Option<&mut Verified> {
        if self.edition < edition {
            *self = Verified { edition, ..Verified::default() };
        }
        (self.edition == edition).then_some(self)
    }

    fn get(&mut self, token: &str) -> Option<Arc<Grants>> {
        if let Some(grants) = self.newer.get(token) {
            return Some(grants.clone());
        }
        let (token, grants) = self.older.remove_entry(token)?;
        self.insert(token, grants.clone());
        Some(grants)
    }

    fn insert(&mut self, token: Box<str>, grants: Arc<Grants>) {
        if self.newer_bytes >= GENERATION_BYTES {
            (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
        }
        self.newer_bytes += token.len();
        self.newer.insert(token, grants);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_bounded_and_a_token_in_use_is_kept() {
        let grants = Arc::new(Grants {
            subject: "any".into(),
            expires_at: 0,
            key: "any".into(),
            all: vec![],
            quota: Default::default(),
        });
        let mut verified = Verified::default();
        verified.insert("busy".into(), grants.clone());
        for number in 0..40_000 {
            verified.insert(format!("{number:1024}").into(), grants.clone());
            assert!(number % 4_000 != 0 || verified.get("busy").is_some());
            assert!(verified.newer.len() + verified.older.len() <= 2 * (GENERATION_BYTES / 1024 + 1));
        }
    }
}
