//! A worker that runs beside others, between two of its node's control steps.
//!
//! The driver gives any input to any worker, but all of one socket's to the same one. That worker only sorts it:
//!
//! | Input | Goes to |
//! |---|---|
//! | For a shard | The [`Mail`] for that shard's worker, which may be this one |
//! | A ping, or a request for the description | Nobody: it is answered here |
//! | A peer's disk watermark | The next control step, whenever that comes. Only heartbeats repeat watermarks. |
//! | Anything else | A control step, which the worker then [wants](Worker::wants_control) |
//!
//! Requests keep their order for each connection and shard. A peer's messages also keep their order with its
//! heartbeats: those that follow one wait with it, and a control step begins with those that came before it.
//!
//! The node leaves a [`Briefing`] with the decisions that it would otherwise make for each input. A worker **halts**
//! when those no longer hold. It then only sorts its input, until there has been a control step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use runnel_cluster::peer::{Item, Kind, Lane};
use runnel_model::channel::Key;
use runnel_model::ids::{ConnectionId, LogTime, Map, SpaceId, TopicId};
use runnel_model::message::Address;
use runnel_model::prefetch::prefetch;
use runnel_model::storage::{Done, Mark};
use runnel_model::time::Instant;
use runnel_proto::frame::{PlainCall, PlainCalls};
use runnel_proto::wire::Request;
use runnel_proto::{Code, Error, NodeId, ShardId};
use runnel_shard::context::NodeView;
use runnel_shard::leader::CALLS_AT_ONCE;
use runnel_shard::state::Table;
use smallvec::SmallVec;

use super::disk::Addressee;
use super::mail::{Mail, peek_shard};
use super::{Assignment, Shards, Stepped, Worker, shard_of_message, shard_of_request};
use crate::driver::Driver;

/// A batch of calls ends at this size, so that a pause need not wait long for it.
const BYTES_AT_ONCE: usize = 64 << 10;
const READ_AHEAD_BYTES: usize = 2_048;
/// A worker completes a step after so many have been cut short, or frequent pauses could keep its input piling up. A tick
/// and its peers' heartbeats ask for a few pauses in quick succession, and none of those should wait for a whole step.
const MAX_STEPS_CUT_SHORT: u32 = 8;

/// What the node has decided in its last control step, for its workers to go by until the next.
#[derive(Default)]
pub struct Briefing {
    pub assignment: Assignment,
    /// The worker of each replica's space.
    pub spaces: Map<SpaceId, usize>,
    /// The peers whose messages may go to shards without the node's seeing them.
    pub heeded_peers: BTreeSet<NodeId>,
    /// The disk's witnesses allow a sync that ends before this to be confirmed.
    pub confirm_until: Instant,
    /// From then on the process counts as having been paused.
    pub valid_until: Instant,
    /// No connection's access token expires before this time of day.
    pub next_expiry: LogTime,
}

/// Input that waits for a control step.
#[allow(clippy::large_enum_variant, reason = "there are few")]
pub enum NodeInput {
    Request(ConnectionId, Request),
    Peer(NodeId, Item),
    Disk(Done),
}

/// What a worker needs only while it is one of several.
#[derive(Default)]
pub(super) struct Parallel {
    briefing: Arc<Briefing>,
    now: Instant,
    is_briefing_void: bool,
    /// How many steps in a row have been cut short for a pause.
    steps_cut_short: u32,
    /// When the driver last said that this worker is late in reading its clients, unless it has taken that back.
    behind_at: Option<Instant>,
    inbox: VecDeque<Mail>,
    /// By the worker that it is for.
    outgoing: Vec<Option<Mail>>,
    for_node: Vec<NodeInput>,
    /// The peers that have an item in `for_node`.
    waiting_peers: BTreeSet<NodeId>,
    heard_marks: BTreeMap<NodeId, Mark>,
}

impl Parallel {
    pub(super) fn may_cut_step_short(&self) -> bool {
        self.steps_cut_short < MAX_STEPS_CUT_SHORT
    }

    #[inline]
    fn mail_for(&mut self, worker: usize) -> &mut Mail {
        self.outgoing[worker].get_or_insert_default()
    }
}

impl Worker {
    /// Takes both clocks, as [`Node::set_time`](crate::Node::set_time) does. Call it before giving the worker input, and
    /// again between the last input and [`Worker::step`].
    pub fn set_time(&mut self, now: Instant, wall: u64, view: &NodeView) {
        let Briefing { valid_until, next_expiry, .. } = *self.parallel.briefing;
        self.parallel.now = now.max(self.parallel.now);
        self.local.wall = wall;
        self.parallel.is_briefing_void |= now > valid_until
            || view.clock.has_jumped(wall, now)
            || view.clock.time_for_tokens_at(wall, now) >= next_expiry;
    }

