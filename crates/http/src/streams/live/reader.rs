//! A live reader without a hold. At a channel's end it shares a feed, and behind it reads pages of its own.
//!
//! It knows nothing but its position, and takes only what follows that. So whichever way a step comes, and whatever
//! becomes of leaders meanwhile, no message is missed or given twice.

use std::sync::Arc;

use runnel_client::{Channel, Client, Follow, Position};

use super::feed::{Feeds, Found, Subscription};
use super::step::{STEP_BYTES, Source, Step};
use crate::Problem;
use crate::streams::offset::{Bookmark, Offset};

pub struct Reader {
    feeds: Arc<Feeds>,
    client: Client,
    channel: Channel,
    at: Bookmark,
    is_behind: bool,
    subscription: Option<Subscription>,
}

impl Reader {
    /// The first step has everything that was acknowledged before it, or says that it is not up to date.
    pub async fn open(
        feeds: Arc<Feeds>,
        client: Client,
        channel: Channel,
        offset: Offset,
        await_creation: bool,
    ) -> Result<(Step, Reader), Problem> {
        let follow = Follow { max_bytes: STEP_BYTES, await_creation, ..offset.follow() };
        let first = Step::new(client.follow(&channel, follow).await?.into());
        let (at, is_behind) = (first.chunk.next_bookmark(), !first.chunk.is_up_to_date());
        Ok((first, Reader { feeds, client, channel, at, is_behind, subscription: None }))
    }
}

impl Source for Reader {
    fn origin(&self) -> (&Client, &Channel) {
        (&self.client, &self.channel)
    }

    async fn next(&mut self) -> Result<Arc<Step>, Problem> {
        if !self.is_behind {
            let subscription = match &mut self.subscription {
                Some(subscription) => subscription,
                none => none.insert(self.feeds.subscribe(&self.client, &self.channel, self.at)?),
            };
            if let Some(step) = subscription.after(self.at.position).await? {
                self.at = step.chunk.next_bookmark();
                return Ok(step);
            }
            self.subscription = None;
        }
        let await_creation = self.at.position == Position::START;
        let follow = Follow { max_bytes: STEP_BYTES, goes_on: true, await_creation, ..self.at.follow() };
        let step = Step::new(self.client.follow(&self.channel, follow).await?.into());
        (self.at, self.is_behind) = (step.chunk.next_bookmark(), !step.chunk.is_up_to_date());
        Ok(Arc::new(step))
    }

    fn at_hand(&mut self) -> Option<Arc<Step>> {
        let Found::Step(step) = self.subscription.as_ref()?.look(self.at.position) else { return None };
        self.at = step.chunk.next_bookmark();
        Some(step)
    }
}
