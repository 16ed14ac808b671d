//! Drives a [`Machine`] by a host's commands, and turns its outputs into events.

mod holding;
mod sockets;
mod tails;
mod turns;
mod writers;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use prost::Message as _;
use runnel_client_core::{
    Access, CallId, Channel, Config, ConnectionId, Ending, HoldEvent, HoldId, Instant, Machine, MemberId,
    Output, Pool, Secret, Sender, TailId,
};
use runnel_proto::wire::{self, call::Kind};
use runnel_proto::{Error, Position};

use self::holding::Holding;
use self::sockets::Sockets;
use self::writers::Writers;
use crate::clock::{Clock, span};
use crate::recorder::{RecordedCall, Recorder};
use crate::translate::{self, Expected, wire_held, write_failure, write_reply};
use crate::{Command, Event, Malformed};

const UNKNOWN_HOLD: Malformed = Malformed("a hold's id is not in use");

pub(crate) struct Client {
    machine: Machine,
    clock: Clock,
    /// The moment of the present batch.
    now: Instant,
    /// When the host will send `Wake`.
    alarm: Option<Instant>,
    timeout: Duration,
    lingers: bool,
    /// The events of replays' pages. They follow the next `Flush`, so that the call for the page ahead is on its way while
    /// the host is busy with them.
    replayed: Vec<u8>,
    /// Whether something in the present batch must leave with the next `Flush`, although the machine would let it wait.
    is_hurried: bool,
    /// `Closed` waits for the end of the batch, so that every call and hold has ended before it.
    has_just_closed: bool,
    sockets: Sockets,
    calls: HashMap<CallId, Expected>,
    /// Those of the calls that were made by `Fetch`.
    fetches: HashSet<CallId>,
    writers: Writers,
    /// The tails that have not ended.
    tails: HashMap<TailId, Option<Box<tails::Replay>>>,
    /// A run of `Cancel`s, which are carried out together because each search looks at every call.
    cancelled: BTreeSet<CallId>,
    /// The holds that the host knows of, which leaves out the loans that it has not taken.
    holds: HashMap<HoldId, Holding>,
    /// The holds that have news for the host, which it gets when the batch ends.
    readable: Vec<HoldId>,
    members: BTreeSet<MemberId>,
    recorder: Option<Recorder>,
    /// Absent until the first call of turns.
    turns: Option<runnel_turns::Engine>,
}

/// The fields that every call's record has.
struct Caller {
    call: u64,
    made_at: f64,
    timeout: f64,
}

impl Client {
    /// Writes `Closed` and returns `None` if the machine refuses the settings.
    pub fn new(now: f64, start: Command, events: &mut Vec<u8>) -> Result<Option<Box<Client>>, Malformed> {
        let Command::Start {
            servers,
            client,
            name,
            cluster,
            token,
            has_provider,
            timeout,
            window,
            max_queued_calls,
            max_queued_bytes,
            lingers,
            epoch,
            recorded_as,
        } = start
        else {
            return Err(Malformed("the first command is neither `Start` nor `Ask`"));
        };
        let cluster_id = (!cluster.is_empty()).then(|| u64::from_str_radix(cluster, 16));
        let config = Config {
            servers: servers.lines().map(String::from).collect(),
            cluster_id: cluster_id.transpose().map_err(|_| Malformed("a cluster's id is not hexadecimal"))?,
            name: name.into(),
            access: if has_provider { Access::Provider } else { Access::Token(Secret(token.into())) },
            window,
            max_queued_calls: max_queued_calls.try_into().unwrap_or(usize::MAX),
            max_queued_bytes: max_queued_bytes.try_into().unwrap_or(usize::MAX),
            borrow_timeout: span(timeout),
            reports_writes: !recorded_as.is_empty(),
            ..Config::default()
        };
        let id = client.try_into().map_err(|_| Malformed("a client's id does not have 16 bytes"))?;
        let (clock, since_epoch) = (Clock::new(now), span(epoch + now));
        let now = clock.moment(now);
        let mut machine = match Machine::new(config, id, now) {
            Ok(machine) => machine,
            Err(error) => {
                Event::Closed { error: &error.encode_to_vec() }.write(events);
                return Ok(None);
            }
        };
        machine.set_time_of_day(now, since_epoch);
        Ok(Some(Box::new(Client {
            machine,
            clock,
            now,
            alarm: None,
            timeout: span(timeout),
            lingers,
            replayed: Vec::new(),
            is_hurried: false,
            has_just_closed: false,
            sockets: Sockets::default(),
            calls: HashMap::default(),
            fetches: HashSet::default(),
            writers: Writers::default(),
            tails: HashMap::default(),
            cancelled: BTreeSet::new(),
            holds: HashMap::default(),
            readable: Vec::new(),
            members: BTreeSet::new(),
            turns: None,
            recorder: (!recorded_as.is_empty()).then(|| Recorder::new(recorded_as, clock, epoch)),
        })))
    }

