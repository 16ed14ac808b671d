//! The limits that both ends of a connection know.

use crate::wire::{Append, Header, Send};
use crate::{Code, Error};

/// The most that a frame may hold, not counting its length.
pub const MAX_FRAME_BYTES: usize = 4 << 20;
/// The most that a message's body and headers may hold together.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The most headers that a message may have.
pub const MAX_HEADERS: usize = 64;
/// The longest name of a channel, topic, group or client.
pub const MAX_NAME_BYTES: usize = 255;
/// How much of the reason for a `fail` is kept.
pub const MAX_REASON_BYTES: usize = 256;
/// How far a call's number may lie above the lowest that its client still awaits in the shard.
pub const MAX_AWAITED: u32 = 65_535;
/// How many outcomes a shard always has room for in each session. Any more count against its subject's budget.
pub const RESERVED_OUTCOMES: u32 = 8;
/// A hold's window unless the client names one.
pub const DEFAULT_WINDOW: u32 = 256 << 10;
/// The widest window.
pub const MAX_WINDOW: u32 = 16 << 20;
/// The most messages or channels in one page.
pub const MAX_PAGE_ITEMS: u32 = 1_000;
/// A page of messages ends once it holds this much.
pub const PAGE_BYTES: usize = 1 << 20;
/// The most messages in one append.
pub const MAX_APPENDED: usize = 10_000;
/// The most bytes in one append, as [`append_bytes`] counts them, unless its topic has lowered the limit on a message.
pub const MAX_APPEND_BYTES: usize = 2 * MAX_MESSAGE_BYTES + APPEND_OVERHEAD;
/// What each message of an append after the first counts beside its own bytes.
pub const APPEND_OVERHEAD: usize = 16;
/// Messages that take no more than this in the log, where each has its channel's name, fit one append.
const MAX_LOGGED_MESSAGES_BYTES: usize = 5 << 19;
/// The most that one append may take in the log. It has room for its conditions too, and for the longest id of a topic.
pub const MAX_LOGGED_APPEND_BYTES: usize = MAX_LOGGED_MESSAGES_BYTES + 2_048 + 4 * MAX_APPENDED;
/// The most appends over which a producer may spread one seq.
pub const MAX_PARTS: u32 = 1 << 10;
/// The most producers that one life of a channel remembers.
pub const MAX_PRODUCERS: usize = 1_024;
/// A producer is remembered for at least so many milliseconds after its last append.
pub const PRODUCER_PATIENCE: u64 = 600_000;
/// The most that the messages of an append may have together, if `Append.removes` is to give it a delete's room.
pub const MAX_REMOVAL_BYTES: usize = 16 << 10;

/// The producer that has headroom above the limits on what is unread, while its epoch is its own session's loan's token.
pub const LOAN_PRODUCER: &[u8] = b"loan";
/// [`LOAN_PRODUCER`] is held to twice a limit on unread messages, plus this many, once it has added this many itself.
pub const LOAN_HEADROOM_MESSAGES: u64 = 4_096;
/// [`LOAN_PRODUCER`] is held to twice a limit on unread bytes, plus this many, once it has added this many itself.
pub const LOAN_HEADROOM_BYTES: u64 = 64 << 20;
/// The highest epoch or seq of a producer, which is the highest whole number that JavaScript can count to.
pub const MAX_PRODUCER_NUMBER: u64 = (1 << 53) - 1;
/// As the `cluster_version` of a `Hello`, this says that the client wants no description. No description has it.
pub const NO_DESCRIPTION: u64 = (1 << 53) - 1;
/// The longest that a follow waits, in milliseconds.
pub const MAX_WAIT: u32 = 30_000;
/// How long a lease lasts unused, in milliseconds, unless its holder says otherwise.
pub const DEFAULT_LEASE: u32 = 60_000;
/// The longest lease.
pub const MAX_LEASE: u32 = 3_600_000;

/// The part of a `fail`'s reason that is kept.
pub fn kept_reason(reason: &str) -> &str {
    &reason[..reason.floor_char_boundary(MAX_REASON_BYTES)]
}

/// The size of an append's messages, as limits count it.
pub fn append_bytes(messages: &[Send]) -> usize {
    let bytes: usize = messages.iter().map(|send| message_bytes(&send.body, &send.headers)).sum();
    bytes + APPEND_OVERHEAD * messages.len().saturating_sub(1)
}

/// Whether some messages without headers are sure to fit one append, in any topic that has not lowered its limit.
pub fn fit_one_append(messages: &[Send], channel: &[u8]) -> bool {
    /// A message's checksum, time and count of headers in the log, and the first byte of its topic.
    const ENVELOPE_BYTES: usize = 12;
    let with_length = |bytes| bytes + prost::length_delimiter_len(bytes);
    let logged = |send: &Send| with_length(ENVELOPE_BYTES + with_length(channel.len()) + send.body.len());
    messages.len() <= MAX_APPENDED
        && append_bytes(messages) <= MAX_APPEND_BYTES
        && messages.iter().map(logged).sum::<usize>() <= MAX_LOGGED_MESSAGES_BYTES
}

/// Whether an append is within the limits, where a message may have `max_message_bytes`.
pub fn check_append(append: &Append, max_message_bytes: usize) -> Result<(), Error> {
    let max_bytes = if max_message_bytes < MAX_MESSAGE_BYTES { max_message_bytes } else { MAX_APPEND_BYTES };
    let (bytes, count) = (append_bytes(&append.messages), append.messages.len());
    if bytes > max_bytes || count > MAX_APPENDED {
        let message = format!(
            "an append may have {max_bytes} bytes in {MAX_APPENDED} messages, and this one has {bytes} in {count}"
        );
        return Err(Error::new(Code::MessageTooLarge, message));
    }
    if append.messages.iter().any(|send| message_bytes(&send.body, &send.headers) > max_message_bytes) {
        let message = format!("a message may have {max_message_bytes} bytes with its headers");
        return Err(Error::new(Code::MessageTooLarge, message));
    }
    if append.part >= MAX_PARTS {
        return Err(Error::new(Code::BadRequest, format!("a producer's seq may have {MAX_PARTS} parts")));
    }
    let content_type = append.form.as_ref().map_or(0, |form| form.content_type.len());
    let producer = append.producer.as_ref().map_or(1, |producer| producer.id.len());
    if producer == 0 || content_type.max(producer).max(append.order.len()) > MAX_NAME_BYTES {
        let message = format!(
            "a content type, an order and a producer's id may have {MAX_NAME_BYTES} bytes each, and an id at least one"
        );
        return Err(Error::new(Code::BadRequest, message));
    }
    if append.producer.as_ref().is_some_and(|producer| producer.epoch.max(producer.seq) > MAX_PRODUCER_NUMBER)
    {
        return Err(Error::new(Code::BadRequest, "a producer's epoch and seq must be below 2^53"));
    }
    let is_printable = |byte| matches!(byte, b'\t' | b' '..=b'~');
    if append.form.as_ref().is_some_and(|form| !form.content_type.bytes().all(is_printable)) {
        return Err(Error::new(Code::BadRequest, "a content type must be printable ASCII"));
    }
    Ok(())
}

/// The size of a message, as limits count it.
pub fn message_bytes(body: &[u8], headers: &[Header]) -> usize {
    body.len() + headers.iter().map(|header| header.name.len() + header.value.len()).sum::<usize>()
}

/// What a message takes from its hold's window. Even an empty one costs the client memory.
pub fn window_cost(body: &[u8], headers: &[Header]) -> u32 {
    message_bytes(body, headers) as u32 + 64
}
