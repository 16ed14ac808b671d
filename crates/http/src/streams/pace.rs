//! Has an append wait out a refusal that passes, such as a quota's.
//!
//! The stock producer would not repeat a request that got 429, and all of its later ones would then be gaps. An array in
//! parts would be left half stored.

use std::sync::atomic::Ordering;
use std::time::Duration;

use runnel_client::{Append, Appended, Channel, Client, Code, Error, Failure, Outcome, wire};
use tokio::time::Instant;

use super::Streams;
use super::caller::Caller;
use super::trace::Traced;

const PATIENCE: Duration = Duration::from_secs(10);
/// A pause lasts at least this long, and notices a stop within this time.
const STEP: Duration = Duration::from_millis(100);
/// The pause after a refusal that does not say when to try again.
const USUAL_PAUSE: Duration = Duration::from_secs(1);

/// Whether an append waits. Only a token's subject has a pace, and a single message is held only to a quota.
pub fn is_awaited(caller: &Caller, has_quota: bool, append: &Append) -> bool {
    append.producer.is_some() && (append.messages.len() > 1 && caller.payer().is_some() || has_quota)
}

/// Whether a refusal is worth waiting out.
pub fn may_pass(error: &Error) -> bool {
    error.is_transient() || error.code() == Code::LimitReached
}

/// A node that is stopping has no time to wait for a rate, so the append then goes without being held to one.
pub async fn append(
    streams: &Streams,
    caller: &Caller,
    client: &Client,
    channel: &Channel,
    append: Traced,
) -> Outcome<Appended> {
    let (deadline, mut channel, mut pause_for_readers) = (Instant::now() + PATIENCE, channel.clone(), STEP);
    let mut payer = caller.payer();
    let without_rates =
        |channel: Channel, payer| channel.on_behalf_of(&wire::Payer { skips_rates: true, ..payer });
    loop {
        let error = match append.clone().make(client, &channel).await {
            Err(Failure::Refused(error)) if may_pass(&error) => error,
            outcome => return outcome,
        };
        let pause = match error.retry_delay() {
            Some(delay) => delay.max(STEP),
            // A limit on what is unread passes with the next commit, though nobody can say when that comes. Only the
            // log can tell, so the rates have been charged by now. Later tries are free, and therefore few.
            None if error.code() == Code::LimitReached => {
                channel = payer.clone().into_iter().fold(channel, without_rates);
                let longer = USUAL_PAUSE.min(2 * pause_for_readers);
                std::mem::replace(&mut pause_for_readers, longer)
            }
            None => USUAL_PAUSE,
        };
        let retry_at = Instant::now() + pause;
        if retry_at >= deadline {
            return Err(Failure::Refused(error));
        }
        while Instant::now() < retry_at {
            if streams.config.stop.load(Ordering::Relaxed) {
                let Some(payer) = payer.take() else { return Err(Failure::Refused(error)) };
                channel = without_rates(channel, payer);
                break;
            }
            tokio::time::sleep_until(retry_at.min(Instant::now() + STEP)).await;
        }
    }
}
