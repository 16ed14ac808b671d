//! A producer has several requests under way, on connections of their own and perhaps to different nodes. One that has
//! overtaken another waits for the channel to grow and is tried again, before it is told of a gap.

use std::time::Duration;

use runnel_client::{
    ANY_GENERATION, Append, Appended, Channel, Client, Code, Error, Failure, Follow, FollowStart, Position,
    Verdict,
};
use tokio::time::Instant;

const PATIENCE: Duration = Duration::from_millis(500);
/// One that is further ahead has not merely overtaken.
const MAX_OVERTAKEN: u64 = 64;
/// Other producers make the channel grow too, and each try is written to the log.
const MAX_TRIES: usize = 16;
/// Where there is nothing to follow, as before the channel's birth.
const PAUSE: Duration = Duration::from_millis(30);
/// A try of more messages costs the log so much that it is repeated only once.
const MANY_MESSAGES: usize = 1_000;

pub async fn append(client: &Client, channel: &Channel, append: Append) -> Result<Appended, Failure> {
    let Some(seq) = append.producer.as_ref().map(|producer| producer.seq) else {
        return call(client, channel, append).await;
    };
    let deadline = Instant::now() + PATIENCE;
    let tries = if append.messages.len() > MANY_MESSAGES { 2 } else { MAX_TRIES };
    for _ in 1..tries {
        let appended = call(client, channel, append.clone()).await?;
        let overtaken = match appended.verdict() {
            Verdict::Gap => seq.saturating_sub(appended.producer),
            Verdict::EpochBegunLate => seq,
            _ => 0,
        };
        if !(1..=MAX_OVERTAKEN).contains(&overtaken) || Instant::now() >= deadline {
            return Ok(appended);
        }
        let growth = Box::pin(growth(client, channel, appended.end.unwrap_or_default(), overtaken));
        if let Ok(Err(_)) = tokio::time::timeout_at(deadline, growth).await {
            tokio::time::sleep(PAUSE).await;
        }
    }
    call(client, channel, append).await
}

/// A leader asks for an append again at once if it took that for a repeat, and the channel has changed meanwhile.
pub fn is_asked_for_again(error: &Error) -> bool {
    error.code() == Code::Overloaded && error.retry_after == Some(0)
}

async fn call(client: &Client, channel: &Channel, append: Append) -> Result<Appended, Failure> {
    for _ in 1..MAX_TRIES {
        match client.try_append(channel, append.clone()).await {
            Err(Failure::Refused(error)) if is_asked_for_again(&error) => {}
            outcome => return outcome,
        }
    }
    client.try_append(channel, append).await
}

/// Each append that is missing will bring a message at least.
async fn growth(client: &Client, channel: &Channel, mut end: Position, by: u64) -> Result<(), Failure> {
    let (enough, wait) = (end.seq + by, PATIENCE.as_millis() as u32);
    while end.seq < enough {
        let (start, generation) = (Some(FollowStart::After(end)), Some(ANY_GENERATION));
        let follow = Follow { start, generation, wait, max_bytes: 1, goes_on: true, ..Follow::default() };
        let followed = client.follow(channel, follow).await?;
        if followed.messages.is_empty() {
            break;
        }
        end = followed.end.unwrap_or_default();
    }
    Ok(())
}
