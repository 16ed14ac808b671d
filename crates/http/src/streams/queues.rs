//! All callers' reads reach a shard on one connection, where they wait in one line and can't be taken back. So a
//! subject has only a few there at once, and its others wait here, where they hinder nobody.
//!
//! A read that waits for the bucket has left that line, and the leader limits those by subject. So it gives up its turn here too.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use runnel_client::{Channel, Client, Code, Error, Position};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use super::asked::Asked;
use crate::Problem;

/// Of one subject in one shard, so that a shard without a leader holds up no other.
const READS: usize = 32;
/// Those with the same hash share one, which nobody can aim at.
const QUEUES: usize = 4_096;
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a read still counts after its caller has gone.
const AFTERMATH: Duration = Duration::from_secs(1);
/// A read that has taken this long is checked for whether it needs the bucket.
const SLOW_READ: Duration = Duration::from_millis(50);

pub struct Queues {
    all: Vec<Arc<Semaphore>>,
    hasher: RandomState,
}

impl Default for Queues {
    fn default() -> Queues {
        let all = (0..QUEUES).map(|_| Arc::new(Semaphore::new(READS))).collect();
        Queues { all, hasher: RandomState::new() }
    }
}

impl Queues {
    /// For the first read of a request. Later ones are made only as its caller takes what it is given.
    ///
    /// The read begins `after` that position, or at the channel's end if there is none.
    pub async fn in_turn<T>(
        &self,
        asked: &Asked,
        client: &Client,
        channel: &Channel,
        after: Option<Position>,
        read: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let Some(subject) = asked.caller.subject() else { return read.await };
        let hash = self.hasher.hash_one((subject, client.locate(channel).map(|location| location.shard)));
        let turn = timeout(PATIENCE, self.all[hash as usize % QUEUES].clone().acquire_owned()).await;
        let busy = |_| Error::new(Code::Overloaded, "the token's subject has too many reads under way");
        let turn = turn.map_err(busy)?.expect("it is never closed");
        asked.caller.confirm()?;
        let mut unanswered = Unanswered(Some(turn));
        let mut read = std::pin::pin!(read);
        let answer = tokio::select! {
            answer = &mut read => Some(answer),
            true = waits_for_bucket(client, channel, after) => None,
        };
        unanswered.0 = None;
        match answer {
            Some(answer) => answer,
            None => read.await,
        }
    }
}

async fn waits_for_bucket(client: &Client, channel: &Channel, after: Option<Position>) -> bool {
    let Some(after) = after else { return false };
    sleep(SLOW_READ).await;
    client.inspect(channel).await.is_ok_and(|info| Some(after) < info.last_cold)
}

struct Unanswered(Option<OwnedSemaphorePermit>);

impl Drop for Unanswered {
    fn drop(&mut self) {
        let Some(turn) = self.0.take() else { return };
        tokio::spawn(async move {
            sleep(AFTERMATH).await;
            drop(turn);
        });
    }
}
