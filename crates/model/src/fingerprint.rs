//! How a shard tells a retry from a different call that has the same session and number.
//!
//! A fork or a restored snapshot of a machine leaves two copies of one client, and both go on numbering their
//! calls from the same point. The shard therefore stores a hash of each call beside its outcome, and gives that
//! outcome only to a call with the same hash.

use runnel_proto::frame::{PlainAppend, PlainSend};
use runnel_proto::wire::{Append, Call, Header, call};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::codec::Put;

/// A 32-bit hash of everything in a call that a retry repeats.
///
/// It is stored in the log and compared by later leaders, so the way it is computed is part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint(pub [u8; 4]);

impl Fingerprint {
    /// Hashes a call. `awaited` and `previous` are left out, because a retry may have different ones.
    #[inline]
    pub fn of(call: &Call) -> Fingerprint {
        Fingerprint::using(&mut Vec::with_capacity(128), call)
    }

    /// The same, with a buffer to gather the call's fields in.
    #[inline]
    pub fn using(fields: &mut Vec<u8>, call: &Call) -> Fingerprint {
        put_envelope(fields, call.salt, [&call.topic, &call.channel, &call.group], call.token);
        let hash = match &call.kind {
            Some(call::Kind::Send(send)) => hash_send(fields, &send.headers, &send.body),
            // A leader of format 9 drops these fields unread, and must recognise the retry of what a later one has logged.
            Some(call::Kind::Append(append)) if append.not_after != 0 || !append.removes.is_empty() => {
                let (not_after, removes) = Default::default();
                let known = Append { not_after, removes, ..(**append).clone() };
                encode_and_hash(fields, &call::Kind::Append(Box::new(known)))
            }
            Some(kind) => encode_and_hash(fields, kind),
            None => xxh3_64(fields),
        };
        Fingerprint((hash as u32).to_le_bytes())
    }

    /// The same for a send that has not been made into a [`Call`].
    #[inline(always)]
    pub fn of_plain(fields: &mut Vec<u8>, send: &PlainSend) -> Fingerprint {
        put_envelope(fields, send.salt, [send.topic, send.channel, &[]], 0);
        Fingerprint((hash_send(fields, &[], send.body) as u32).to_le_bytes())
    }
}

#[inline(always)]
fn put_envelope(fields: &mut Vec<u8>, salt: u32, [topic, channel, group]: [&[u8]; 3], token: u64) {
    fields.clear();
    fields.extend_from_slice(&salt.to_le_bytes());
    fields.string(topic);
    fields.string(channel);
    fields.string(group);
    fields.number(token);
}

#[inline(always)]
fn encode_and_hash(fields: &mut Vec<u8>, kind: &call::Kind) -> u64 {
    match PlainAppend::of(kind) {
        Some(append) => append.encode(fields),
        None => {
            fields.reserve(kind.encoded_len());
            kind.encode(fields);
        }
    }
    xxh3_64(fields)
}

/// A send's body is hashed where it lies. No encoded kind begins with the 0 that marks a send.
#[inline(always)]
fn hash_send(fields: &mut Vec<u8>, headers: &[Header], body: &[u8]) -> u64 {
    fields.push(0);
    for header in headers {
        fields.string(header.name.as_bytes());
        fields.string(&header.value);
    }
    xxh3_64_with_seed(fields, xxh3_64(body))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use runnel_proto::Position;
    use runnel_proto::wire::{Empty, Send};

    use super::*;

    #[test]
    fn the_fields_that_an_earlier_leader_drops_leave_the_fingerprint_as_it_is() {
        let of = |append| {
            Fingerprint::of(&Call { kind: Some(call::Kind::Append(Box::new(append))), ..Call::default() })
        };
        let known = Append { expected_life: 7, ..Append::default() };
        assert_eq!(of(Append { not_after: 1, ..known.clone() }), of(known.clone()));
        assert_eq!(of(Append { removes: "c".into(), ..known.clone() }), of(known));
    }

    #[test]
    fn everything_that_a_retry_repeats_changes_the_fingerprint() {
        let message = |body: &'static str, headers| Send { body: body.into(), headers };
        let header = |value: &'static str| vec![Header { name: "h".into(), value: value.into() }];
        let append = |body| Box::new(Append { messages: vec![message(body, vec![])], ..Append::default() });
        let of_kind = |kind| Call { kind: Some(kind), ..Call::default() };
        let send = of_kind(call::Kind::Send(message("a", vec![])));
        let calls = [
            send.clone(),
            Call { salt: 1, ..send.clone() },
            Call { topic: "x".into(), ..send.clone() },
            Call { channel: "x".into(), ..send.clone() },
            Call { group: "x".into(), ..send.clone() },
            Call { token: 1, ..send.clone() },
            of_kind(call::Kind::Send(message("b", vec![]))),
            of_kind(call::Kind::Send(message("a", header("1")))),
            of_kind(call::Kind::Send(message("a", header("2")))),
            of_kind(call::Kind::Append(append("a"))),
            of_kind(call::Kind::Append(append("b"))),
            of_kind(call::Kind::Commit(Position::new(1, 1))),
            of_kind(call::Kind::Commit(Position::new(1, 2))),
            of_kind(call::Kind::Detach(Empty {})),
            of_kind(call::Kind::Fail(Default::default())),
        ];
        let fingerprints: BTreeSet<_> = calls.iter().map(|call| Fingerprint::of(call).0).collect();
        assert_eq!(fingerprints.len(), calls.len());
        assert_eq!(
            Fingerprint::of(&send),
            Fingerprint::of(&Call { awaited: 9, previous: 3, ..send.clone() })
        );
    }
}
