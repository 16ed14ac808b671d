//! An append on the leader: what is checked before the log, and who is told once it has been applied.

use bytes::Bytes;
use runnel_model::append::Append;
use runnel_model::channel::Key;
use runnel_model::command::Action;
use runnel_model::ids::{GroupId, TopicId};
use runnel_proto::limits::{self, MAX_HEADERS};
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{self, Call, Topic};
use runnel_proto::{Code, Error};

use super::Leading;
use super::batch::MAX_COMMAND_BYTES;
use super::reply_to::ReplyTo;
use crate::state::Subject;

impl Leading<'_> {
    pub(super) fn append(
        &mut self,
        reply_to: ReplyTo,
        call: &Call,
        append: &wire::Append,
    ) -> Result<(), Error> {
        let topic = self.topic_of_channel(call)?;
        check(append, topic)?;
        let key = Key { topic: TopicId(topic.id), name: &call.channel };
        let group = match append.expected_unread {
            Some(_) => GroupId(topic.group(&call.group).ok_or(Code::UnknownGroup)?.id),
            None => GroupId::default(),
        };
        // Like a commit, a close adds nothing, and lets its channel's readers come to an end.
        // If it would create the channel or lengthen its order, a nearly full disk refuses it when it is applied.
        if !(append.messages.is_empty() && append.form.as_ref().is_some_and(|form| form.closed)) {
            self.check_intake()?;
        }
        self.pace_append(reply_to.connection, call, append)?;
        let mut bytes = Vec::new();
        Append::encode(&mut bytes, key, group, self.time(), append);
        if bytes.len() > MAX_COMMAND_BYTES {
            let why = format!(
                "each message is stored with the channel's name, and then an append may have {MAX_COMMAND_BYTES} bytes; this one has {}",
                bytes.len()
            );
            return Err(Error::new(Code::MessageTooLarge, why));
        }
        self.log(reply_to, call, Action::Append(&bytes))
    }

    /// An append has taken effect, so its messages are the channel's last.
    #[inline(never)]
    pub(super) fn append_applied(&mut self, subject: Subject, bytes: &[u8], entry: &Bytes) {
        let append = Append::decode(bytes).expect("it has been applied");
        self.cx.local.counters.sends += append.terms.count;
        let first = subject.record.last + 1 - append.terms.count;
        for (seq, message) in (first..).zip(append.messages()) {
            self.appended(subject, seq, message, entry);
        }
        if append.terms.form.closed {
            self.changed(subject, None);
        }
    }
}

fn check(append: &wire::Append, topic: &Topic) -> Result<(), Error> {
    limits::check_append(append, topic.max_message_bytes as usize)?;
    if append.messages.iter().any(|send| send.headers.len() > MAX_HEADERS) {
        return Err(Error::new(Code::MessageTooLarge, format!("a message may have {MAX_HEADERS} headers")));
    }
    if Mode::try_from(append.mode).is_err() {
        return Err(Error::new(Code::BadRequest, "this node does not know that mode of append"));
    }
    if append.form.as_ref().is_some_and(|form| form.abandoned) {
        return Err(Error::new(Code::BadRequest, "only its writer's silence can make a channel abandoned"));
    }
    match append.form.as_ref().and_then(|form| form.expiry) {
        Some(Expiry::Ttl(ttl)) if ttl > topic.idle => {
            let why = format!("a ttl can't be longer than the topic's idle, which is {} ms", topic.idle);
            Err(Error::new(Code::BadRequest, why))
        }
        _ => Ok(()),
    }
}