    /// Takes one encoded request from a client.
    #[inline]
    pub fn route_request(&mut self, id: ConnectionId, item: &[u8], view: &NodeView) {
        match peek_shard(item) {
            Some(shard) if self.hear_from(id, self.parallel.now) => {
                let worker = self.parallel.briefing.assignment.worker_of(shard);
                self.parallel.mail_for(worker).requests.push(id, item);
            }
            _ => self.route_rare_request(id, item, view),
        }
    }

    fn route_rare_request(&mut self, id: ConnectionId, item: &[u8], view: &NodeView) {
        let now = self.parallel.now;
        let Some(request) = self.parse_request(id, Bytes::copy_from_slice(item), view, now) else { return };
        if let Some(shard) = shard_of_request(&request).filter(|_| self.hear_from(id, now)) {
            let worker = self.parallel.briefing.assignment.worker_of(shard);
            self.parallel.mail_for(worker).requests.push(id, item);
        } else if let Some(request) = self.handle_request(id, request, view, now) {
            self.parallel.for_node.push(NodeInput::Request(id, request));
        }
    }

    #[inline]
    fn parse_request(
        &mut self,
        id: ConnectionId,
        item: Bytes,
        view: &NodeView,
        now: Instant,
    ) -> Option<Request> {
        let decoded = Request::decode(item).inspect_err(|cause| {
            self.unbind(id, view, now);
            let why = Error::new(Code::BadFrame, format!("the frame is malformed: {cause}"));
            self.local.clients.dismiss(id, why);
        });
        decoded.ok()
    }

    /// Takes one thing that another node has said.
    pub fn route_peer(&mut self, from: NodeId, item: Item) {
        let state = &mut self.parallel;
        let Some(kind) = item.kind else { return };
        if let Kind::Mark(mark) = kind {
            let heard = state.heard_marks.entry(from).or_default();
            *heard = mark.max(*heard);
            return;
        }
        if matches!(kind, Kind::Alive(_)) && state.briefing.heeded_peers.contains(&from) {
            self.local.note_alive(from, state.now);
            return;
        }
        let needs_node = !state.briefing.heeded_peers.contains(&from)
            || state.waiting_peers.contains(&from)
            // The node checks that these are from after their shard's last salvage.
            || matches!(kind, Kind::Wanted(_) | Kind::Found(_));
        match shard_of_message(&kind).filter(|_| !needs_node) {
            Some(shard) => {
                state.mail_for(state.briefing.assignment.worker_of(shard)).from_peers.push((from, kind))
            }
            None => {
                state.waiting_peers.insert(from);
                state.for_node.push(NodeInput::Peer(from, Item { kind: Some(kind) }));
            }
        }
    }

    /// Takes a job's result, or any other news from the disk but a sync.
    pub fn route_done(&mut self, done: Done) {
        let briefing = &self.parallel.briefing;
        let worker = match Addressee::of(&done) {
            Addressee::Shard(shard) => Some(briefing.assignment.worker_of(shard)),
            Addressee::Space(space) => briefing.spaces.get(&space).copied(),
            Addressee::Node => None,
        };
        match worker {
            Some(worker) => self.parallel.mail_for(worker).results.push(done),
            None => self.parallel.for_node.push(NodeInput::Disk(done)),
        }
    }

    /// Every append below `end` has been durable since `at`, with this watermark. The node must be told too.
    pub fn handle_synced(&mut self, end: Address, mark: Mark, at: Instant) {
        self.local.jobs.synced(end);
        // Otherwise the node releases it, once the witnesses have caught up.
        if at < self.parallel.briefing.confirm_until {
            self.out.synced(mark);
            self.release_synced(end);
        }
    }

    /// Says how much of all workers' output for a client its socket has yet to take.
    pub fn handle_backlog(&mut self, id: ConnectionId, bytes: usize) {
        // A worker may have been removed since it was blocked.
        let count = self.parallel.outgoing.len();
        for worker in self.local.clients.set_backlog(id, bytes).filter(|&worker| worker < count) {
            self.parallel.mail_for(worker).drained.push(id);
        }
    }

    /// Says whether clients' calls are waiting so long for this worker to read them that sends had better be refused.
    pub fn handle_behind(&mut self, is_behind: bool) {
        self.parallel.behind_at = is_behind.then_some(self.parallel.now);
    }

