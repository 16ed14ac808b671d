//! Readers that go on from each answer, with a lease or without. Leases are also used when they are over.

use std::time::Duration;

use runnel_check::history::Name;
use runnel_client::protocol::{HoldOperation, LeaseOperation, Operation, Suspension};
use runnel_client::{Code, Follow, FollowStart, Followed, Outcome, Position, Reply, Token, wire};

use super::{Errand, Intent, Streams};
use crate::agenda::{micros, millis};
use crate::chance::Chance;
use crate::record::{EPOCH, Subject};
use crate::world::World;

pub const LONGEST_WAIT: Duration = millis(12_000);
pub const LONGEST_SPAN: Duration = millis(4_000);

/// What a lease's holder does with an answer.
#[derive(Clone, Copy)]
pub enum Reaction {
    Commit,
    Nothing,
    RateLimit,
    Suspend,
    Resume,
    Fail,
    Detach,
    Abandon,
    /// It asks for the same again, as when an answer is lost.
    Forget,
}

impl Reaction {
    pub fn draw(chance: &mut Chance) -> Vec<Reaction> {
        use Reaction::*;
        let kinds = [
            (Nothing, 20),
            (RateLimit, 5),
            (Suspend, 4),
            (Resume, 3),
            (Fail, 3),
            (Detach, 2),
            (Abandon, 3),
            (Forget, 4),
        ];
        [chance.swarm(&kinds), vec![Commit; 20]].concat()
    }
}

pub struct Reader {
    subject: Subject,
    lease: Option<(Name, Token)>,
    next: Follow,
}

impl Streams {
    /// A follow that is no more than a read.
    pub(super) fn glance(&mut self, subject: Subject, world: &mut World) {
        self.call(&subject, None, |channel| Operation::Follow(channel, Follow::default()), world);
    }

    pub(super) fn begin_to_follow(&mut self, subject: Subject, world: &mut World) {
        let (at_end, anywhere) = (FollowStart::AtEnd(wire::Empty {}), self.chance.within(0..40));
        let start = self.chance.pick(&[
            None,
            None,
            Some(at_end),
            Some(at_end),
            Some(FollowStart::After(Position::START)),
            Some(FollowStart::After(Position::new(anywhere, anywhere % 4))),
        ]);
        self.readers += 1;
        let next = Follow { start, await_creation: anywhere % 3 == 0, ..Follow::default() };
        self.follow(Reader { subject, lease: None, next }, world);
    }

    pub(super) fn lease(&mut self, subject: Subject, group: Name, world: &mut World) {
        let span = millis(self.chance.scaled(16..LONGEST_SPAN.as_millis() as u64));
        if let Some(ticket) =
            self.call(&subject, Some(&group), |channel| Operation::Lease(channel, span), world)
        {
            self.readers += 1;
            let reader = Reader { subject, lease: Some((group, Token(0))), next: Follow::default() };
            self.errands.push((ticket, Errand::Lease(reader)));
        }
    }

    pub(super) fn leased(&mut self, mut reader: Reader, outcome: Outcome<Reply>, world: &mut World) {
        let (Ok(Reply::Leased(held)), Some((_, token))) = (outcome, &mut reader.lease) else {
            return self.readers -= 1;
        };
        *token = Token(held.token);
        self.go_on(reader, world);
    }

    pub(super) fn follow(&mut self, mut reader: Reader, world: &mut World) {
        let longest = LONGEST_WAIT.as_millis() as u64;
        reader.next.wait = match self.chance.within(0..6) {
            0 => 0,
            1 | 2 => self.chance.scaled(4..longest),
            _ => self.chance.within(longest / 2..longest),
        } as u32;
        reader.next.max_bytes = if self.chance.one_in(3) { self.chance.scaled(1..4_096) as u32 } else { 0 };
        reader.next.goes_on = self.chance.percent(if reader.next.start.is_some() { 70 } else { 10 });
        let ticket = match reader.lease {
            Some(_) => self.use_lease(&reader, LeaseOperation::Follow(reader.next), world),
            None => {
                self.call(&reader.subject, None, |channel| Operation::Follow(channel, reader.next), world)
            }
        };
        match ticket {
            Some(ticket) => self.errands.push((ticket, Errand::Follow(reader))),
            None => self.readers -= 1,
        }
    }

    fn use_lease(
        &mut self,
        reader: &Reader,
        operation: LeaseOperation,
        world: &mut World,
    ) -> Option<crate::Ticket> {
        let (group, token) = reader.lease.as_ref()?;
        self.call(
            &reader.subject,
            Some(group),
            |channel| Operation::Leased(channel, *token, operation),
            world,
        )
    }

    fn go_on(&mut self, reader: Reader, world: &World) {
        let longest = if self.chance.one_in(8) { millis(6_000) } else { millis(20) };
        self.later(longest / 256 + micros(1)..longest, Intent::Follow(reader), world);
    }

    pub(super) fn followed(&mut self, mut reader: Reader, outcome: Outcome<Reply>, world: &mut World) {
        let followed = match outcome {
            Ok(Reply::Followed(followed)) => followed,
            Ok(other) => panic!("a follow was answered with {other:?}"),
            Err(failure) => {
                let code = failure.code();
                if let (Code::Displaced | Code::HoldLost, Some(FollowStart::After(taken))) =
                    (code, reader.next.start)
                {
                    let late = self.chance.pick(&[HoldOperation::Commit(taken), HoldOperation::Fail]);
                    let late = if self.chance.one_in(3) {
                        LeaseOperation::Detach
                    } else {
                        LeaseOperation::Hold(late)
                    };
                    self.use_lease(&reader, late, world);
                }
                if matches!(code, Code::Deadline | Code::Unavailable | Code::Closed | Code::Overloaded) {
                    return self.later(millis(20)..millis(500), Intent::Follow(reader), world);
                }
                return self.readers -= 1;
            }
        };
        let reached =
            followed.messages.last().map_or(followed.after, |last| last.position).unwrap_or_default();
        let reaction =
            if reader.lease.is_some() { self.chance.pick(&self.reactions) } else { Reaction::Nothing };
        if !matches!(reaction, Reaction::Forget) {
            reader.next.start = Some(FollowStart::After(reached));
            reader.next.round = followed.held.as_ref().map_or(0, |held| held.round);
        }
        self.react(&reader, reaction, reached, world);
        let Followed { messages, form, end, .. } = *followed;
        let is_over = messages.is_empty() && end == Some(reached) && form.is_some_and(|form| form.closed);
        if is_over || matches!(reaction, Reaction::Abandon) || self.chance.one_in(100) {
            return self.readers -= 1;
        }
        self.go_on(reader, world);
    }

    fn react(&mut self, reader: &Reader, reaction: Reaction, reached: Position, world: &mut World) {
        let span = millis(self.chance.scaled(16..6_000));
        let end = self.chance.pick(&[Suspension::For(span), Suspension::Until(EPOCH + world.now() + span)]);
        let operation = match reaction {
            Reaction::Nothing | Reaction::Abandon | Reaction::Forget => return,
            Reaction::Detach => LeaseOperation::Detach,
            Reaction::Commit => LeaseOperation::Hold(HoldOperation::Commit(reached)),
            Reaction::RateLimit => LeaseOperation::Hold(HoldOperation::CommitAndSuspend(reached, end)),
            Reaction::Suspend => LeaseOperation::Hold(HoldOperation::Suspend(end)),
            Reaction::Resume => LeaseOperation::Hold(HoldOperation::Resume),
            Reaction::Fail => LeaseOperation::Hold(HoldOperation::Fail),
        };
        self.use_lease(reader, operation, world);
    }
}
