//! Several appends to one stream, which are stored in their order without a round trip between them.
//!
//! A shard applies a client's calls in the order in which they were made, through failovers too. Only a second try could
//! overtake. So the appends of one *run* are made at once, and the next run only when those have their last outcomes. A run has
//! either no producer, and then no second tries, or consecutive seqs of one producer, which the shard stores only in order.

use std::time::Duration;

use runnel_client::{Append, Appended, Channel, Client, Failure, Outcome, Producer, Verdict};
use tokio::time::Instant;

use super::caller::Caller;
use super::trace::Traced;
use super::{Streams, pace, turns};
use crate::Problem;

/// No append, and no second try, begins later than this after the first.
pub const PATIENCE: Duration = Duration::from_secs(10);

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
        let runs = appends.chunk_by(|earlier, later| may_follow_at_once(&earlier.producer, &later.producer));
        for (index, run) in runs.enumerate() {
            if index > 0
                && let Err(problem) = self.check_still_allowed(deadline)
            {
                run.iter().for_each(|_| take(Err(problem.clone())));
                continue;
            }
            let calls = run.iter().map(|append| (self.channel.clone(), append.clone().into()));
            let first_tries = self.client.try_append_all(calls.collect()).await;
            self.settle(run, first_tries, deadline, &mut take).await;
        }
    }

    /// Gives `take` the last outcome of each append of a run, all of which have been tried once.
    pub async fn settle(
        &self,
        run: &[Append],
        first_tries: Vec<Outcome<Appended>>,
        deadline: Instant,
        mut take: impl FnMut(Result<Appended, Problem>),
    ) {
        let (mut is_unbroken, mut is_gap_filled) = (true, false);
        for (append, mut outcome) in run.iter().zip(first_tries) {
            if is_unbroken && self.deserves_another_try(append, &outcome) {
                match self.check_still_allowed(deadline) {
                    Ok(()) => {
                        outcome = Box::pin(self.append_alone(append.clone())).await;
                        is_gap_filled |= is_stored(&outcome);
                    }
                    // Its first verdict would name a missing append that is stored by now.
                    Err(problem) if is_gap_filled => {
                        take(Err(problem));
                        continue;
                    }
                    Err(_) => {}
                }
            }
            // Behind a failure, a producer's appends would each wait for a gap that nothing here will fill.
            is_unbroken &= is_stored(&outcome);
            take(outcome.map_err(Problem::from));
        }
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

pub fn is_stored(outcome: &Outcome<Appended>) -> bool {
    outcome.as_ref().is_ok_and(|appended| appended.verdict().refusal(true).is_none())
}

/// Whether the appends of these producers can be in one run.
pub fn may_follow_at_once(earlier: &Option<Producer>, later: &Option<Producer>) -> bool {
    match (earlier, later) {
        (None, None) => true,
        (Some(earlier), Some(later)) => {
            (&earlier.id, earlier.epoch, earlier.seq + 1) == (&later.id, later.epoch, later.seq)
        }
        _ => false,
    }
}