    /// Mail for another worker, with that worker's index.
    pub fn poll_mail(&mut self) -> Option<(usize, Mail)> {
        let mut others = self.parallel.outgoing.iter_mut().enumerate().filter(|(to, _)| *to != self.index);
        others.find_map(|(to, mail)| Some((to, mail.take()?)))
    }

    /// Queues mail for the next step.
    pub fn handle_mail(&mut self, mail: Mail) {
        self.parallel.inbox.push_back(mail);
    }

    /// Does all that has become possible in its shards, in the order of [`Node::step`](crate::Node::step).
    pub fn step(&mut self, view: &NodeView, driver: &mut impl Driver<Worker>) {
        let now = self.parallel.now;
        if self.is_halted() {
            return;
        }
        // Timers come after the input, or they would judge a silence that has ended.
        self.open_mail(view, now);
        let may_pause = self.parallel.may_cut_step_short();
        self.open_requests(view, now, || may_pause && driver.is_pause_wanted());
        if !self.parallel.inbox.is_empty() {
            self.parallel.steps_cut_short += 1;
            return;
        }
        self.catch_up_with_node(view, now);
        if self.is_halted() {
            return;
        }
        let stepped = self.advance_shards(view, now, driver);
        driver.start_sync();
        // Otherwise the output waits for the control step. So no client hears of a description before the node has taken it.
        if stepped == Stepped::Done {
            driver.write_to_nodes(self);
            driver.write_to_clients(self);
            self.finish_shards(view, now, driver);
            self.start_jobs(driver);
        }
        let is_cut_short = stepped == Stepped::Interrupted || !self.unfinished.is_empty();
        self.parallel.steps_cut_short = if is_cut_short { self.parallel.steps_cut_short + 1 } else { 0 };
    }

    /// Frames for a client, and whether its connection is to be closed after them.
    pub fn poll_client(&mut self) -> Option<(ConnectionId, Vec<u8>, bool)> {
        self.local.clients.poll()
    }

    /// Takes back what [`Worker::poll_client`] has given, to use its memory again.
    pub fn reuse(&mut self, frames: Vec<u8>) {
        self.local.clients.spare_buffers.give_back(frames);
    }

    /// Frames for another node. They may be dropped if it can't be reached.
    pub fn poll_peer(&mut self) -> Option<(NodeId, Lane, Vec<u8>)> {
        self.out.poll()
    }

    /// When its next step must begin, if it gets no input before.
    pub fn next_step_at(&self) -> Option<Instant> {
        let Parallel { now, inbox, outgoing, .. } = &self.parallel;
        if self.is_halted() {
            None
        } else if !inbox.is_empty() || outgoing.iter().any(Option::is_some) {
            Some(*now)
        } else {
            self.next_deadline(*now).into_iter().chain(self.election_timeout_at.filter(|at| at > now)).min()
        }
    }

    /// Whether it has something to do when the next sync ends.
    pub fn awaits_sync(&self) -> bool {
        self.is_syncing() || self.local.jobs.awaits_sync()
    }

    /// Whether it has something for the node that should not wait for a tick.
    pub fn wants_control(&self) -> bool {
        self.parallel.is_briefing_void
            || self.out.has_events()
            || !self.parallel.for_node.is_empty()
            || self.election_timeout_at.is_some_and(|at| at <= self.parallel.now)
    }

    /// Whether its shards stand still until the next control step.
    pub fn is_halted(&self) -> bool {
        self.parallel.is_briefing_void || self.out.has_newer_cluster() || self.out.has_distrust()
    }

    /// Ends a control step.
    pub(crate) fn brief(&mut self, briefing: Arc<Briefing>, workers: usize, now: Instant) {
        let state = &mut self.parallel;
        assert!(state.outgoing.iter().all(Option::is_none), "a control step begins with no mail in flight");
        state.outgoing.resize_with(workers, || None);
        state.briefing = briefing;
        state.now = now;
        state.is_briefing_void = false;
    }

    pub(crate) fn now(&self) -> Instant {
        self.parallel.now
    }

    pub(crate) fn behind_at(&self) -> Option<Instant> {
        self.parallel.behind_at
    }

