//! Finds a conversation's title. That is its latest rename, or else the start of its oldest message that is not trimmed.

use runnel_client_core::Outcome;
use runnel_proto::Position;

use super::Conversation;
use crate::json::Fields;
use crate::transcript::{given_title_in, title_in};

/// The oldest message is nearly always the first record.
const PAGE_BYTES: u32 = 4 << 10;

impl Conversation {
    pub(super) async fn title(&self) -> Outcome<Option<String>> {
        if let Some(title) = self.given_title().await? {
            return Ok(Some(title));
        }
        let first = self.transcript.first();
        let lacks_message = self.transcript.oldest() < first || self.transcript.adopted_at() >= first;
        let kind = if lacks_message { "start" } else { "message" };
        let mut after = Position::new(self.transcript.position.life, first - 1);
        while after < self.transcript.position {
            let page = self.follow(after, PAGE_BYTES).await?;
            for message in &page.messages {
                let body = String::from_utf8_lossy(&message.body);
                let record = Fields::of(&body);
                if record.kind() == kind && !message.is_private() {
                    return Ok(title_in(&record));
                }
            }
            after = page.next_after();
        }
        Ok(None)
    }

    /// That of the latest rename.
    pub(super) async fn given_title(&self) -> Outcome<Option<String>> {
        let summary = &self.transcript.summary;
        if let Some(trim) = summary.trim.filter(|trim| summary.title_seq < trim.first) {
            return Ok(self.checkpoint_at(trim.seq).await?.and_then(|it| it.summary.title));
        }
        let Some(message) = self.record_at(summary.title_seq).await? else { return Ok(None) };
        Ok(given_title_in(&Fields::of(&String::from_utf8_lossy(&message.body))))
    }
}
