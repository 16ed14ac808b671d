//! Asserts what clients can't see, from what brokers write and send. It never asks a broker anything.
//!
//! A history shows a breach only if harm comes of it. These checks fail at the breach itself:
//!
//! - `copies`: whatever is acknowledged or delivered has been synced on two nodes, and logs agree.
//! - `descriptions`: the cluster has one description of each version, and it is well formed.
//! - `fences`: no delivery leaves a broker once a newer attach or a suspend has been answered.
//! - `groups`: a shard has one leader in a term, and loses no replica that it needs in order to elect.
//!   No move makes it hang on one zone on the way.
//! - `notes`: a vote is durable before it is sent, and never forgotten. A replica that is being repaired casts none.
//! - `offers`: no channel is offered to a pool while its holder is there.
//! - `states`: replicas that have applied the same entries have the same state, and list what is unread.
//! - `windows`: what is in flight to a hold is bounded.
//! - `witnesses`: a node's witnesses change so that no older disk can slip through.

mod copies;
mod descriptions;
mod fences;
mod groups;
mod notes;
mod offers;
pub mod spaces;
mod states;
mod voters;
mod windows;
mod witnesses;

use foldhash::HashMap;
use runnel_model::ids::{ConnectionId, SessionId};
use runnel_model::storage::{Logged, Mark};
use runnel_proto::wire::{Answer, Call, Cluster, Request, answer, call, event, request};
use runnel_proto::{NodeId, ShardId, Token};

pub use copies::{Copies, Tap};
pub use descriptions::{Descriptions, witness_lists};
pub use groups::Groups;
pub use notes::{Contents, Notes, decode as decode_notes};
pub use spaces::Spaces;
pub use states::States;

use crate::agenda::Moment;
use crate::coverage::Coverage;
use crate::model::{Exchange, Model, Said};
use crate::setup::{PROMPT, Setup};
use copies::CallKey;
use fences::Fences;
use offers::Offers;
use windows::Windows;
use witnesses::Witnesses;

pub struct Audit {
    pub copies: Copies,
    pub descriptions: Descriptions,
    pub groups: Groups,
    pub model: Option<Model>,
    pub notes: Notes,
    pub offers: Offers,
    pub states: States,
    fences: Fences,
    pub windows: Windows,
    witnesses: Witnesses,
    /// The calls that brokers have been handed and have not answered, each with when it came.
    calls: HashMap<(ConnectionId, ShardId, u64), (Call, Moment)>,
    /// When each standing follow was last answered.
    pushed_at: HashMap<(ConnectionId, ShardId, u64), Moment>,
    sessions: HashMap<(ConnectionId, ShardId), SessionId>,
}

impl Audit {
    pub fn new(setup: &Setup, founded: &Cluster) -> Audit {
        let (copies, notes, states, fences, witnesses, calls, sessions) = Default::default();
        let windows = Windows::new(2 * setup.latency.end + PROMPT.end);
        let (descriptions, groups) = (Descriptions::new(founded), Groups::new(founded));
        let offers = Offers::new(setup.config.absence);
        Audit {
            pushed_at: HashMap::default(),
            copies,
            descriptions,
            groups,
            model: setup.has_model.then(Model::default),
            notes,
            offers,
            states,
            fences,
            windows,
            witnesses,
            calls,
            sessions,
        }
    }

    /// Takes what a node's recovery has read, some of which is old.
    pub fn recovered(&mut self, node: NodeId, spaces: &mut Spaces, appends: &[Logged], now: Moment) {
        spaces.learn(appends);
        self.model.iter_mut().for_each(|model| model.logs.stored(spaces, appends, now));
        self.copies.synced(node, spaces.entries(appends), &self.groups);
        self.groups.stored(spaces, appends);
        self.notes.recovered(node, appends);
    }

    /// Takes a batch that a node has synced, and gives the shard and index of each entry in it.
    pub fn synced(
        &mut self,
        (node, mark): (NodeId, Mark),
        spaces: &mut Spaces,
        appends: &[Logged],
        now: Moment,
        coverage: &mut Coverage,
    ) -> Vec<(ShardId, u64)> {
        let deleted = spaces.learn(appends);
        self.model.iter_mut().for_each(|model| model.logs.stored(spaces, appends, now));
        let entries = spaces.entries(appends);
        let places = entries.iter().map(|(shard, header, _)| (*shard, header.index)).collect();
        self.copies.synced(node, entries, &self.groups);
        self.groups.stored(spaces, appends);
        deleted.into_iter().for_each(|(shard, replica)| self.groups.deleted(shard, replica, coverage));
        self.notes.synced(node, appends);
        self.witnesses.synced(node, mark, &self.descriptions.synced(appends));
        places
    }

    /// Takes a description that is newer than any before it.
    pub fn described(&mut self, before: &Cluster, now: &Cluster, coverage: &mut Coverage) {
        self.descriptions.follows(before, now, coverage);
        self.groups.described(before, now, coverage);
        self.witnesses.described(before, now, &self.notes, coverage);
    }

