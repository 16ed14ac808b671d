//! The thread that verifies access tokens and follows the file of keys, so that the engine does neither.
//!
//! It reports in order, so no verdict that rests on a key follows the news that the key is withdrawn. Renewals
//! have a queue of their own, which strangers can't fill.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Sender, bounded, select, tick};
use runnel_auth::{Verifier, session_name, subject_hash};
use runnel_engine::Credential;
use runnel_engine::Node;
use runnel_engine::Verified;
use runnel_model::ids::{ConnectionId, SubjectId};
use runnel_proto::{Code, Error};

/// In each queue. That is well under a second's work.
const MAX_QUEUED: usize = 4_096;
const RELOAD: Duration = Duration::from_secs(1);

pub enum Finding {
    Verdict(ConnectionId, Result<Verified, Error>),
    /// The thumbprints of the keys that there are now.
    Keys(Vec<String>),
}

/// The thread ends when this is dropped.
pub struct TokenChecker {
    hellos: Sender<Credential>,
    renewals: Sender<Credential>,
}

impl TokenChecker {
    pub fn post(
        verifier: Arc<Verifier>,
        report: impl Fn(Finding) + Send + 'static,
    ) -> io::Result<TokenChecker> {
        let ((hellos, new_hellos), (renewals, new_renewals)) = (bounded(MAX_QUEUED), bounded(MAX_QUEUED));
        let watch = move || {
            // The file may have changed while the node was starting.
            verifier.reload();
            let (reloads, mut keys) = (tick(RELOAD), verifier.thumbprints());
            loop {
                let credential = select! {
                    recv(new_hellos) -> credential => credential,
                    recv(new_renewals) -> credential => credential,
                    recv(reloads) -> _ => {
                        verifier.reload();
                        if std::mem::replace(&mut keys, verifier.thumbprints()) != keys {
                            report(Finding::Keys(keys.clone()));
                        }
                        continue;
                    }
                };
                let Ok(Credential { connection, token, client }) = credential else { return };
                let verdict = verifier.verify(&token).map(|grants| Verified {
                    client: client.map(|client| session_name(&grants.subject, client)),
                    subject: SubjectId(subject_hash(&grants.subject)),
                    grants,
                });
                report(Finding::Verdict(connection, verdict));
            }
        };
        std::thread::Builder::new().name("token_checker".into()).spawn(watch)?;
        Ok(TokenChecker { hellos, renewals })
    }

    /// Takes what the broker wants verified.
    pub fn take(&self, broker: &mut Node) {
        while let Some(credential) = broker.poll_credential() {
            let queue = if credential.client.is_some() { &self.hellos } else { &self.renewals };
            if let Err(refused) = queue.try_send(credential) {
                let why =
                    Error::new(Code::Overloaded, "too many access tokens wait to be verified; try again");
                broker.handle_verified(refused.into_inner().connection, Err(why));
            }
        }
    }
}
