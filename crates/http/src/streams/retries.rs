//! Makes an append for any of HTTP's writers, and decides in [`Writer::judge`] whether its outcome deserves another try.
//!
//! - A producer has several requests under way, perhaps to different nodes. One that has overtaken another waits for the
//!   channel to grow, before it is told of a gap.
//! - A refusal that passes, such as a quota's, is waited out where the caller could not simply repeat the request. The stock
//!   producer would not repeat one that got 429, and all of its later ones would then be gaps. An array in parts, or a
//!   streaming body, would be left half stored.
//! - A [trace context](super::trace) never makes an append fail.

use std::sync::atomic::Ordering;
use std::time::Duration;

use runnel_client::{
    Append, Appended, Channel, Client, Code, Failure, Follow, FollowStart, Outcome, Position, Verdict, wire,
};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Streams;
use super::asked::Asked;
use super::caller::Caller;
use super::trace::Traced;

/// For a refusal to pass.
const PATIENCE: Duration = Duration::from_secs(10);
/// A pause lasts at least this long, and notices a stop within this time.
const STEP: Duration = Duration::from_millis(100);
/// The pause after a refusal that does not say when to try again.
const USUAL_PAUSE: Duration = Duration::from_secs(1);
/// For the appends that a producer's has overtaken.
const GAP_PATIENCE: Duration = Duration::from_millis(500);
/// The pause where there is nothing to follow, as before the channel's birth.
const GAP_PAUSE: Duration = Duration::from_millis(30);
/// One that is further ahead has not merely overtaken.
const MAX_OVERTAKEN: u64 = 64;
/// Of each kind between two pauses. Other producers make the channel grow too, and each try is written to the log.
const MAX_TRIES: usize = 16;
/// A try of more messages costs the log so much that it is repeated only once for a gap.
const MANY_MESSAGES: usize = 1_000;

/// A stream, and who appends to it.
#[derive(Clone, Copy)]
pub struct Writer<'a> {
    pub streams: &'a Streams,
    pub caller: &'a Caller,
    pub client: &'a Client,
    pub channel: &'a Channel,
    pub has_quota: bool,
    /// Whether each append is only a part of what the caller must get stored.
    pub has_parts: bool,
}

enum Retry {
    AtOnce,
    WithoutTrace,
    /// When the channel has grown by so many messages.
    AfterGrowth(u64),
    /// At this moment. With `is_paid`, the rates have been charged.
    AfterPause {
        until: Instant,
        is_paid: bool,
    },
}

/// An append's tries since its last pause.
struct Round {
    is_traced: bool,
    at_once: usize,
    after_growth: usize,
    gap_deadline: Instant,
}

/// An append's tries so far.
struct Tries {
    round: Round,
    deadline: Instant,
    pause_for_readers: Duration,
}

