//! Finds the turns that a deletion must report, among records of which some are damaged and have been skipped.
//!
//! A turn whose message is damaged is known only by its `start`. So one that never started, and has no usage, gets no event.

use runnel_client_core::Outcome;
use runnel_proto::wire::{ChannelInfo, Follow, Message, follow};
use runnel_proto::{Code, Position};

use crate::conversation::Conversation;
use crate::io::unless;
use crate::json::{Fields, Object};
use crate::topic::Topic;
use crate::transcript::{Reason, Status, Transcript};

/// Reads the records from the `seq` `first` on, which is that of the oldest skipped one.
pub async fn read_around(topic: &Topic, name: &str, info: &ChannelInfo, first: u64) -> Outcome<Conversation> {
    let (last, mut records) = (info.last.unwrap_or_default(), Vec::new());
    let (mut after, mut max_bytes) = (Position::new(last.life, first - 1), 0);
    while after < last {
        let (start, generation) = (Some(follow::Start::After(after)), Some(info.generation));
        let page = topic
            .io
            .follow(topic.channel(name), Follow { start, generation, max_bytes, ..Follow::default() });
        match unless(&[Code::Damaged], page.await)? {
            Some(page) => {
                after = page.next_after();
                records.extend(page.messages);
            }
            // A page may be refused for a later record than its first.
            None if max_bytes == 0 => max_bytes = 1,
            None => after = after.next(),
        }
    }
    let replay = |stand_ins: &[Message]| {
        let mut all = Vec::from_iter(records.iter().chain(stand_ins));
        all.sort_by_key(|record| record.position);
        let mut transcript = Transcript::after(Position::new(last.life, first - 1));
        all.into_iter().for_each(|record| drop(transcript.apply(record)));
        transcript
    };
    let mut stand_ins = Vec::new();
    for (seq, skipped_at) in replay(&[]).skips {
        let Some(stand_in) = stand_in(&records, Position::new(last.life, seq), skipped_at) else { continue };
        stand_ins.push(stand_in);
        // That `start` may be an earlier turn's, which has then ended before the skip.
        let turn = replay(&stand_ins).turns.remove(&seq);
        if !turn.is_some_and(|it| it.halt == Some(Status::Failed) || it.error == Some(Reason::skipped())) {
            stand_ins.pop();
        }
    }
    let mut conversation = Conversation::new(topic, name);
    (conversation.transcript, conversation.generation) = (replay(&stand_ins), info.generation);
    Ok(conversation)
}

/// A message for the turn that had started last when a damaged record was skipped.
fn stand_in(records: &[Message], damaged: Position, skipped_at: u64) -> Option<Message> {
    let later =
        records.iter().filter(|it| it.position.is_some_and(|at| damaged <= at && at.seq < skipped_at));
    if later.clone().any(|it| it.position == Some(damaged)) {
        return None;
    }
    let id_of = |start: &Message| {
        let record = Fields::of(str::from_utf8(&start.body).ok()?);
        record.get::<String>("id").filter(|_| record.kind() == "start")
    };
    let id = later.clone().rev().find_map(id_of)?;
    let time = later.clone().find(|it| id_of(it).as_ref() == Some(&id))?.time;
    let body = Object::of_type("message").with("id", id).with("content", ()).finish().into();
    Some(Message { position: Some(damaged), time, body, headers: Vec::new() })
}
