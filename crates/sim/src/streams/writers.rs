//! Appends of every kind. A producer repeats its own through other clients, also while they are under way.

use runnel_client::protocol::Operation;
use runnel_client::{Append, AppendMode, Expiry, Failure, Form, Outcome, Position, Reply, Verdict, wire};

use super::{Errand, Intent, Streams};
use crate::agenda::{micros, millis};
use crate::record::{self, EPOCH, Subject};
use crate::world::World;

const TYPES: [&str; 6] =
    ["", "", "text/plain", "text/plain", "Text/Plain; charset=utf-8", "application/json"];

/// What a producer will append next.
pub struct Producer {
    subject: Subject,
    next: wire::Producer,
}

#[derive(Clone)]
pub struct Writing {
    subject: Subject,
    append: Append,
    repeats_left: u32,
}

impl Streams {
    pub(super) fn messages(&mut self, count: u64, world: &mut World) -> Vec<wire::Send> {
        (0..count).map(|_| world.new_message(self.chance.scaled(1..self.longest_body) as usize)).collect()
    }

    fn form(&mut self, world: &World) -> Form {
        let span = self.chance.scaled(16..6_000);
        let kind = self.chance.within(0..6);
        let expiry = match kind {
            0 | 1 => Some(Expiry::Ttl(span)),
            2 => Some(Expiry::ExpiresAt((EPOCH + world.now()).as_millis() as u64 + span - 100)),
            _ => None,
        };
        let abandon_after = if matches!(kind, 1 | 3) { span / 2 } else { 0 };
        Form { content_type: self.chance.pick(&TYPES).into(), expiry, abandon_after, ..Form::default() }
    }

    /// Mostly without conditions that fail.
    fn draw_append(&mut self, count: u64, closed: bool, world: &mut World) -> Append {
        let form = if self.chance.one_in(3) { self.form(world) } else { Form::default() };
        let mut order = Vec::new();
        if self.chance.one_in(5) {
            self.order += 1;
            order = format!("{:05}", self.order.saturating_sub(self.chance.pick(&[0, 0, 0, 1, 20]))).into();
        }
        Append {
            mode: self.chance.pick(&[AppendMode::Any, AppendMode::Any, AppendMode::Existing]).into(),
            messages: self.messages(count, world),
            form: Some(Form { closed, ..form }),
            order: order.into(),
            ..Append::default()
        }
    }

    pub(super) fn create(&mut self, subject: Subject, world: &mut World) {
        let (count, closed) = (self.chance.pick(&[0, 0, 1, 2]), self.chance.one_in(20));
        let (messages, form) = (self.messages(count, world), Some(Form { closed, ..self.form(world) }));
        let append = Append { mode: AppendMode::New.into(), messages, form, ..Append::default() };
        self.write(Writing { subject, append, repeats_left: 0 }, world);
    }

    pub(super) fn append(&mut self, subject: Subject, count: u64, closed: bool, world: &mut World) {
        let append = self.draw_append(count, closed, world);
        self.write(Writing { subject, append, repeats_left: 0 }, world);
    }

    pub(super) fn add_plainly(&mut self, subject: Subject, world: &mut World) {
        let count = self.chance.scaled(1..self.longest_batch);
        let append = Append { messages: self.messages(count, world), ..Append::default() };
        self.write(Writing { subject, append, repeats_left: 0 }, world);
    }

    pub(super) fn produce(&mut self, subject: Subject, world: &mut World) {
        let (count, closed) = (self.chance.scaled(1..4), self.chance.one_in(60));
        let mut append = self.draw_append(count, closed, world);
        let id = self.chance.pick(&["a", "a", "b"]).into();
        let at = self.producers.iter().position(|it| it.subject == subject && it.next.id == id);
        let at = at.unwrap_or_else(|| {
            self.producers
                .push(Producer { subject: subject.clone(), next: wire::Producer { id, epoch: 1, seq: 0 } });
            self.producers.len() - 1
        });
        let next = &mut self.producers[at].next;
        if self.chance.one_in(20) {
            (next.epoch, next.seq) = (next.epoch + 1, 0);
        }
        // Now and then an earlier instance of it is still at work.
        let epoch = next.epoch - u64::from(self.chance.one_in(20));
        append.producer = Some(wire::Producer { epoch, ..next.clone() });
        next.seq += 1;
        let writing = Writing { subject, append, repeats_left: 5 };
        if self.chance.one_in(4) {
            self.later(micros(1)..millis(2_000), Intent::Repeat(writing.clone()), world);
        }
        self.write(writing, world);
    }

    pub(super) fn write(&mut self, writing: Writing, world: &mut World) {
        let append = Box::new(writing.append.clone());
        let ticket = self.call(&writing.subject, None, |channel| Operation::Append(channel, append), world);
        self.errands.extend(ticket.map(|ticket| (ticket, Errand::Write(writing))));
    }

    pub(super) fn written(&mut self, writing: Writing, outcome: Outcome<Reply>, world: &mut World) {
        let Append { messages, producer, .. } = &writing.append;
        let appended = if let Ok(Reply::Appended(appended)) = outcome { Some(appended) } else { None };
        let end = appended
            .filter(|it| matches!(it.verdict(), Verdict::Added | Verdict::Created))
            .and_then(|it| it.end);
        if let Some(end) = end {
            self.ends.retain(|(subject, _)| *subject != writing.subject);
            self.ends.push((writing.subject.clone(), end));
        }
        if end.is_some() || producer.is_none() && !matches!(outcome, Err(Failure::Unknown(_))) {
            for (back, message) in (0..).zip(messages.iter().rev()) {
                let position = end.map(|end| Position::new(end.life, end.seq - back));
                world.model().told.push((record::body(&message.body, &message.headers), position));
            }
        }
        let Some(wire::Producer { id, .. }) = producer else { return };
        let producer = self.producers.iter_mut().find(|it| it.subject == writing.subject && it.next.id == id);
        let next = &mut producer.expect("it has made the append").next;
        match appended.map(|appended| (appended.verdict(), appended.producer)) {
            Some((Verdict::Gap, due)) => next.seq = due,
            Some((Verdict::EpochBegunLate, _)) => next.seq = 0,
            None if writing.repeats_left > 0 => {
                let again = Writing { repeats_left: writing.repeats_left - 1, ..writing };
                self.later(millis(1)..millis(1_000), Intent::Repeat(again), world);
            }
            _ => {}
        }
    }
}
