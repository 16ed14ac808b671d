//! Several appends to one stream, which are stored in their order without a round trip between them.
//!
//! A shard applies a client's calls in the order in which they were made, through failovers too. Only a second try could
//! overtake. So the appends of one *run* are made at once, and the next run only when those have their last outcomes. A run has
//! either no producer, and then no second tries, or consecutive seqs of one producer, which the shard stores only in order.

use std::time::Duration;

use runnel_client::{Append, Appended, Channel, Client, Failure, Outcome, Pending, Verdict};
use tokio::time::Instant;

use super::caller::Caller;
use super::trace::Traced;
use super::{Streams, pace, turns};
use crate::Problem;

/// No append, and no second try, begins later than this after the first.
const PATIENCE: Duration = Duration::from_secs(10);

/// A stream, and who appends to it.
pub struct Series<'a> {
    pub streams: &'a Streams,
    pub caller: &'a Caller,
    pub client: &'a Client,
    pub channel: &'a Channel,
    pub has_quota: bool,
}

impl Series<'_> {
    /// Gives `take` the outcome of each append, in order.
    pub async fn append(&self, appends: &[Append], mut take: impl FnMut(Result<Appended, Problem>)) {
        let deadline = Instant::now() + PATIENCE;
        for (index, run) in appends.chunk_by(may_follow_at_once).enumerate() {
            if index > 0
                && let Err(problem) = self.check_still_allowed(deadline)
            {
                run.iter().for_each(|_| take(Err(problem.clone())));
                continue;
            }
            let calls = self.call_all(run);
            let mut is_unbroken = true;
            for (append, call) in run.iter().zip(calls) {
                let mut outcome = call.await;
                if is_unbroken
                    && self.deserves_another_try(append, &outcome)
                    && self.check_still_allowed(deadline).is_ok()
                {
                    outcome = Box::pin(self.append_alone(append.clone())).await;
                }
                // Behind a failure, a producer's appends would each wait for a gap that nothing here will fill.
                is_unbroken &= outcome.as_ref().is_ok_and(|it| it.verdict().refusal(true).is_none());
                take(outcome.map_err(Problem::from));
            }
        }
    }

    fn call_all(&self, run: &[Append]) -> Vec<Pending<Appended>> {
        run.iter().map(|append| self.client.try_append(self.channel, append.clone())).collect()
    }

    fn check_still_allowed(&self, deadline: Instant) -> Result<(), Problem> {
        self.caller.confirm()?;
        match Instant::now() < deadline {
            true => Ok(()),
            false => Err(Problem::unavailable("the earlier appends to this stream took too long; try again")),
        }
    }

    /// Whether an append that came alone would not have been answered with this outcome at once.
    fn deserves_another_try(&self, append: &Append, outcome: &Outcome<Appended>) -> bool {
        append.producer.is_some()
            && match outcome {
                Ok(appended) => matches!(appended.verdict(), Verdict::Gap | Verdict::EpochBegunLate),
                Err(Failure::Refused(error)) => {
                    turns::is_asked_for_again(error)
                        || pace::is_awaited(self.caller, self.has_quota, append) && pace::may_pass(error)
                }
                Err(Failure::Unknown(_)) => false,
            }
    }

    async fn append_alone(&self, append: Append) -> Outcome<Appended> {
        let Series { streams, caller, client, channel, has_quota } = *self;
        match pace::is_awaited(caller, has_quota, &append) {
            true => pace::append(streams, caller, client, channel, Traced::plain(append)).await,
            false => turns::append(client, channel, append).await,
        }
    }
}

fn may_follow_at_once(earlier: &Append, later: &Append) -> bool {
    match (&earlier.producer, &later.producer) {
        (None, None) => true,
        (Some(earlier), Some(later)) => {
            (&earlier.id, earlier.epoch, earlier.seq + 1) == (&later.id, later.epoch, later.seq)
        }
        _ => false,
    }
}
