//! Spares a conversation's load, where the client's [memory](super::memory) has it.

use std::time::Duration;

use runnel_client_core::Outcome;
use runnel_proto::Position;
use runnel_proto::wire::{ChannelInfo, Followed};

use super::load::{RECORDS_PER_TURN, SHORT_PAGE_BYTES, TAIL};
use super::memory::{Entry, Key, Memory};
use super::{Conversation, Want};
use crate::transcript::Transcript;
use crate::watched::lock;

/// Records that would bring an entry up to date may be in a bucket that fails, and a load may not need them.
pub const PATIENCE: Duration = Duration::from_millis(500);

impl Conversation {
    pub fn with_memory<T>(&self, act: impl FnOnce(&mut Memory, &Key) -> T) -> T {
        act(&mut lock(&self.topic.registry).memory, &(self.topic.name.clone(), self.name.clone()))
    }

    /// Gives the memory a page of this conversation's records.
    pub(super) fn pass_on(&self, page: &Followed) {
        self.with_memory(|memory, key| {
            page.messages.iter().for_each(|message| memory.advance(key, message, Some(page.generation)))
        });
    }

    /// Takes the transcript that `copy` makes of the memory's entry, and says whether there was one. The broker has yet to confirm it.
    pub fn recall(&mut self, copy: impl FnOnce(&Entry) -> Option<Transcript>) -> bool {
        let recalled = self.with_memory(|memory, key| {
            // A renewed token may see more.
            let entry = memory.get(key).filter(|entry| !entry.transcript.lacks_results)?;
            Some((copy(entry)?, entry.generation))
        });
        recalled.map(|recalled| (self.transcript, self.generation) = recalled).is_some()
    }

    /// Loads the conversation that an inspect has just described. That confirms an entry of the same life and generation.
    pub(super) async fn recall_or_load(&mut self, info: &ChannelInfo, want: Want) -> Outcome<()> {
        let turns = match want {
            Want::All => u64::MAX,
            Want::Last(count) | Want::Ancestors(count) => count,
            Want::From(_) | Want::Before(..) => return self.load_as_of(info, want).await,
        };
        let (last, limit) = (info.last.unwrap_or_default(), self.limit);
        let is_of_use = |Entry { transcript, generation, .. }: &Entry| {
            (transcript.position.life, *generation) == (last.life, info.generation)
                && info.first.is_some_and(|first| first.seq <= transcript.first())
                && info.last_cold.is_none_or(|cold| cold <= transcript.position)
                && last.seq.saturating_sub(transcript.position.seq)
                    <= turns.saturating_mul(RECORDS_PER_TURN).saturating_add(TAIL)
                && limit.is_none_or(|limit| transcript.position <= limit)
                && want.is_in(transcript)
        };
        if self.recall(|entry| is_of_use(entry).then(|| entry.transcript.clone())) {
            let removals = self.transcript.removals();
            if self.transcript.position < last {
                self.catch_up().await?;
            }
            if self.transcript.removals() == removals && self.has(want) {
                return Ok(());
            }
            self.transcript = Transcript::default();
        }
        self.load_as_of(info, want).await?;
        self.with_memory(|memory, key| {
            // The client's later calls may have taken the entry beyond a snapshot.
            if limit.is_none() || memory.get(key).is_none_or(|it| it.transcript.position <= last) {
                memory.remember(key.clone(), &self.transcript, self.generation);
            }
        });
        Ok(())
    }

    /// Says whether it has a transcript that is likely to be current, for an append that requires its last position.
    /// If others have probably written since, it first reads one page.
    pub(super) async fn recall_for_send(&mut self) -> bool {
        let mut sent = Position::default();
        let is_known = self.recall(|entry| {
            sent = entry.sent;
            Some(entry.transcript.for_sender())
        }) && self.topic.keeps_history().await;
        let position = self.transcript.position;
        if !is_known || (sent <= position && self.transcript.current().is_none()) {
            return is_known;
        }
        if position.life == 0 {
            return false;
        }
        let io = &self.topic.io;
        let patience = PATIENCE.min(io.deadline().saturating_duration_since(io.now()) / 4);
        let Some(Ok(page)) = io.within(patience, self.follow(position, SHORT_PAGE_BYTES)).await else {
            return false;
        };
        self.pass_on(&page);
        self.recall(|it| (Some(it.transcript.position) >= page.end).then(|| it.transcript.for_sender()))
    }
}
