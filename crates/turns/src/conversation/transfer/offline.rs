//! Exports a conversation whose records are at hand. It runs the ordinary load, and answers that load's reads itself,
//! so trims and copies mean here what they mean in a cluster.

use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use runnel_client_core::{Instant, Operation, Outcome, Reply};
use runnel_proto::wire::{ChannelInfo, Followed, Message, follow};
use runnel_proto::{Code, Position};

use super::export::text_of;
use crate::io::{Io, Request, refused};
use crate::topic::{Topic, check_conversation};

/// The lines of a conversation's finished turns. `records` are all that its channel retains, in order.
pub fn export_records(topic: &str, name: &str, records: &[Message], now: Instant) -> Outcome<String> {
    check_conversation(name)?;
    let topic = Topic::new(Io::new(now, Duration::ZERO), Default::default(), topic.into(), u64::MAX);
    let mut export = pin!(text_of(&topic, name));
    loop {
        if let Poll::Ready(text) = export.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return text.map(Option::unwrap_or_default);
        }
        let requests = std::mem::take(&mut topic.io.queues().requests);
        for request in requests {
            if let Request::Call(operation, _, answerer) = request {
                _ = answerer.send(answer(operation, records));
            }
        }
    }
}

fn answer(operation: Operation, records: &[Message]) -> Outcome<Reply> {
    let [first, last] = [records.first(), records.last()].map(|record| record.and_then(|it| it.position));
    match operation {
        Operation::Inspect(_) => {
            Ok(Reply::Channel(Box::new(ChannelInfo { first, last, ..ChannelInfo::default() })))
        }
        Operation::Follow(_, follow) => {
            let after = match follow.start {
                Some(follow::Start::After(after)) => after,
                _ => Position::default(),
            };
            let rest = &records[records.partition_point(|it| it.position <= Some(after))..];
            if after < last.unwrap_or_default()
                && rest.first().and_then(|it| it.position) != Some(after.next())
            {
                return Err(refused(Code::Damaged, format!("the record {} is missing", after.next())));
            }
            let messages =
                rest.iter().take(if follow.max_bytes == 1 { 1 } else { usize::MAX }).cloned().collect();
            Ok(Reply::Followed(Box::new(Followed {
                messages,
                after: Some(after),
                end: last,
                ..Followed::default()
            })))
        }
        _ => Err(refused(Code::BadRequest, "only reads can be answered without a cluster")),
    }
}
