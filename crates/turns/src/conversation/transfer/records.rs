//! Stores finished turns as the records that a sender and a worker would have written.
//!
//! Each append requires the conversation's last position, and commits itself. So no worker is lent an imported turn, and
//! none reports it. A turn goes in one append if it fits. If a larger one is cut short, its records are written again,
//! and readers ignore those that they have had. If a message or a stop has ended it before that, readers have dropped it.

use runnel_client_core::Outcome;
use runnel_proto::limits::{APPEND_OVERHEAD, message_bytes};
use runnel_proto::wire::{Append, Effects, Empty, Message, Send, effects};
use runnel_proto::{Code, Position};

use super::line::Finished;
use crate::conversation::Conversation;
use crate::io::{outgoing, private, refused};
use crate::json::{Json, Object};
use crate::server::draft::piece_bytes;
use crate::transcript::{CHECKPOINT_EVERY, IMPORT_EPOCH, Mark};

/// Each record is logged with its channel's name, so an append of many short ones has a limit of its own.
const RECORDS_AT_ONCE: usize = 2_000;

fn bytes_of(record: &Send) -> usize {
    message_bytes(&record.body, &record.headers) + APPEND_OVERHEAD
}

impl Finished {
    /// `previous` is the id of the conversation's last turn. An answer's pieces have at most `room` bytes.
    fn to_records(&self, previous: &Option<String>, room: usize, is_again: bool) -> Vec<Send> {
        let of_type = |kind| Object::of_type(kind).with("id", &self.id);
        let message = of_type("message").with_raw("content", &[self.content.get()]).with("importing", true);
        let message = message.with_flag("again", is_again);
        let parent = self.parent.as_ref().filter(|it| *it != previous);
        let with_parent = message.clone().with_some("parent", parent);
        // The largest message that can be sent leaves no room for a parent, which a `start` can give too.
        let late_parent = parent.filter(|_| with_parent.bytes() > room);
        let mut records = vec![outgoing(if late_parent.is_some() { message } else { with_parent })];
        let has_run =
            self.origin.attempt > 0 || self.begun.len() + self.results.len() + self.replies.len() > 0;
        if has_run || late_parent.is_some() {
            records.push(outgoing(
                of_type("start").with("epoch", IMPORT_EPOCH).with_some("parent", late_parent),
            ));
        }
        records.extend(self.begun.iter().map(|step| outgoing(of_type("begin").with("name", &step.name))));
        // A finished turn keeps only the results that its parts name.
        let (null, done) = (Json::null(), self.begun.iter().filter(|step| step.done));
        let freed =
            done.filter(|step| !self.results.contains_key(&step.name)).map(|step| (&step.name, &null));
        for (name, result) in freed.chain(&self.results) {
            records.push(private(of_type("step").with("name", name).with("result", result)));
        }
        for (name, value) in &self.replies {
            records.push(outgoing(of_type("replied").with("name", name).with("value", value)));
        }
        let end = (of_type("end").with("status", self.status).with("imported", self.origin))
            .with_some("resumed", self.resumed)
            .with_some("error", self.error.as_ref())
            .with_some("usage", Some(&self.usage).filter(|usage| !usage.is_empty()));
        let whole = end.clone().with_answer(self.answer.parts());
        if whole.bytes() <= room {
            records.push(outgoing(whole));
        } else {
            let pieces = self.answer.pieces_since(Mark::default(), piece_bytes(room));
            for (index, piece) in pieces.iter().enumerate() {
                records.push(outgoing(Object::of_type("piece").with("index", index).with_answer(piece)));
            }
            records.push(outgoing(end.with("pieces", pieces.len())));
        }
        records
    }
}

/// Adds to a conversation that is all committed and has no holder. After a failure the conversation must be loaded again.
pub struct Appender<'a> {
    conversation: &'a mut Conversation,
    /// The last position that the broker has. The transcript also has the records that are `unsent`.
    last: Position,
    unsent: Vec<Send>,
    unsent_bytes: usize,
    unsent_turns: usize,
    /// The most that a record may have, and that an append of several may have.
    max_record_bytes: usize,
    room: usize,
    pub stored_turns: usize,
    /// That of its appends.
    pub not_after: u64,
}

impl<'a> Appender<'a> {
    pub fn new(conversation: &'a mut Conversation, max_record_bytes: usize, room: usize) -> Appender<'a> {
        let (last, unsent) = (conversation.transcript.position, Vec::new());
        Appender {
            conversation,
            last,
            unsent,
            unsent_bytes: 0,
            unsent_turns: 0,
            max_record_bytes,
            room,
            stored_turns: 0,
            not_after: 0,
        }
    }

    /// The title goes ahead of the turn's `end`, since a repeat of a turn that is stored would not bring it.
    pub async fn add_turn(&mut self, turn: &Finished, title: Option<Send>, is_again: bool) -> Outcome<()> {
        let mut records = turn.to_records(&self.conversation.transcript.summary.last_id, self.room, is_again);
        records.splice(1..1, title);
        let most = self.max_record_bytes;
        if records.iter().any(|record| message_bytes(&record.body, &record.headers) > most) {
            self.flush().await?;
            let why = format!(
                "a turn's content, and each of its parts, results and replies, must fit in {most} bytes"
            );
            return Err(refused(Code::BadRequest, why));
        }
        self.add(records).await?;
        self.unsent_turns += 1;
        let transcript = &self.conversation.transcript;
        if transcript.position.seq.saturating_sub(transcript.summary.checkpoint_seq) >= CHECKPOINT_EVERY {
            if self.last.life == 0 {
                // A checkpoint names its channel's life.
                self.flush().await?;
            }
            let record = self.conversation.transcript.checkpoint().map(|it| it.to_record("checkpoint"));
            self.add(Vec::from_iter(record.filter(|it| it.bytes() <= self.room).map(outgoing))).await?;
        }
        Ok(())
    }

    /// The records go in one append if they fit.
    pub async fn add(&mut self, records: Vec<Send>) -> Outcome<()> {
        self.make_room(records.len(), records.iter().map(bytes_of).sum()).await?;
        for record in records {
            self.make_room(1, bytes_of(&record)).await?;
            let (time, Send { body, headers }) = (self.conversation.topic.io.time(), record.clone());
            let transcript = &mut self.conversation.transcript;
            transcript.apply(&Message { position: Some(transcript.position.next()), time, body, headers });
            transcript.forget_finished();
            self.unsent_bytes += bytes_of(&record);
            self.unsent.push(record);
        }
        Ok(())
    }

    async fn make_room(&mut self, records: usize, bytes: usize) -> Outcome<()> {
        let fits = self.unsent.len() + records <= RECORDS_AT_ONCE && self.unsent_bytes + bytes <= self.room;
        if fits { Ok(()) } else { self.flush().await }
    }

    pub async fn flush(&mut self) -> Outcome<()> {
        if !self.unsent.is_empty() {
            let append = committing(std::mem::take(&mut self.unsent), self.last);
            let appended = self.conversation.append(Append { not_after: self.not_after, ..append }).await?;
            self.last = appended.end.unwrap_or_default();
            (self.conversation.transcript.position, self.conversation.generation) =
                (self.last, appended.generation);
        }
        (self.stored_turns, self.unsent_bytes) =
            (self.stored_turns + std::mem::take(&mut self.unsent_turns), 0);
        Ok(())
    }
}

pub fn committing(messages: Vec<Send>, last: Position) -> Append {
    let effects = Some(Effects { group: Some(effects::Group::Commit(Empty {})), trim_through: None });
    Append { messages, effects, expected_last: Some(last), ..Append::default() }
}
