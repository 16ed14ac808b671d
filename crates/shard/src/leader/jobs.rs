//! The results of a leader's disk jobs, each passed to the part that awaits it.

use runnel_model::channel::{Extent, Key};
use runnel_model::cold::Packed;
use runnel_model::storage::{Job, JobId, Missing, Records};
use runnel_proto::wire::{Page, answer};
use runnel_proto::{Code, Error, wire};

use super::context::reads::Reading;
use super::context::reply_to::ReplyTo;
use super::delivery::holders::Holders;
use super::delivery::pages::answer_listing;
use super::delivery::{not_held, too_late};
use super::leading::{Leading, Parts};
use crate::context::Claim;
use crate::state::HoldId;

/// A client whose messages are damaged.
#[derive(Clone, Copy, Debug)]
pub enum Stranded {
    Hold(HoldId),
    Read(ReplyTo),
}

impl Leading<'_> {
    /// Takes a read's result. If messages that are held were not there, the replica is damaged, and
    /// this gives what is needed to say so to a client that has no other replica to go to.
    pub fn read_done(&mut self, job: JobId, result: Result<Vec<wire::Message>, Missing>) -> Option<Stranded> {
        let Some(reading) = self.cx.reads.remove(job) else {
            self.parts.restamps.read_done(job, result, &mut self.cx);
            return None;
        };
        match reading {
            Reading::Backlog(id, first) => self
                .parts
                .holds
                .backlog_read(job, id, first, result, &mut self.cx)
                .is_err()
                .then_some(Stranded::Hold(id)),
            Reading::Follow { id, first, .. } => {
                self.parts.follows.read_done(id, first, result, &mut self.cx).map(Stranded::Read)
            }
            Reading::Messages { reply_to, topic, name, first, end, gone_since, asked, generation } => {
                let kind = match result {
                    // The oldest held message is late enough, so one that has gone may have been too.
                    Ok(messages)
                        if gone_since
                            && messages.first().is_some_and(|message| message.position == Some(first)) =>
                    {
                        answer::Kind::Refused(not_held(first, end))
                    }
                    Ok(messages) => answer::Kind::Page(Page {
                        messages: reply_to.redaction.apply(messages),
                        end: Some(end),
                        generation,
                    }),
                    Err(missing) => {
                        let slot = self.cx.state.table.peek(Key { topic, name: &name });
                        if missing != Missing::Gone
                            || slot.is_some_and(|slot| self.cx.state.record(slot).retains(first))
                        {
                            return Some(Stranded::Read(reply_to));
                        }
                        // Messages have left the history meanwhile. Only a read from a position is bound to those.
                        let is_connected = self.cx.local.clients.all.contains_key(&reply_to.connection);
                        answer::Kind::Refused(match (asked.start, slot.filter(|_| is_connected)) {
                            (Some(wire::read::Start::From(_)), _) => Code::NotHeld.into(),
                            (_, Some(slot)) => super::delivery::pages::begin_read(
                                reply_to,
                                slot,
                                asked,
                                |_, _| Claim::Granted,
                                &mut self.cx,
                            )
                            .err()?,
                            (_, None) => Error::new(
                                Code::Overloaded,
                                "the channel's history changed during the read; try again",
                            ),
                        })
                    }
                };
                self.cx.answer(reply_to.connection, reply_to.number, kind);
                None
            }
            Reading::Names { .. } => unreachable!("a listing has its own kind of result"),
        }
    }

    /// Tells a client that what it needs is damaged, and that there is no other copy.
    pub fn give_up(&mut self, stranded: Stranded) {
        match stranded {
            Stranded::Hold(id) => {
                let slot = self.parts.holds[id].slot;
                self.parts.holds.end(id, Some(Code::Damaged), &mut self.cx);
                self.reconsider(slot, &self.cx.state.record(slot));
            }
            Stranded::Read(reply_to) => self.cx.refuse(reply_to.connection, reply_to.number, Code::Damaged),
        }
    }

    /// Tells a call that the message which it needs is out of reach for now. A hold just reads again.
    pub fn put_off(&mut self, stranded: Stranded, missing: Missing) {
        match stranded {
            Stranded::Hold(id) => self.parts.holds.rewake(id, &mut self.cx),
            Stranded::Read(reply_to) => {
                let why = match missing {
                    Missing::Bucket => {
                        "the messages are in the bucket, which is failing or has too many reads waiting; try again shortly"
                    }
                    _ => {
                        "a damaged message is waiting for a copy from another node; see `runnel cluster status`"
                    }
                };
                self.cx.refuse(reply_to.connection, reply_to.number, Error::new(Code::Unavailable, why));
            }
        }
    }

    /// The disk has left out a job that was cancelled. Whoever still waits for it has too little time left.
    pub fn read_skipped(&mut self, job: JobId) {
        let Some(reading) = self.cx.reads.remove(job) else { return };
        if !self.parts.await_read(job, &reading) {
            return;
        }
        self.cx.local.counters.late_reads += 1;
        match reading {
            Reading::Backlog(..) => {
                unreachable!("a hold has no deadline, and never waits again for the same job")
            }
            Reading::Follow { id, .. } => self.parts.follows.refuse(id, too_late(), &mut self.cx),
            Reading::Messages { reply_to, .. } | Reading::Names { reply_to, .. } => {
                self.cx.refuse(reply_to.connection, reply_to.number, too_late())
            }
        }
    }

    /// A job's slice of time is over. Says whether what it has read so far should be its result.
    pub fn read_paused(&mut self, job: JobId, rest: &Job) -> bool {
        self.cx.reads.paused(job, rest, self.cx.local, self.cx.now)
    }

    /// Takes a page of the index, for a client's listing or for a sweep.
    pub fn list_done(&mut self, job: JobId, stored: &Records) {
        let (
            Parts {
                bindings, holds, invitations, pools, recounts, restamps, stored_count, discounts, ..
            },
            cx,
        ) = (&mut *self.parts, &mut self.cx);
        if let Some(reading) = cx.reads.remove(job) {
            return answer_listing(reading, stored, Holders { holds, bindings, invitations }, cx);
        }
        recounts.take_page(job, stored, cx);
        stored_count.take_page(job, stored, discounts, cx);
        restamps.take_page(job, stored, cx);
        invitations.unread_page(job, stored, holds, bindings, cx);
        pools.pool_page(job, stored, Holders { holds, bindings, invitations }, cx);
    }

    /// Takes the size of some messages, for the split of a stamp or after a trim.
    pub fn measured(&mut self, job: JobId, extent: Extent) {
        self.parts.restamps.measured(job, extent, &mut self.cx);
        self.parts.discounts.measured(job, extent, &mut self.cx);
    }

    /// Takes what has been put into the bucket.
    pub fn packed(&mut self, job: JobId, packed: Option<Packed>) {
        self.parts.archiving.packed(job, packed, &mut self.cx);
    }

    pub(super) fn review_reads(&mut self) {
        self.cx.reads.review(|job, reading| self.parts.await_read(job, reading), self.cx.local, self.cx.now);
    }
}

impl Parts {
    fn await_read(&self, job: JobId, reading: &Reading) -> bool {
        match *reading {
            Reading::Backlog(id, _) => self.holds.awaits(id, job),
            Reading::Follow { id, .. } => self.follows.contains(id),
            Reading::Messages { reply_to, .. } | Reading::Names { reply_to, .. } => {
                self.bindings.awaits(reply_to)
            }
        }
    }
}