    /// The watermarks come first, because they go ahead of whatever depends on them.
    pub(crate) fn take_node_input(&mut self) -> impl Iterator<Item = NodeInput> + use<> {
        self.parallel.waiting_peers.clear();
        let marks = take(&mut self.parallel.heard_marks).into_iter();
        let marks = marks.map(|(from, mark)| NodeInput::Peer(from, Item { kind: Some(Kind::Mark(mark)) }));
        marks.chain(take(&mut self.parallel.for_node))
    }

    /// Passes to the shards all mail but the requests.
    pub(crate) fn open_mail(&mut self, view: &NodeView, now: Instant) {
        let mut inbox = take(&mut self.parallel.inbox);
        inbox.extend(self.parallel.outgoing.get_mut(self.index).and_then(Option::take));
        for mail in &mut inbox {
            mail.from_peers.drain(..).for_each(|(from, kind)| self.handle_peer(from, kind, view, now));
            mail.results.drain(..).for_each(|done| self.handle_done(done, view, now));
            mail.drained.drain(..).for_each(|id| self.local.clients.serve_again(id));
        }
        self.parallel.inbox = inbox;
    }

    /// Passes the requests to the shards. They are most of the work, so a control step usually leaves them.
    pub(crate) fn open_requests(
        &mut self,
        view: &NodeView,
        now: Instant,
        mut must_stop: impl FnMut() -> bool,
    ) {
        while let Some(mail) = self.parallel.inbox.front_mut() {
            let encoded = mail.requests.open();
            let (mut calls, mut bytes) = (SmallVec::<[_; CALLS_AT_ONCE]>::new(), 0);
            while calls.len() < CALLS_AT_ONCE
                && bytes < BYTES_AT_ONCE
                && let Some((id, place)) = mail.requests.peek()
                && let Some(call) = PlainCall::decode(&encoded[place.clone()])
            {
                // Another core has written them.
                encoded
                    .get(place.start + READ_AHEAD_BYTES..place.end + READ_AHEAD_BYTES)
                    .into_iter()
                    .for_each(prefetch);
                mail.requests.pop();
                calls.push((id, call));
                bytes += place.len();
            }
            if !calls.is_empty() {
                self.open_plain_calls(&calls, &encoded, view, now);
            } else if let Some((id, place)) = mail.requests.pop() {
                self.open_request(id, &encoded[place], &encoded, view, now);
            } else {
                assert!(mail.from_peers.is_empty() && mail.results.is_empty(), "the mail has been opened");
                self.parallel.inbox.pop_front();
                continue;
            }
            if must_stop() {
                return;
            }
        }
    }

    /// Takes a batch of one connection's calls, unless that has not been welcomed or is closing. It must be the only worker.
    #[inline]
    pub(crate) fn handle_plain_calls(
        &mut self,
        id: ConnectionId,
        frame: &mut PlainCalls,
        view: &NodeView,
        now: Instant,
    ) {
        if self.local.clients.all.get(&id).is_none_or(|it| it.closing || it.client.is_none()) {
            return;
        }
        let mut calls = SmallVec::<[_; CALLS_AT_ONCE]>::new();
        while calls.len() < CALLS_AT_ONCE
            && frame.bytes() < BYTES_AT_ONCE
            && let Some(call) = frame.next()
        {
            calls.push((id, call));
        }
        if !calls.is_empty() {
            self.hear_from(id, now);
            self.open_plain_calls(&calls, frame.owner, view, now);
        }
    }

    /// Gives each shard its calls together. They have been decoded from `owner`.
    fn open_plain_calls(
        &mut self,
        calls: &[(ConnectionId, PlainCall)],
        owner: &Bytes,
        view: &NodeView,
        now: Instant,
    ) {
        if view.config.needs_tokens {
            expect_channels(calls.iter().map(|(_, call)| *call), &self.shards, view);
        }
        let mut done = SmallVec::<[ShardId; 8]>::new();
        for (at, (_, call)) in calls.iter().enumerate() {
            let shard = call.shard();
            if !done.contains(&shard) {
                done.push(shard);
                let own = calls[at..].iter().filter(move |(_, call)| call.shard() == shard);
                self.with_leader(shard, view, now, |mut leading| leading.plain_calls(own, owner));
            }
        }
    }

    /// The same for one connection, before the node acts on something that came after those.
    pub(crate) fn open_requests_of(&mut self, id: ConnectionId, view: &NodeView, now: Instant) {
        let items = self.parallel.inbox.iter_mut().flat_map(|mail| mail.requests.take_from(id));
        Vec::from_iter(items).into_iter().for_each(|item| self.open_request(id, &item, &item, view, now));
    }