    pub fn asked(
        &mut self,
        connection: ConnectionId,
        request: &Request,
        term: impl Fn(u32) -> u64,
        now: Moment,
    ) {
        match &request.kind {
            Some(request::Kind::Call(call)) => {
                let session = self.sessions.get(&(connection, ShardId(call.shard))).copied();
                self.model.iter_mut().for_each(|model| model.asked(call, session, &term, now));
                self.calls.insert((connection, ShardId(call.shard), call.number), (call.clone(), now));
            }
            Some(request::Kind::Credit(credit)) => self.windows.credited(connection, credit, now),
            _ => {}
        }
    }

    /// Takes all that one turn of a broker sends to clients. Its connections are written to in no
    /// order, so what it answers binds deliveries only from the next turn on.
    pub fn sent(&mut self, events: Vec<(ConnectionId, event::Kind)>, now: Moment, coverage: &mut Coverage) {
        let mut answered = Vec::new();
        for (connection, event) in events {
            match event {
                event::Kind::Opened(opened) => {
                    self.sessions.insert((connection, ShardId(opened.shard)), SessionId(opened.session));
                }
                event::Kind::Answer(answer) => {
                    answered.extend(self.answered(connection, answer, now, coverage))
                }
                event::Kind::Delivery(delivery) => {
                    self.copies.assert_message(delivery.message.as_ref().expect("a delivery has a message"));
                    self.fences.assert_open(&delivery, &self.copies, now, coverage);
                    self.windows.assert_room(connection, &delivery, now);
                    if let Some(model) = &mut self.model {
                        model.said(ShardId(delivery.shard), connection, Said::Delivery(delivery), now);
                    }
                }
                event::Kind::Finished(finished) => {
                    if let Some(model) = &mut self.model {
                        model.said(ShardId(finished.shard), connection, Said::Finished(finished), now);
                    }
                }
                _ => {}
            }
        }
        answered.into_iter().for_each(|(key, call, answer)| self.fences.raise(key, &call, &answer));
    }

    fn answered(
        &mut self,
        connection: ConnectionId,
        answer: Answer,
        now: Moment,
        coverage: &mut Coverage,
    ) -> Option<(CallKey, Call, answer::Kind)> {
        let (shard, number) = (ShardId(answer.shard), answer.number);
        let ((call, asked_at), answer) = (self.calls.remove(&(connection, shard, number))?, answer.kind?);
        let key = (shard, self.sessions[&(connection, shard)], number);
        let waits_since =
            asked_at.max(self.pushed_at.remove(&(connection, shard, number)).unwrap_or(asked_at));
        if let Some(model) = &mut self.model {
            let tries = model.tries_of(key);
            let exchange = Exchange {
                session: key.1,
                call: call.clone(),
                asked_at,
                waits_since,
                tries,
                answer: answer.clone(),
            };
            model.said(shard, connection, Said::Answer(Box::new(exchange)), now);
        }
        match &answer {
            answer::Kind::Followed(followed) => {
                followed.messages.iter().for_each(|read| self.copies.assert_message(read));
                // Each further answer is judged as that of a follow which goes on from this one.
                if let (true, Some(call::Kind::Follow(mut follow))) = (followed.stands, call.kind.clone()) {
                    assert!(followed.cost() < follow.window, "a follow stands beyond its window: {call:?}");
                    follow.go_on_from(followed);
                    let rest = Call { kind: Some(call::Kind::Follow(follow)), ..call.clone() };
                    self.calls.insert((connection, shard, number), (rest, asked_at));
                    self.pushed_at.insert((connection, shard, number), now);
                    coverage.add("tail", "pushed to", 1);
                }
            }
            answer::Kind::Held(held) => {
                self.offers.leases.extend(
                    matches!(call.kind, Some(call::Kind::Lease(_))).then_some((shard, Token(held.token))),
                );
                self.fences.granted(&call, held);
                self.windows.granted(connection, &call, held);
            }
            answer::Kind::Page(page) => {
                page.messages.iter().for_each(|read| self.copies.assert_message(read))
            }
            _ => {}
        }
        let is_logged = matches!(
            answer,
            answer::Kind::Sent(_)
                | answer::Kind::Appended(_)
                | answer::Kind::Done(_)
                | answer::Kind::Paused(_)
        ) || matches!(
            (&call.kind, &answer),
            (Some(call::Kind::Attach(_) | call::Kind::Lease(_)), answer::Kind::Held(_))
        );
        let writes_nothing = matches!(call.kind, Some(call::Kind::Join(_) | call::Kind::Extend(_)));
        (is_logged && !writes_nothing).then(|| {
            self.copies.assert_call(key);
            coverage.reach("acknowledgments_audited");
            (key, call, answer)
        })
    }
}
