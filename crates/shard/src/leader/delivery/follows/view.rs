//! What a record has for a follow. This decides what may be given out, and knows nothing of when.

use runnel_model::channel::{Cursor, Record};
use runnel_model::ids::{GroupId, LogTime};
use runnel_model::summary::Summary;
use runnel_proto::wire::Followed;
use runnel_proto::wire::follow::Start;
use runnel_proto::{Code, Error, Position, Token, wire};

use super::parking::Concern;
use crate::leader::delivery::{Next, not_held};

pub struct View {
    /// The position before the next message.
    pub after: Position,
    pub next: Next,
    creation: Option<Creation>,
    /// A lease's cursor.
    pub cursor: Option<Cursor>,
    /// Whether it goes on from where the caller says that it has got to.
    pub continues: bool,
}

/// Where a reader stands that waits for its channel to be created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Creation {
    Awaited,
    /// The reader is answered even if there are no messages for it.
    Done,
}

fn check_generation(
    record: &Record,
    after: Position,
    asked: &wire::Follow,
    summary: &Summary,
) -> Result<(), Error> {
    if asked.generation.is_some_and(|generation| !summary.has_kept(record, after, generation)) {
        let why = "the cluster has been restored or salvaged, and messages that this reader has had may be gone; \
                       read the channel again from its start";
        return Err(Error::new(Code::NotHeld, why));
    }
    Ok(())
}

impl View {
    pub fn of_reader(record: &Record, asked: &wire::Follow, summary: &Summary) -> Result<View, Error> {
        let names_a_life = matches!(asked.start, Some(Start::After(after)) if after.life != 0);
        let awaits_creation = asked.await_creation && !names_a_life;
        if !record.exists() {
            if !awaits_creation {
                return Err(Code::NoSuchChannel.into());
            }
            // Every message of the coming life is new, also to a reader that asked for the end.
            return Ok(View {
                after: Position::START,
                next: Next::Nothing,
                creation: Some(Creation::Awaited),
                cursor: None,
                continues: false,
            });
        }
        let (oldest, end) = (record.position(record.first()), record.position(record.last));
        let after = match asked.start {
            None => record.position(oldest.seq - 1),
            Some(Start::AtEnd(_)) => end,
            Some(Start::After(after)) if after.life == 0 => record.position(0),
            Some(Start::After(after)) => after,
        };
        check_generation(record, after, asked, summary)?;
        if after > end {
            return Err(Code::BeyondEnd.into());
        }
        if after < record.position(oldest.seq - 1) {
            return Err(not_held(oldest, end));
        }
        let continues = asked.start == Some(Start::After(after));
        let (next, creation) =
            (Next::after(after.seq, record, None), awaits_creation.then_some(Creation::Done));
        Ok(View { after, next, creation, cursor: None, continues })
    }

    pub fn of_lease(
        record: &Record,
        asked: &wire::Follow,
        (group, token): (GroupId, Token),
        time: LogTime,
        summary: &Summary,
    ) -> Result<View, Error> {
        let mut cursor = *record.leased(group, token)?;
        // The record is as of the last entry, and a quiet shard has none to mark the end of a pause.
        cursor.clear_ended_pauses(time);
        let taken = match asked.start {
            Some(Start::After(after)) if asked.round == cursor.round => Some(after),
            _ => None,
        };
        let after = record.position(cursor.committed).max(taken.unwrap_or_default());
        if record.exists() && after > record.position(cursor.committed) {
            check_generation(record, after, asked, summary)?;
        }
        if record.exists() && after > record.position(record.last) {
            return Err(Code::BeyondEnd.into());
        }
        let next = Next::after(after.seq, record, Some(&cursor));
        Ok(View { after, next, creation: None, cursor: Some(cursor), continues: taken == Some(after) })
    }

    /// Whether there is nothing to say yet.
    pub fn must_wait(&self) -> bool {
        matches!(self.next, Next::Nothing | Next::Paused(_)) && self.creation != Some(Creation::Done)
    }

    /// The narrowest change that can move a follow which has to wait.
    pub fn concern(&self) -> Concern {
        match self.creation {
            _ if self.cursor.is_some() => Concern::Leases,
            Some(Creation::Awaited) => Concern::All,
            _ => Concern::Readers,
        }
    }

    pub fn answer(&self, record: &Record, messages: Vec<wire::Message>, summary: &Summary) -> Followed {
        Followed {
            messages,
            generation: summary.generation_shown(record.life),
            after: Some(self.after),
            end: record.exists().then(|| record.position(record.last)),
            form: record.form().cloned(),
            held: self.cursor.map(|cursor| record.to_held(&cursor)),
            stands: false,
            writer_tag: 0,
        }
    }
}