    pub fn begin_batch(&mut self, now: f64) {
        self.now = self.clock.moment(now);
    }

    pub fn carry_out(&mut self, command: Command, events: &mut Vec<u8>) -> Result<(), Malformed> {
        let (now, copy) = (self.now, Bytes::copy_from_slice);
        if !matches!(command, Command::Cancel { .. }) {
            self.cancel();
        }
        self.is_hurried |= !self.lingers
            && matches!(
                command,
                Command::Commit { .. }
                    | Command::Hasten { .. }
                    | Command::Call { .. }
                    | Command::Fetch { .. }
            );
        match command {
            Command::Send { call, made_at, timeout, topic, channel, body, headers } => {
                let kind =
                    Some(Kind::Send(wire::Send { body: copy(body), headers: translate::headers(headers)? }));
                let request =
                    wire::Call { topic: copy(topic), channel: copy(channel), kind, ..Default::default() };
                self.call(Caller { call, made_at, timeout }, None, request, events)?;
            }
            Command::Commit { call, made_at, timeout, hold, life, seq } => {
                self.call(Caller { call, made_at, timeout }, Some(HoldId(hold)), commit(life, seq), events)?;
            }
            Command::CommitLazily { call, made_at, timeout, hold, life, seq } => {
                let (id, hold, at) = (CallId(call), HoldId(hold), self.clock.moment(made_at));
                let position = Position { life, seq };
                self.holds.get_mut(&hold).ok_or(UNKNOWN_HOLD)?.note_call(&Kind::Commit(position));
                let recorded =
                    self.recorder.as_mut().and_then(|it| it.describe(at, &commit(life, seq), Some(hold)));
                self.calls.insert(id, Expected::Done);
                self.machine.name_next_call(id);
                self.machine.commit_lazily(at, at + span(timeout), hold, position);
                self.record_call(id, recorded, events);
            }
            Command::Hasten { hold } => self.machine.hasten_commits(now, HoldId(hold)),
            Command::OpenWriter { .. }
            | Command::SetFlushInterval { .. }
            | Command::Put { .. }
            | Command::RefusePut { .. }
            | Command::AwaitWriter { .. }
            | Command::ReleaseWriter { .. } => self.carry_out_for_writer(command, events)?,
            Command::OpenTail { tail, timeout, request } => self.open_tail(TailId(tail), timeout, request)?,
            Command::ContinueTail { tail } => self.continue_tail(TailId(tail), events),
            Command::CloseTail { tail } => self.close_tail(TailId(tail)),
            Command::Fetch { call, made_at, timeout, request } => {
                self.fetches.insert(CallId(call));
                self.call(Caller { call, made_at, timeout }, None, wire::Call::decode(request)?, events)?;
            }
            Command::Call { call, made_at, timeout, request } => {
                self.call(Caller { call, made_at, timeout }, None, wire::Call::decode(request)?, events)?;
            }
            Command::CallHold { call, made_at, timeout, hold, request } => {
                let request = wire::Call::decode(request)?;
                self.call(Caller { call, made_at, timeout }, Some(HoldId(hold)), request, events)?;
            }
            Command::Room { call, made_at, timeout, topic, channel } => {
                let deadline = self.clock.moment(made_at) + span(timeout);
                self.calls.insert(CallId(call), Expected::Done);
                self.machine.name_next_call(CallId(call));
                self.machine.await_room(now, deadline, &channel_of(topic, channel));
            }
            Command::Taken { hold } => {
                let Some(HoldEvent::Message(_)) = self.take(HoldId(hold), events)? else {
                    return Err(Malformed("a message was taken that had been revoked"));
                };
            }
            Command::Take { hold } => {
                if let Some(event) = &self.take(HoldId(hold), events)?.and_then(translate::encode_hold_event)
                {
                    Event::Took { hold, round: self.holds[&HoldId(hold)].round, event }.write(events);
                }
            }
            Command::GiveBack { hold, round, event } => {
                let shard = self.holds.get(&HoldId(hold)).ok_or(UNKNOWN_HOLD)?.shard;
                self.machine.give_back(
                    HoldId(hold),
                    translate::decode_hold_event(event, shard, round)?,
                    round,
                );
            }
            Command::Release { hold } => self.release(HoldId(hold), events)?,
            Command::Refuse { call, topic, channel, error } => {
                self.machine.block(&channel_of(topic, channel), CallId(call), &Error::decode(error)?);
            }
            Command::NameTask { task, is_stretch } => {
                self.machine.name_sender(if is_stretch { Sender::Anyone(task) } else { Sender::Task(task) })
            }
            Command::Seen { call } => self.machine.handle_reported(CallId(call)),
            Command::Dropped { call } => {
                self.machine.handle_discarded(CallId(call));
                self.machine.handle_abandoned(now, CallId(call));
            }
            Command::Cancel { call } => _ = self.cancelled.insert(CallId(call)),
            Command::Withdraw { call } => self.machine.cancel(now, &[CallId(call)].into(), true),
            Command::Join { .. } => self.join(command, events),
            Command::TakeLoan { member } => self.take_loan(MemberId(member), events),
            Command::Leave { member } => self.leave(MemberId(member), events),
            Command::Locate { topic, channel } => self.locate(&channel_of(topic, channel), events),
            Command::Count => self.count(events),
            Command::Token { is_ok, text } => {
                self.machine.handle_token(now, if is_ok { Ok(text.into()) } else { Err(text.into()) });
            }
            Command::Connected { connection } => self.machine.handle_connected(ConnectionId(connection)),
            Command::Received { connection, data } => {
                self.machine.handle_bytes(now, ConnectionId(connection), data)
            }
            Command::Congested { connection, is_full } => {
                self.sockets.set_full(ConnectionId(connection), is_full)
            }
            Command::Disconnected { connection, cause } => {
                self.machine.handle_disconnected(now, ConnectionId(connection), cause);
            }
            Command::Flush => {
                self.hurry(events);
                self.run_turns(events);
                self.sockets.flush(&mut self.machine, events);
                events.extend(std::mem::take(&mut self.replayed));
            }
            Command::Wake => {
                self.alarm = None;
                self.machine.handle_timeout(now);
            }
            Command::Turns { call, made_at, time, request } => {
                let made_at = self.clock.moment(made_at);
                self.call_turns(call, made_at, time, request);
            }
            Command::Chunk { attempt, json } => self.turns().add_chunk(attempt, json),
            Command::Pull { call } => self.turns().pull(call),
            Command::Drain { call, limit } => self.turns().drain(call, span(limit)),
            Command::CallOff { call } => self.turns().cancel(call),
            Command::Close => {
                self.run_turns(events);
                self.record_stop(events);
                self.machine.close(now, now + self.timeout);
            }
            Command::Abort { is_forked } => {
                self.record_stop(events);
                if is_forked { self.machine.abort_after_fork() } else { self.machine.abort() }
            }
            Command::Start { .. } | Command::Ask { .. } => {
                return Err(Malformed("the core has been started already"));
            }
        }
        self.drain(events);
        Ok(())
    }

