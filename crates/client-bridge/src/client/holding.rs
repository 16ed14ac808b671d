//! What the application has done with one hold, as far as the machine does not keep that.

use runnel_client_core::{Held, HoldEvent, HoldId, Message, Preview};
use runnel_proto::wire::call::Kind;
use runnel_proto::{Position, ShardId};

use crate::{Event, translate};

pub(super) struct Holding {
    pub shard: ShardId,
    /// The newest round that the application has heard of.
    pub round: u64,
    /// Whether the host has been sent `Lost`.
    pub is_lost: bool,
    loan: Option<Box<Progress>>,
}

/// How far the application has got in a loan.
struct Progress {
    start: Position,
    taken: Position,
    /// The highest commit that was asked for, or `None` once the loan has been failed or suspended.
    committed: Option<Position>,
}

impl Holding {
    pub fn new(held: &Held, is_loan: bool) -> Holding {
        let start = held.committed;
        let loan = is_loan.then(|| Box::new(Progress { start, taken: start, committed: Some(start) }));
        Holding { shard: held.shard, round: held.round, is_lost: false, loan }
    }

    pub fn is_loan(&self) -> bool {
        self.loan.is_some()
    }

    pub fn note_call(&mut self, kind: &Kind) {
        let Some(loan) = &mut self.loan else { return };
        match kind {
            Kind::Commit(position) => loan.committed = loan.committed.map(|earlier| earlier.max(*position)),
            Kind::Fail(_) | Kind::Suspend(_) => loan.committed = None,
            _ => {}
        }
    }

    pub fn note_taken(&mut self, event: &HoldEvent) {
        let taken = match event {
            HoldEvent::Message(message) => message.position,
            HoldEvent::HandedBack(held) => {
                self.round = held.round;
                Position::START
            }
            _ => return,
        };
        if let Some(loan) = &mut self.loan {
            loan.taken = taken;
        }
    }

    /// The committed position of a loan that has made no progress, or has taken a message without committing it.
    pub fn undone_after(&self) -> Option<Position> {
        let loan = self.loan.as_ref()?;
        loan.committed.filter(|&committed| committed == loan.start || loan.taken > committed)
    }
}

pub(super) fn write_preview(HoldId(hold): HoldId, preview: Preview, events: &mut Vec<u8>) {
    match preview {
        Preview::Revoked => Event::Revoked { hold }.write(events),
        Preview::More => Event::More { hold }.write(events),
        Preview::Message(&Message {
            position: Position { life, seq },
            time,
            round,
            ref body,
            ref headers,
        }) => {
            let headers = &translate::encode_headers(headers);
            Event::Message { hold, life, seq, time, round, body, headers }.write(events);
        }
    }
}
