//! Appends with effects, as turns make them, on the channels for which holders, leases and pools compete.

use runnel_client::protocol::Operation;
use runnel_client::{Append, Position};
use runnel_proto::limits::LOAN_PRODUCER;
use runnel_proto::wire::effects::Group;
use runnel_proto::wire::{Effects, Empty, Producer, Wake};

use super::{Action, Streams};
use crate::record::{FEEDS, Subject};
use crate::world::World;

impl Streams {
    pub fn add_effects(&mut self) {
        self.actions.extend(vec![Action::Effect; self.actions.len() / 2]);
    }

    pub(super) fn append_with_effects(&mut self, subject: Subject, world: &mut World) {
        let end = self.ends.iter().find(|(of, _)| *of == subject).map_or(Position::START, |&(_, end)| end);
        let [some, other] = [(); 2].map(|()| self.chance.within(0..end.seq + 2));
        let wake = Wake {
            through: self.chance.pick(&[some, u64::MAX]),
            also: other,
            keeps_failures: self.chance.one_in(3),
        };
        let effect = self.chance.pick(&[
            Some(Group::Wake(wake)),
            Some(Group::Wake(wake)),
            Some(Group::Commit(Empty {})),
            None,
        ]);
        let trim_through = (effect.is_none() || self.chance.one_in(4)).then(|| Position::new(end.life, some));
        let count = self.chance.within(0..3);
        let (messages, effects) =
            (self.messages(count, world), Some(Effects { group: effect, trim_through }));
        let append = Box::new(Append { messages, effects, ..Append::default() });
        let group = self.chance.pick(&self.groups);
        self.call(
            &subject,
            Some(&group.as_str().into()),
            |channel| Operation::Append(channel, append),
            world,
        );
        self.suspend_latest_loan(world);
    }

    /// The loan may have ended, and the broker must then refuse this.
    fn suspend_latest_loan(&mut self, world: &mut World) {
        let loans = world.loans().filter(|loan| *loan.subject.topic == *FEEDS);
        let Some((loan, held)) = loans.filter_map(|loan| Some((loan, loan.held.as_ref()?))).last() else {
            return;
        };
        let (client, subject, group) = (loan.client, loan.subject.clone(), loan.group.clone());
        let append = Append {
            producer: Some(Producer { id: LOAN_PRODUCER.into(), epoch: held.token.0, seq: 0 }),
            effects: Some(Effects {
                group: Some(Group::SuspendFor(self.chance.scaled(1..3_000))),
                trim_through: None,
            }),
            ..Append::default()
        };
        if world.running_clients().contains(&client) {
            world
                .call(client, &subject, Some(&group), |channel| Operation::Append(channel, Box::new(append)));
        }
    }
}
