//! What a live read is made of, and where that comes from.

use std::sync::{Arc, OnceLock};

use runnel_client::{Bytes, Channel, Client};
use serde_json::{Map, Value};

use crate::Problem;
use crate::streams::chunk::Chunk;
use crate::streams::seam::{self, Owed};

/// The most that a live read asks for at once, so about the most that a reader holds who has stopped reading.
pub const STEP_BYTES: u32 = 64 << 10;

/// A chunk as a live reader is given it. Many may be given the same.
pub struct Step {
    pub chunk: Chunk,
    /// From which the reader can go on once it has this.
    pub offset: String,
    pub is_for_holder: bool,
    /// More fields for the control event.
    pub notes: Map<String, Value>,
    /// If not, it only says that a wait has ended, and nobody is told.
    pub is_news: bool,
    /// Its messages as a body and as an event, each made by the first reader who needs it.
    body: OnceLock<Bytes>,
    pub(super) event: OnceLock<Bytes>,
    /// The same step with its messages listed one by one, which is made in the same way.
    pub listed: OnceLock<Arc<Step>>,
}

impl Step {
    pub fn new(chunk: Chunk) -> Step {
        Step {
            offset: chunk.next_bookmark().to_string(),
            is_for_holder: false,
            notes: Map::new(),
            is_news: !chunk.messages.is_empty() || chunk.is_last(),
            body: OnceLock::new(),
            event: OnceLock::new(),
            listed: OnceLock::new(),
            chunk,
        }
    }

    /// The body and the next offset of an answer that is no event. `from` is the request's offset.
    pub async fn answer(
        &self,
        from: Option<&str>,
        (client, channel): (&Client, &Channel),
    ) -> Result<(Bytes, String), Problem> {
        let owed = match self.is_for_holder && from.and_then(seam::position_of) != Some(self.chunk.after) {
            true => Box::pin(Owed::at_start_of(&self.chunk, client, channel)).await?,
            false => Owed::of(from),
        };
        let body = self.body.get_or_init(|| self.chunk.body()).clone();
        Ok(owed.settle(&self.chunk, body, &self.offset))
    }
}

/// It is asked for more only when the reader has taken what it gave, and not after an error or a channel's last step.
pub trait Source: Send + 'static {
    /// Waits for the next step. The future is dropped unfinished only when the read ends.
    fn next(&mut self) -> impl Future<Output = Result<Arc<Step>, Problem>> + Send;

    /// Where it reads.
    fn origin(&self) -> (&Client, &Channel);

    /// The next step if it is at hand, so that one write can carry several.
    fn at_hand(&mut self) -> Option<Arc<Step>> {
        None
    }
}
