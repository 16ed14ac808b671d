//! Lets users write to a conversation whose older records are in a bucket that fails.

use std::pin::pin;
use std::time::Duration;

use runnel_client_core::Outcome;
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::ChannelInfo;
use runnel_proto::{Code, Position};

use super::{Conversation, Want};
use crate::topic::Topic;
use crate::transcript::Transcript;

/// How long a write waits for old records that it can do without.
const PATIENCE: Duration = Duration::from_secs(2);

impl Conversation {
    /// Loads the conversation. If the bucket holds that up and the caller `can_do_without`, it reads only the uncommitted records,
    /// which never leave the disks. A worker commits all that is before a turn's message and no more, so they have the unfinished turns.
    /// It says whether it has loaded all that was wanted.
    pub(super) async fn load_unless_cold(
        &mut self,
        want: Want,
        can_do_without: impl FnOnce(&ChannelInfo) -> bool,
    ) -> Outcome<bool> {
        let (topic, name) = (self.topic.clone(), self.name.clone());
        let patience = PATIENCE.min(topic.io.deadline().saturating_duration_since(topic.io.now()) / 2);
        let mut load = pin!(Conversation::loaded(&topic, &name, want));
        // A write that has lost a race does not wait for the bucket again.
        let early = if self.lacks_cold_records { None } else { topic.io.within(patience, &mut load).await };
        if early
            .as_ref()
            .is_none_or(|it| it.as_ref().is_err_and(|failure| failure.code() == Code::Unavailable))
        {
            let info = topic.io.inspect(self.channel()).await?;
            if info.last_cold.is_some() && can_do_without(&info) {
                let committed =
                    info.groups.iter().find(|group| group.name == DEFAULT).and_then(|group| group.committed);
                *self =
                    Conversation::loaded_after(&topic, &name, &info, committed.unwrap_or_default()).await?;
                self.lacks_cold_records = true;
                return Ok(false);
            }
        }
        *self = match early {
            Some(outcome) => outcome?,
            None => load.await?,
        };
        Ok(true)
    }

    /// Reads only the records after a position, so the summary and the first turn's parent may be missing.
    pub async fn loaded_after(
        topic: &Topic,
        name: &str,
        info: &ChannelInfo,
        after: Position,
    ) -> Outcome<Conversation> {
        let mut conversation = Conversation::new(topic, name);
        (conversation.transcript, conversation.generation) = (Transcript::after(after), info.generation);
        conversation.catch_up().await?;
        conversation.note_standing(info);
        Ok(conversation)
    }

    /// Loads enough to answer the wait of the turn `id`.
    pub(super) async fn loaded_for_wait(
        topic: &Topic,
        name: &str,
        want: Want,
        id: &str,
    ) -> Outcome<Conversation> {
        let mut conversation = Conversation::new(topic, name);
        if !conversation.load_unless_cold(want, |_| true).await?
            && conversation.transcript.current().is_none_or(|turn| turn.id != id || turn.attempt == 0)
        {
            conversation.load(want).await?;
        }
        Ok(conversation)
    }
}
