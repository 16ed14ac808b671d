//! Which entries have been synced on which nodes, and so which calls may be acknowledged.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use runnel_check::history::Body;
use runnel_model::append::Append;
use runnel_model::command::{self, Action, Change, Command, Membership};
use runnel_model::ids::SessionId;
use runnel_model::message::{Address, Stored};
use runnel_model::storage::{EntryHeader, Log, Logged};
use runnel_proto::{NodeId, Position, ShardId, wire};

use super::Groups;
use crate::record;

/// A call, by its shard, its session and its number.
pub type CallKey = (ShardId, SessionId, u64);

/// A log that keeps a copy of what passes through it.
pub struct Tap<L> {
    pub log: L,
    pub appended: Vec<Logged>,
}

impl<L: Log> Log for Tap<L> {
    fn end_segment(&mut self) {
        self.log.end_segment();
    }

    fn leave_segment(&mut self, address: Address) {
        self.log.leave_segment(address);
    }

    fn append_entry(&mut self, header: EntryHeader, data: &[u8]) -> Address {
        let address = self.log.append_entry(header, data);
        self.appended.push(Logged::Entry(header, address, Bytes::copy_from_slice(data)));
        address
    }

    fn append_note(&mut self, note: &[u8]) -> Address {
        self.appended.push(Logged::Note(Bytes::copy_from_slice(note)));
        self.log.append_note(note)
    }
}

#[derive(Default)]
pub struct Copies {
    /// By shard, index and term: the data, and the nodes that have ever synced it.
    entries: HashMap<(ShardId, u64, u64), (Bytes, Vec<NodeId>)>,
    /// The term of each entry that some replica has written as committed.
    committed: HashMap<(ShardId, u64), u64>,
    calls: HashSet<CallKey>,
    bodies: HashSet<Body>,
    /// By channel, the last call that sets or lifts suspensions, after its term and index.
    last_pause: HashMap<Vec<u8>, ((u64, u64), CallKey)>,
    /// By channel, the term and index of the last append with the effect `wake`.
    last_wake: HashMap<Vec<u8>, (u64, u64)>,
}

impl Copies {
    pub fn synced(&mut self, node: NodeId, entries: Vec<(ShardId, EntryHeader, Bytes)>, groups: &Groups) {
        for (shard, header, data) in entries {
            self.add(node, shard, header, data, groups.is_lone(shard));
        }
    }

    /// The highest term, up to `limit`, in which a node has synced an entry at this index.
    pub fn highest_term(&self, node: NodeId, shard: ShardId, index: u64, limit: u64) -> Option<u64> {
        let has_synced = |&term: &u64| {
            self.entries.get(&(shard, index, term)).is_some_and(|(_, nodes)| nodes.contains(&node))
        };
        (1..=limit).rev().find(has_synced)
    }

    fn add(&mut self, node: NodeId, shard: ShardId, header: EntryHeader, data: Bytes, is_lone: bool) {
        let EntryHeader { index, term, commit, .. } = header;
        if commit == index {
            let first = *self.committed.entry((shard, index)).or_insert(term);
            assert_eq!(first, term, "shard {shard} has committed two entries at {index}");
        }
        let (first, nodes) = self.entries.entry((shard, index, term)).or_insert((data.clone(), Vec::new()));
        assert!(*first == data, "shard {shard} has two entries at {index} in term {term}");
        if !nodes.contains(&node) {
            nodes.push(node);
            if (nodes.len() == 2 || is_lone) && !header.membership {
                self.has_enough(shard, (term, index), &data);
            } else if (nodes.len() == 2 || is_lone)
                && let Ok(Membership::Split(split)) = Membership::decode(&data)
            {
                let inherited = self
                    .calls
                    .iter()
                    .filter(|call| call.0 == shard)
                    .map(|call| (split.child, call.1, call.2));
                self.calls.extend(Vec::from_iter(inherited));
            }
        }
    }

    fn has_enough(&mut self, shard: ShardId, place: (u64, u64), data: &Bytes) {
        for command in command::decode_entry(data).1 {
            let (origin, action) = match command.expect("a leader encoded it") {
                Command::Call(origin, action) => (origin, action),
                Command::Row(origin, _, message) => (origin, Action::Send(message)),
                Command::AppendRow(origin, _, append) => (origin, Action::Append(append)),
                _ => continue,
            };
            let call = (shard, origin.session, origin.number);
            self.calls.insert(call);
            match action {
                Action::Send(message) => self.has_message(message, data),
                Action::Append(append) => {
                    let append = Append::decode(append).expect("a leader encoded it");
                    append.messages().for_each(|message| self.has_message(message, data));
                    if let Some(wire::effects::Group::Wake(_)) =
                        append.effects.and_then(|(_, effects)| effects.group)
                    {
                        let last = self.last_wake.entry(append.key.name.to_vec()).or_default();
                        *last = place.max(*last);
                    }
                }
                Action::Change(
                    key,
                    ..,
                    Change::CommitAndSuspend { .. }
                    | Change::SuspendFor(_)
                    | Change::SuspendUntil(_)
                    | Change::Resume
                    | Change::Delete { .. },
                ) => {
                    let last = self.last_pause.entry(key.name.to_vec()).or_insert((place, call));
                    if place >= last.0 {
                        *last = (place, call);
                    }
                }
                _ => {}
            }
        }
    }

    fn has_message(&mut self, message: &[u8], data: &Bytes) {
        let message = Stored::decode(message).and_then(|sent| sent.to_wire(Position::START, data));
        let message = message.expect("a leader encoded it");
        self.bodies.insert(record::body(&message.body, &message.headers));
    }

    pub fn assert_call(&self, call: CallKey) {
        assert!(self.calls.contains(&call), "a call was acknowledged before it was durable: {call:?}");
    }

    pub fn assert_message(&self, message: &wire::Message) {
        let is_durable = self.bodies.contains(&record::body(&message.body, &message.headers));
        assert!(is_durable, "a message was given out that is not durable: {:?}", message.position);
    }

    /// Whether a `wake` has come after the channel's last suspension.
    pub fn is_woken(&self, channel: &[u8]) -> bool {
        self.last_wake.get(channel) >= self.last_pause.get(channel).map(|(place, _)| place)
    }

    /// Whether no later call can have lifted or replaced a suspension.
    pub fn is_last_pause(&self, channel: &[u8], call: CallKey) -> bool {
        self.last_pause.get(channel).is_some_and(|(_, last)| *last == call)
    }
}