    pub fn end_batch(&mut self, events: &mut Vec<u8>) {
        self.cancel();
        self.hurry(events);
        self.run_turns(events);
        self.report_holds(events);
        self.report_writers(events);
        if std::mem::take(&mut self.has_just_closed) {
            self.turns = None;
            self.record_stop(events);
            Event::Closed { error: &self.machine.closed_by().encode_to_vec() }.write(events);
        }
        if self.sockets.wants_flush() || !self.replayed.is_empty() {
            Event::FlushWanted.write(events);
        }
        // An alarm that has become too early is left to ring, which is cheaper than moving it each time.
        let timeouts =
            [self.machine.poll_timeout(), self.turns.as_ref().and_then(|turns| turns.poll_timeout())];
        if let Some(due) =
            timeouts.into_iter().flatten().min().filter(|&due| self.alarm.is_none_or(|alarm| due < alarm))
        {
            self.alarm = Some(due);
            Event::Alarm { moment: self.clock.reading(due) }.write(events);
        }
    }

    fn call(
        &mut self,
        caller: Caller,
        hold: Option<HoldId>,
        mut request: wire::Call,
        events: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let (id, at) = (CallId(caller.call), self.clock.moment(caller.made_at));
        let deadline = at + span(caller.timeout);
        if let (Some(hold), Some(Kind::Extend(millis @ 0))) = (hold, &mut request.kind) {
            *millis = self.machine.loan_deadline(hold).ok_or(Malformed("only a loan can be extended"))?;
        }
        let recorded = self.recorder.as_mut().and_then(|recorder| recorder.describe(at, &request, hold));
        self.calls.insert(id, Expected::of(&request));
        self.machine.name_next_call(id);
        match (hold, &request.kind) {
            (Some(hold), Some(kind)) => {
                self.holds.get_mut(&hold).ok_or(UNKNOWN_HOLD)?.note_call(kind);
                match kind {
                    Kind::Detach(_) => {
                        self.forget(hold, events)?;
                        self.machine.detach(at, deadline, hold)
                    }
                    Kind::Fail(fail) => self.machine.fail_hold(
                        at,
                        deadline,
                        hold,
                        &String::from_utf8_lossy(&fail.reason),
                        fail.handler_died,
                    ),
                    other => {
                        let operation = translate::hold_operation(other)?;
                        self.machine.call_hold_in(
                            at,
                            deadline,
                            hold,
                            operation,
                            request.generation.unwrap_or(0),
                        )
                    }
                }
            }
            _ => self.machine.call(at, deadline, translate::operation(request)?),
        };
        self.record_call(id, recorded, events);
        Ok(())
    }