    /// `item` is a part of `owner`.
    #[inline]
    fn open_request(&mut self, id: ConnectionId, item: &[u8], owner: &Bytes, view: &NodeView, now: Instant) {
        if self.local.clients.all.get(&id).is_none_or(|connection| connection.closing) {
            return;
        }
        if let Some(request) = self.parse_request(id, owner.slice_ref(item), view, now) {
            self.pass_to_shard(id, request, view, now);
        }
    }
}

/// A send that counts against a quota asks whether its channel has a record.
#[inline(never)]
fn expect_channels<'a>(calls: impl Iterator<Item = PlainCall<'a>>, shards: &Shards, view: &NodeView) {
    Table::warm_names(calls.filter_map(|call| {
        let (topic, name) = call.channel();
        let key = Key { topic: TopicId(view.cluster.topic(topic)?.id), name };
        Some((&shards.get(call.shard())?.state.table, key))
    }));
}

#[cfg(test)]
mod tests {
    use runnel_cluster::peer::{Heartbeat, RaftMessage};
    use runnel_model::config::Config;
    use runnel_proto::wire::{Cluster, Event, event};
    use runnel_shard::context::Connection;

    use super::*;

    const WALL: u64 = 1_800_000_000_000;
    const PEER: NodeId = NodeId(2);

    /// The first of two workers. The other has shard 1.
    fn briefed(next_expiry: LogTime) -> (Worker, NodeView) {
        let mut view = NodeView::new(NodeId(1), Config::default(), Cluster::default());
        view.clock.read_wall(WALL, Instant::ZERO);
        view.clock.start_from(WALL, WALL, 0, Instant::ZERO);
        let valid_until = Instant::from_millis(400);
        let mut briefing =
            Briefing { valid_until, next_expiry, heeded_peers: [PEER].into(), ..Briefing::default() };
        briefing.assignment.assign(ShardId(1), 1);
        let mut worker = Worker::new(&view.config, 0);
        worker.brief(briefing.into(), 2, Instant::ZERO);
        (worker, view)
    }

    #[test]
    fn a_worker_halts_for_an_expired_token_a_pause_and_a_jump_of_the_wall_clock() {
        let halts = |next_expiry, millis, wall| {
            let (mut worker, view) = briefed(next_expiry);
            worker.set_time(Instant::from_millis(millis), wall, &view);
            worker.is_halted() && worker.wants_control()
        };
        assert!(!halts(WALL + 10, 9, WALL + 9));
        assert!(halts(WALL + 10, 10, WALL + 10));
        assert!(halts(LogTime::MAX, 401, WALL + 401));
        assert!(halts(LogTime::MAX, 9, WALL - 1_000));
    }

    #[test]
    fn a_raft_message_does_not_overtake_a_heartbeat_and_does_not_wait_for_a_watermark() {
        let (mut worker, _) = briefed(LogTime::MAX);
        let raft = || Kind::Raft(RaftMessage { shard: 1, ..RaftMessage::default() });
        let mut is_mailed_after = |kind| {
            [kind, raft()].into_iter().for_each(|kind| worker.route_peer(PEER, Item { kind: Some(kind) }));
            (worker.poll_mail().is_some(), worker.wants_control())
        };
        assert_eq!(is_mailed_after(Kind::Mark(Mark::default())), (true, false));
        assert_eq!(is_mailed_after(Kind::Heartbeat(Heartbeat::default())), (false, true));
    }

    #[test]
    fn a_sign_of_life_counts_as_replication_and_needs_no_control_step() {
        let ((mut worker, view), now) = (briefed(LogTime::MAX), Instant::from_millis(300));
        worker.set_time(now, WALL + 300, &view);
        worker.route_peer(PEER, Item { kind: Some(Kind::Alive(Default::default())) });
        assert_eq!((worker.local.signs_of_life(PEER).last_at, worker.wants_control()), (now, false));
    }

    #[test]
    fn a_malformed_request_closes_its_connection_with_the_reason() {
        let ((mut worker, view), id) = (briefed(LogTime::MAX), ConnectionId(1));
        worker.local.clients.all.insert(id, Connection::default());
        worker.route_request(id, &[0x0a, 9], &view);
        let (_, bytes, is_last) = worker.poll_client().unwrap();
        let frame = runnel_proto::frame::split(&mut bytes[..].into()).unwrap().unwrap();
        let said = runnel_proto::frame::items::<Event>(frame).next().unwrap().unwrap().kind;
        assert!(is_last && matches!(said, Some(event::Kind::Fatal(why)) if why.code() == Code::BadFrame));
    }
}
