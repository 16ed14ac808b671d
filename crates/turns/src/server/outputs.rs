//! Lets output channels expire, but only once the conversation has their answers.
//!
//! Until an attempt's `end` or the next `start` is recorded, its output is the only copy of its answer. The broker
//! never reclaims what is unread, so nobody commits an output before then, however long its turn stays open.
//! Afterwards it expires within seconds, so that deleting the conversation leaves no copy of the answer.
//!
//! Until the conversation is listed, one of its outputs stays unread. If its worker dies, a sweep finds that and lists it.

use std::time::Duration;

use runnel_client_core::{Channel, HoldOperation, LeaseOperation, Operation, Outcome, Reply};
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{Append, ChannelInfo, Form};
use runnel_proto::{Position, Token};
use xxhash_rust::xxh3::xxh3_64;

use crate::conversation::{Conversation, Want, index};
use crate::feed::outbox;
use crate::gaps::Gaps;
use crate::io::{Io, outgoing};
use crate::json::Object;
use crate::patience::is_setback;
use crate::topic::Topic;

/// A committed output stays for so many milliseconds, so that a watcher which is behind still gets its last words.
const TTL: u64 = 5_000;
/// The lease with which an output is committed lapses after this long.
const LEASE: Duration = Duration::from_secs(10);
/// Each server sweeps after so many milliseconds on average.
const SWEEP_EVERY: u64 = 3_600_000;
/// One that has met a transient failure is repeated after this long.
const SWEEP_AGAIN: Duration = Duration::from_secs(5);
/// A sweep passes over open outputs that were written to in the last so many milliseconds, since they have a worker.
const QUIET: u32 = 1_200_000;
const REMINDER_NAMES: u64 = 8;

pub fn renewal() -> u32 {
    QUIET / 2
}

/// That of a channel which expires soon after it has been committed.
pub async fn form(topic: &Topic) -> Outcome<Form> {
    // The broker refuses a `ttl` above the topic's `idle`.
    let idle =
        topic.io.cluster(Operation::Ready).await?.topic(topic.outputs.as_bytes()).map_or(TTL, |it| it.idle);
    Ok(Form { expiry: Some(Expiry::Ttl(TTL.min(idle))), ..Form::default() })
}

/// The first record is unread, so the output cannot expire while the handler is silent.
pub async fn create(topic: &Topic, output: Channel) -> Outcome<Position> {
    let form = Some(form(topic).await?);
    let append =
        Append { messages: vec![outgoing(Object::default().with_answer(&[]))], form, ..Append::default() };
    Ok(topic.io.append(output, append).await?.end.unwrap_or_default())
}

/// Makes an empty, closed output, which tells sweeps of an unlisted conversation and keeps no answer meanwhile.
pub async fn create_reminder(topic: &Topic, name: &str, token: u64) -> Option<(Channel, Position)> {
    // Some shards are out of reach, so it tries several names. Their numbers lie above every fencing token.
    for number in 1..=REMINDER_NAMES {
        let hasty = Topic { io: topic.io.ending_by(topic.io.now() + index::PATIENCE), ..topic.clone() };
        let reminder = topic
            .output(name, u64::MAX - token.wrapping_mul(REMINDER_NAMES).wrapping_add(number) % (1 << 48));
        if create(&hasty, reminder.clone()).await.is_ok()
            && let Ok(last) = close(&topic.io, reminder.clone(), Mode::Existing).await
        {
            return Some((reminder, last));
        }
    }
    None
}

/// Gives the output's last position, after which nothing can be added.
pub async fn close(io: &Io, output: Channel, mode: Mode) -> Outcome<Position> {
    let form = Some(Form { closed: true, ..Form::default() });
    Ok(io
        .append(output, Append { mode: mode.into(), form, ..Append::default() })
        .await?
        .end
        .unwrap_or_default())
}

/// Commits an output that is no longer needed. If that fails, a sweep will do it.
pub async fn release(io: &Io, output: Channel, last: Position) {
    if let Ok(Reply::Leased(held)) = io.call(Operation::Lease(output.clone(), LEASE)).await {
        let commit = LeaseOperation::Hold(HoldOperation::Commit(last));
        _ = io.call(Operation::Leased(output.clone(), Token(held.token), commit)).await;
        // The lease would outlast a deletion, and keep the conversation's name.
        _ = io.call(Operation::Leased(output, Token(held.token), LeaseOperation::Detach)).await;
    }
}

/// Releases the outputs of deleted conversations, and those whose worker died before it released them.
pub async fn sweep(topic: &Topic, quiet: u64) -> Outcome<()> {
    let mut outcome = Ok(());
    for output in topic.io.channels(&topic.outputs, "", true).await? {
        if let Err(failure) = sweep_one(topic, &output, quiet).await
            && failure.error().is_transient()
        {
            outcome = Err(failure);
        }
    }
    outcome
}

async fn sweep_one(topic: &Topic, output: &ChannelInfo, quiet: u64) -> Outcome<()> {
    if let Some(number) = outbox::number_of(&output.name) {
        outbox::keep_forwarding(topic, number);
    }
    let (Some((name, epoch)), Some(last)) = (Topic::parse_output(&output.name), output.last) else {
        return Ok(());
    };
    let is_closed = output.form.as_ref().is_some_and(|form| form.closed);
    if !is_closed && quiet > 0 {
        if topic.io.time().saturating_sub(output.active_at) < quiet {
            return Ok(());
        }
        // A gap is no silence of its worker's.
        let info = topic.io.inspect(topic.output(name, epoch)).await?;
        if topic.io.time().saturating_sub(Gaps::of(&info).put_off(info.active_at)) < quiet {
            return Ok(());
        }
    }
    // Chunks are written only after their `start`, so a transcript that is read now has that record.
    let conversation = Conversation::loaded(topic, name, Want::Last(0)).await?;
    if conversation.transcript.output != Some(epoch) {
        if let Some(listing) = conversation.listing()
            && let Err(failure) = listing.write(topic, name).await
            && is_setback(&failure)
        {
            return Err(failure);
        }
        release(&topic.io, topic.output(name, epoch), last).await;
    } else if conversation.is_all_committed() {
        // Somebody has committed a running turn's records, and only something unread brings a worker to end it.
        let (messages, expected_last) =
            (vec![outgoing(Object::of_type("wake"))], Some(conversation.transcript.position));
        conversation.append(Append { messages, expected_last, ..Append::default() }).await?;
    }
    Ok(())
}

/// The first sweep is at once, since this server may be replacing one that has died.
pub async fn keep_sweeping<T>(topic: &Topic) -> T {
    loop {
        let mut pause = Duration::from_millis(xxh3_64(&topic.io.time().to_le_bytes()) % (2 * SWEEP_EVERY));
        if let Err(failure) = sweep(topic, QUIET.into()).await {
            tracing::warn!("could not sweep the topic {:?}: {failure}", topic.outputs);
            if failure.error().is_transient() {
                pause = SWEEP_AGAIN;
            }
        }
        topic.io.sleep(pause).await;
    }
}