    /// Records a call that has just been made, unless it was refused on the spot.
    fn record_call(&mut self, id: CallId, recorded: Option<RecordedCall>, events: &mut Vec<u8>) {
        self.drain(events);
        if let (Some(recorder), Some(recorded)) = (&mut self.recorder, recorded)
            && self.calls.contains_key(&id)
        {
            recorder.begin(id, recorded, events);
        }
    }

    fn cancel(&mut self) {
        if !self.cancelled.is_empty() {
            self.machine.cancel(self.now, &std::mem::take(&mut self.cancelled), false);
        }
    }

    fn hurry(&mut self, events: &mut Vec<u8>) {
        if std::mem::take(&mut self.is_hurried)
            || !(self.lingers || self.machine.is_gathering_writes(self.now))
        {
            self.machine.stop_lingering();
        }
        self.drain(events);
    }

    fn take(&mut self, id: HoldId, events: &mut Vec<u8>) -> Result<Option<HoldEvent>, Malformed> {
        let holding = self.holds.get_mut(&id).ok_or(UNKNOWN_HOLD)?;
        let is_repeated = self.machine.has_given_back(id);
        let taken = self.machine.take(self.now, id);
        if let Some(event) = taken.as_ref().filter(|_| !is_repeated) {
            holding.note_taken(event);
            if let Some(recorder) = &self.recorder {
                recorder.take(self.now, id, event, events);
            }
        }
        Ok(taken)
    }

