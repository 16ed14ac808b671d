//! Waits out transient refusals, so that they delay a call and do not end the work that has made it.

use std::time::Duration;

use runnel_client_core::{Failure, Outcome};
use runnel_proto::Code;

use crate::io::Io;

/// After a refusal that names no delay, the pause doubles from the first of these to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// No repeat is made with less time left. Its deadline could turn a plain refusal into an unknown outcome.
const TIME_TO_ANSWER: Duration = Duration::from_millis(200);

/// Whether the cluster is in trouble, or a topic at its limit. That is no conversation's fault, so its work is put off.
pub fn is_setback(failure: &Failure) -> bool {
    failure.error().is_transient()
        || matches!(
            failure.code(),
            Code::TopicFull | Code::LimitReached | Code::TooManyChannels | Code::Damaged
        )
}

pub struct Patience {
    io: Io,
    pause: Duration,
}

impl Patience {
    /// It lasts until the handle's shared deadline, and for ever if there is none.
    pub fn new(io: &Io) -> Patience {
        Patience { io: io.clone(), pause: FIRST_PAUSE }
    }

    /// Returns when the call is worth repeating, or else gives its failure back.
    pub async fn wait_out(&mut self, failure: Failure) -> Outcome<()> {
        let pause = failure.error().retry_delay().unwrap_or(self.pause);
        let for_quota = self.io.quota_deadline.filter(|_| failure.code() == Code::QuotaExceeded);
        let has_time = self
            .io
            .shared_deadline
            .into_iter()
            .chain(for_quota)
            .all(|it| self.io.now() + pause + TIME_TO_ANSWER < it);
        if !(has_time && matches!(&failure, Failure::Refused(error) if error.is_transient())) {
            return Err(failure);
        }
        self.pause = LONGEST_PAUSE.min(2 * self.pause);
        self.io.sleep(pause).await;
        Ok(())
    }

    pub async fn repeat<T, F: Future<Output = Outcome<T>>>(mut self, call: impl Fn() -> F) -> Outcome<T> {
        loop {
            match call().await {
                Err(failure) => self.wait_out(failure).await?,
                outcome => return outcome,
            }
        }
    }
}
