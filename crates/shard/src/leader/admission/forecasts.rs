//! Keeps quotas from charging or refusing an append that stores nothing, such as a repeat or one that has come early.
//!
//! A quota must decide before an append is logged, and its verdict is known only when it is applied. So the leader
//! forecasts the verdict, from the channel's record, and the deletes and the producer's appends that are on their way through the log.
//!
//! An append that is expected to have no effect is logged **unpaid**: uncharged, and without its messages. So is one that
//! a quota refuses while there is no forecast. It then gets its true verdict at its place in the log, or a refusal if it
//! would have taken effect. A wrong forecast therefore costs a retry or a charge, and never gives a wrong answer.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use runnel_model::channel::{Key, Producer, Terms, is_accepted};
use runnel_model::command::Origin;
use runnel_model::ids::{Map, SessionId};
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::appended::Verdict;
use runnel_proto::{Code, Error, wire};

use crate::leader::context::LeaderContext;
use crate::leader::context::reply_to::ReplyTo;

#[derive(Clone, Copy, PartialEq)]
pub enum Forecast {
    /// The append is not stored already.
    New,
    NoEffect,
    /// The record is not in memory, or a delete is on its way, or another leader may have changed it.
    Unknown,
}

/// A hash of a channel and of one of its producers.
type ProducerKey = u64;

/// A hash of a channel.
type ChannelKey = u64;

/// It has only calls that this leader has logged and not yet applied.
#[derive(Default)]
pub struct Forecasts {
    calls: Map<(SessionId, u64), Logged>,
    last_of_producer: Map<ProducerKey, Producer>,
    /// How many are on their way.
    deletes: Map<ChannelKey, usize>,
}

enum Logged {
    Paid(ProducerKey, Producer),
    /// With all of the refusal, of which the log has only the code.
    Unpaid(Error),
    Delete(ChannelKey),
}

/// The refusal of an unpaid append that would have taken effect after all.
pub fn wrong_forecast() -> Error {
    Error::new(Code::Overloaded, "the channel changed while the append was on its way; send it again")
        .with_retry_after(Duration::ZERO)
}

fn hash(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}

fn producer_of(key: Key, append: &wire::Append) -> Option<(ProducerKey, Producer)> {
    let producer = Producer::of(append)?;
    Some((hash((key.topic, key.name, producer.id)), producer))
}

impl Forecasts {
    pub fn of(&self, key: Key, append: &wire::Append, cx: &LeaderContext) -> Forecast {
        let (producer, mode, expected_last) = (producer_of(key, append), append.mode(), append.expected_last);
        if producer.is_none() && mode != Mode::New && append.order.is_empty() && expected_last.is_none() {
            return Forecast::New;
        }
        if !self.deletes.is_empty() && self.deletes.contains_key(&hash((key.topic, key.name))) {
            return Forecast::Unknown;
        }
        // The last one in the log may itself be a repeat, so to follow it does not prove an append new.
        let follows_logged = producer.and_then(|(id, producer)| {
            self.last_of_producer.get(&id).map(|&last| producer.judge_after(Some(last)).is_none())
        });
        if follows_logged == Some(false) {
            return Forecast::NoEffect;
        }
        let table = &cx.state.table;
        let Some(slot) = table.peek(key).filter(|&slot| table.is_loaded(slot)) else {
            return Forecast::Unknown;
        };
        let record = cx.state.record(slot);
        let terms = Terms {
            mode,
            form: append.form.clone().unwrap_or_default(),
            order: &append.order,
            producer: producer.map(|(_, producer)| producer),
            expected_last,
            count: append.messages.len() as u64,
            ..Terms::default()
        };
        match record.judge(&terms) {
            Ok(Verdict::Repeated | Verdict::StaleEpoch) => Forecast::NoEffect,
            _ if follows_logged.is_some() => new_if_sure(cx),
            // The calls ahead of this one may yet bring the channel there.
            Ok(Verdict::WrongPosition)
                if !record.exists() || expected_last > Some(record.position(record.last)) =>
            {
                new_if_sure(cx)
            }
            Ok(verdict) if !is_accepted(verdict) => Forecast::NoEffect,
            _ => new_if_sure(cx),
        }
    }

    pub fn note_paid(&mut self, call: ReplyTo, key: Key, append: &wire::Append) {
        if let Some((id, producer)) = producer_of(key, append) {
            self.last_of_producer.insert(id, producer);
            self.calls.insert((call.session, call.number), Logged::Paid(id, producer));
        }
    }

    pub fn note_unpaid(&mut self, call: ReplyTo, refusal: Error) {
        self.calls.insert((call.session, call.number), Logged::Unpaid(refusal));
    }

    pub fn note_delete(&mut self, call: ReplyTo, key: Key) {
        let channel = hash((key.topic, key.name));
        *self.deletes.entry(channel).or_default() += 1;
        self.calls.insert((call.session, call.number), Logged::Delete(channel));
    }

    /// Gives the refusal with which the call was logged, if it was unpaid.
    #[inline]
    pub fn call_applied(&mut self, origin: Origin) -> Option<Error> {
        if self.calls.is_empty() {
            return None;
        }
        match self.calls.remove(&(origin.session, origin.number))? {
            Logged::Unpaid(refusal) => return Some(refusal),
            Logged::Paid(id, producer) if self.last_of_producer.get(&id) == Some(&producer) => {
                self.last_of_producer.remove(&id);
            }
            Logged::Paid(..) => {}
            Logged::Delete(channel) => {
                if let Some(count @ 2..) = self.deletes.remove(&channel) {
                    self.deletes.insert(channel, count - 1);
                }
            }
        }
        None
    }
}

fn new_if_sure(cx: &LeaderContext) -> Forecast {
    if cx.has_lease() { Forecast::New } else { Forecast::Unknown }
}