    fn release(&mut self, id: HoldId, events: &mut Vec<u8>) -> Result<(), Malformed> {
        self.forget(id, events)?;
        if let Some(recorder) = &mut self.recorder {
            recorder.end_hold(self.now, id, None, events);
        }
        // Another worker may be waiting for the channel.
        self.is_hurried |= self.machine.lost(id).is_none();
        self.machine.release(self.now, id);
        Ok(())
    }

    /// The application is letting go of a hold.
    fn forget(&mut self, id: HoldId, events: &mut Vec<u8>) -> Result<(), Malformed> {
        let holding = self.holds.remove(&id).ok_or(UNKNOWN_HOLD)?;
        if let Some(Position { life, seq }) =
            holding.undone_after().filter(|_| self.machine.lost(id).is_none())
        {
            Event::Undone { hold: id.0, life, seq }.write(events);
        }
        Ok(())
    }

    fn report_holds(&mut self, events: &mut Vec<u8>) {
        // Each take from a backlog lists its hold again.
        self.readable.dedup();
        for id in self.readable.drain(..) {
            let Some(holding) = self.holds.get_mut(&id).filter(|holding| !holding.is_lost) else { continue };
            let Some(error) = self.machine.lost(id) else {
                self.machine.preview(id, |preview| holding::write_preview(id, preview, events));
                continue;
            };
            holding.is_lost = true;
            if let Some(recorder) = &mut self.recorder {
                recorder.end_hold(self.now, id, Some(error.code()), events);
            }
            Event::Lost { hold: id.0, error: &error.encode_to_vec() }.write(events);
            // A loan takes up its member's room until the application lets go of it.
            if !holding.is_loan() {
                self.holds.remove(&id);
                self.machine.release(self.now, id);
            }
        }
    }

    fn join(&mut self, join: Command, events: &mut Vec<u8>) {
        let Command::Join { member, topic, group, prefix, room, deadline, turn, keeps_alive } = join else {
            return;
        };
        let copy = Bytes::copy_from_slice;
        let pool =
            Pool::new().with_prefix(copy(prefix)).room(room).deadline(translate::millis(deadline)).turn(turn);
        let pool = if topic.is_empty() { pool } else { pool.in_topic(copy(topic)) };
        let pool = if group.is_empty() { pool } else { pool.for_group(copy(group)) };
        self.machine.name_next_member(MemberId(member));
        match self.machine.join(self.now, if keeps_alive { pool.keeping_alive() } else { pool }) {
            Ok(id) => {
                self.members.insert(id);
                if let Some(recorder) = &mut self.recorder {
                    recorder.join(self.now, join, events);
                }
            }
            Err(error) => Event::Dismissed { member, error: &error.encode_to_vec() }.write(events),
        }
    }

    fn take_loan(&mut self, member: MemberId, events: &mut Vec<u8>) {
        if self.members.contains(&member)
            && let Ok(Some((id, lent))) = self.machine.take_loan(self.now, member)
        {
            if let Some(recorder) = &mut self.recorder {
                recorder.lend(self.now, member, id, &lent, events);
            }
            self.holds.insert(id, Holding::new(&lent.held, true));
            self.readable.push(id);
            let (channel, held) = (lent.channel.name().as_bytes(), &wire_held(lent.held).encode_to_vec());
            Event::Lent { member: member.0, hold: id.0, channel, held }.write(events);
        }
    }

