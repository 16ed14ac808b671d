//! Lets the interrupt of an unchecked message act, once its id has proved to be in no archive.

use runnel_client_core::{Failure, Outcome};
use runnel_proto::Code;
use runnel_proto::wire::Append;

use super::worker::Worker;
use crate::json::Object;

impl Worker<'_> {
    /// The record that the next deferred interrupt needs. It writes nothing, and so may be given up.
    pub(super) async fn interrupt_record(&mut self) -> Outcome<Option<Object>> {
        for turn in self.conversation.transcript.deferred_interrupts() {
            if !self.duplicates.contains(&turn.seq) && !self.conversation.is_duplicate(turn).await? {
                return Ok(Some(Object::of_type("interrupt").with("id", &turn.id)));
            }
            self.duplicates.insert(turn.seq);
        }
        Ok(None)
    }

    pub(super) async fn settle_interrupts(&mut self) -> Outcome<()> {
        loop {
            match self.interrupt_record().await {
                Ok(None) => return Ok(()),
                Ok(Some(record)) => self.record(record, Append::default()).await?,
                Err(failure) => self.pass_trim(failure).await?,
            }
        }
    }

    /// Succeeds if a look-up has failed because a trim has just moved the archived ids.
    pub(super) async fn pass_trim(&mut self, failure: Failure) -> Outcome<()> {
        let first = self.conversation.transcript.first();
        if failure.code() == Code::NotHeld {
            self.conversation.catch_up().await?;
        }
        if self.conversation.transcript.first() > first { Ok(()) } else { Err(failure) }
    }
}