impl<'a> Writer<'a> {
    pub fn new(
        streams: &'a Streams,
        asked: &'a Asked,
        client: &'a Client,
        channel: &'a Channel,
    ) -> Writer<'a> {
        let has_quota = streams.has_quota(&asked.caller, asked.topic());
        Writer { streams, caller: &asked.caller, client, channel, has_quota, has_parts: false }
    }

    pub async fn append(&self, append: Traced) -> Outcome<Appended> {
        let outcome = self.client.try_append(self.channel, append.form(true).clone()).await;
        // Boxed, or every append would have room for all that few need.
        if is_stored(&outcome) { outcome } else { Box::pin(self.go_on(append, outcome)).await }
    }

    /// Gives the last outcome of an append that has been tried once.
    pub async fn go_on(&self, append: Traced, mut outcome: Outcome<Appended>) -> Outcome<Appended> {
        let new_round = || {
            let gap_deadline = Instant::now() + GAP_PATIENCE;
            Round { is_traced: append.has_context(), at_once: 1, after_growth: 1, gap_deadline }
        };
        let mut tries =
            Tries { round: new_round(), deadline: Instant::now() + PATIENCE, pause_for_readers: STEP };
        let (mut channel, mut payer) = (self.channel.clone(), self.caller.payer());
        let without_rates =
            |channel: Channel, payer| channel.on_behalf_of(&wire::Payer { skips_rates: true, ..payer });
        while let Some(retry) = self.judge(append.form(false), &outcome, &mut tries) {
            match (retry, &outcome) {
                (Retry::WithoutTrace, _) => tries.round = Round { is_traced: false, ..new_round() },
                (Retry::AfterGrowth(by), Ok(appended)) => {
                    if let Ok(Err(_)) = timeout_at(tries.round.gap_deadline, self.growth(appended, by)).await
                    {
                        sleep(GAP_PAUSE).await;
                    }
                }
                (Retry::AfterPause { until, is_paid }, _) => {
                    if is_paid {
                        channel = payer.clone().into_iter().fold(channel, without_rates);
                    }
                    // A node that is stopping has no time to wait for a rate, so the append then goes without being held to one.
                    if !self.pause(until).await {
                        let Some(payer) = payer.take() else { break };
                        channel = without_rates(channel, payer);
                    }
                    tries.round = new_round();
                }
                _ => {}
            }
            outcome = self.client.try_append(&channel, append.form(tries.round.is_traced).clone()).await;
        }
        outcome
    }

    fn judge(&self, append: &Append, outcome: &Outcome<Appended>, tries: &mut Tries) -> Option<Retry> {
        use Code::{DiskFull, EarlierSendRefused, LimitReached, MessageTooLarge, Overloaded, QuotaExceeded};
        let (now, round) = (Instant::now(), &mut tries.round);
        let error = match outcome {
            Err(Failure::Unknown(_)) => return None,
            Err(Failure::Refused(error)) => error,
            Ok(appended) => {
                let seq = append.producer.as_ref()?.seq;
                let overtaken = match appended.verdict() {
                    Verdict::Gap => seq.saturating_sub(appended.producer),
                    Verdict::EpochBegunLate => seq,
                    _ => 0,
                };
                round.after_growth += 1;
                let most = if append.messages.len() > MANY_MESSAGES { 2 } else { MAX_TRIES };
                let may_wait = round.after_growth <= most && now < round.gap_deadline;
                return (may_wait && (1..=MAX_OVERTAKEN).contains(&overtaken))
                    .then_some(Retry::AfterGrowth(overtaken));
            }
        };
        // A leader asks for an append again at once if it took that for a repeat, and the channel has changed meanwhile.
        // And a series goes on only behind an append that is stored, whatever the shard remembers of that.
        let is_asked_for_again = error.code() == Overloaded && error.retry_after == Some(0);
        if (is_asked_for_again || error.code() == EarlierSendRefused) && round.at_once < MAX_TRIES {
            round.at_once += 1;
            return Some(Retry::AtOnce);
        }
        if round.is_traced
            && matches!(error.code(), MessageTooLarge | QuotaExceeded | LimitReached | DiskFull)
        {
            return Some(Retry::WithoutTrace);
        }
        // Only a token's subject has a pace, and a single message is held only to a quota.
        let is_paced = self.has_quota || append.messages.len() > 1 && self.caller.payer().is_some();
        let may_pass = error.is_transient() || error.code() == LimitReached;
        if !(may_pass && (self.has_parts || append.producer.is_some() && is_paced)) {
            return None;
        }
        let (pause, is_paid) = match error.retry_delay() {
            Some(delay) => (delay.max(STEP), false),
            // A limit on what is unread passes with the next commit, though nobody can say when that comes. Only the
            // log can tell, so the rates have been charged by now. Later tries are free, and therefore few.
            None if error.code() == LimitReached => {
                let longer = USUAL_PAUSE.min(2 * tries.pause_for_readers);
                (std::mem::replace(&mut tries.pause_for_readers, longer), true)
            }
            None => (USUAL_PAUSE, false),
        };
        (now + pause < tries.deadline).then_some(Retry::AfterPause { until: now + pause, is_paid })
    }

    /// Says whether it has lasted until then. If not, the node is stopping.
    async fn pause(&self, until: Instant) -> bool {
        while Instant::now() < until {
            if self.streams.config.stop.load(Ordering::Relaxed) {
                return false;
            }
            sleep_until(until.min(Instant::now() + STEP)).await;
        }
        true
    }

    /// Each append that is missing will bring a message at least.
    async fn growth(&self, refused: &Appended, by: u64) -> Result<(), Failure> {
        let mut end: Position = refused.end.unwrap_or_default();
        let (enough, wait) = (end.seq + by, GAP_PATIENCE.as_millis() as u32);
        while end.seq < enough {
            let (start, generation) = (Some(FollowStart::After(end)), Some(refused.generation));
            let follow = Follow { start, generation, wait, max_bytes: 1, goes_on: true, ..Follow::default() };
            let followed = self.client.follow(self.channel, follow).await?;
            if followed.messages.is_empty() {
                break;
            }
            end = followed.end.unwrap_or_default();
        }
        Ok(())
    }
}

pub fn is_stored(outcome: &Outcome<Appended>) -> bool {
    outcome.as_ref().is_ok_and(|appended| appended.verdict().refusal(true).is_none())
}