    fn leave(&mut self, member: MemberId, events: &mut Vec<u8>) {
        if self.members.remove(&member) {
            if let Some(recorder) = &mut self.recorder {
                recorder.leave(self.now, member, events);
            }
            self.is_hurried = true;
            self.machine.leave(self.now, member);
        }
    }

    fn locate(&self, channel: &Channel, events: &mut Vec<u8>) {
        let Some(location) = self.machine.locate(channel) else { return };
        let info = wire::ChannelInfo {
            shard: location.shard.0,
            leader: location.leader.map_or(0, |node| node.0),
            nodes: location.nodes.iter().map(|node| node.0).collect(),
            ..Default::default()
        };
        Event::Located { info: &info.encode_to_vec() }.write(events);
    }

    fn count(&self, events: &mut Vec<u8>) {
        let stats = self.machine.stats();
        let (queued_calls, calls_in_flight) = (stats.queued_calls as u64, stats.calls_in_flight as u64);
        Event::Counted {
            reconnects: stats.reconnects,
            retries: stats.retries,
            queued_calls,
            calls_in_flight,
        }
        .write(events);
    }

    fn record_stop(&mut self, events: &mut Vec<u8>) {
        if let Some(recorder) = &mut self.recorder {
            recorder.stop(self.now, events);
        }
    }

    /// Acts on all of the machine's outputs.
    fn drain(&mut self, events: &mut Vec<u8>) {
        while let Some(output) = self.machine.poll_output() {
            let own = match &mut self.turns {
                Some(turns) => turns.claim(&mut self.machine, self.now, output),
                None => Some(output),
            };
            let Some(output) = own else { continue };
            match output {
                Output::Ended(id, ending) => self.end_call(id, ending, events),
                Output::Readable(id) => self.readable.push(id),
                Output::Tailed(id) => self.report_tail(id, events),
                Output::Transmit(id) => self.sockets.set_pending(id),
                Output::Connect { connection, address } => self.sockets.connect(connection, &address, events),
                Output::Disconnect(id) => self.sockets.disconnect(id, events),
                Output::Lent(id) if !self.members.contains(&id) => {}
                Output::Lent(id) => match self.machine.dismissal(id) {
                    Some(error) => {
                        Event::Dismissed { member: id.0, error: &error.encode_to_vec() }.write(events);
                        self.leave(id, events);
                    }
                    None => Event::Lendable { member: id.0 }.write(events),
                },
                Output::TokenWanted => Event::TokenWanted.write(events),
                Output::Closed => self.has_just_closed = true,
            }
        }
    }

    fn end_call(&mut self, id: CallId, ending: Ending, events: &mut Vec<u8>) {
        let expected = self.calls.remove(&id).expect("a call ends once");
        if let Some(recorder) = &mut self.recorder {
            recorder.end(self.now, id, &ending, events);
        }
        self.report_stored(id, events);
        let is_fetch = self.fetches.remove(&id);
        match ending {
            _ if matches!(expected, Expected::Nothing) => {}
            Ending::Done(Ok(mut reply)) => {
                if is_fetch {
                    translate::write_items(&mut reply, events);
                }
                write_reply(id.0, expected, reply, events)
            }
            Ending::Attached(Ok((hold, held))) => {
                self.holds.insert(hold, Holding::new(&held, false));
                Event::Attached { call: id.0, hold: hold.0, held: &wire_held(held).encode_to_vec() }
                    .write(events);
            }
            Ending::Done(Err(failure)) | Ending::Attached(Err(failure)) => {
                write_failure(id.0, failure, events)
            }
        }
    }
}

fn commit(life: u64, seq: u64) -> wire::Call {
    wire::Call { kind: Some(Kind::Commit(Position { life, seq })), ..Default::default() }
}

fn channel_of(topic: &[u8], name: &[u8]) -> Channel {
    translate::channel(Bytes::copy_from_slice(topic), Bytes::copy_from_slice(name), Bytes::new())
}
