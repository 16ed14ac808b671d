//! The other nodes: what each has last said, and what waits to be sent to it.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_proto::{NodeId, frame};

use super::Reading;
use crate::config::Instant;
use crate::peer::{Health, Item, Kind, Moment, Moved, Usage};
use crate::storage::Mark;

#[derive(Default)]
pub struct Peer {
    /// When its last beat came. Cleared when its connection breaks.
    pub heard_at: Option<Instant>,
    /// From that beat.
    pub sent: Moment,
    /// The last reading of its wall clock that came without delay.
    pub wall: Option<Reading>,
    /// The latest run in which it has been heard to serve.
    pub run: u64,
    pub health: Health,
    pub cluster_version: u64,
    pub witnessed_version: u64,
    pub moved: Vec<Moved>,
    pub sums: Vec<Usage>,
    pub asks_about: Vec<u32>,
    /// It asks for beats, and for frequent ones.
    pub needs_beats: bool,
    pub wants_beats: bool,
    /// Since when it has been there and willing to lead without a break.
    pub fit_since: Option<Instant>,
    /// This node must hear from it now and then, or depends on it.
    pub needed: bool,
    pub close: bool,
    pub beat_due: Instant,
    pub cluster_sent_at: Option<Instant>,
    told: Mark,
    out: frame::Writer,
}

impl Peer {
    pub fn heard_within(&self, now: Instant, span: Duration) -> bool {
        self.heard_at.is_some_and(|at| now < at + span)
    }
}

#[derive(Default)]
pub struct Peers {
    pub all: BTreeMap<NodeId, Peer>,
    /// This node's durable mark, once it has begun a run.
    pub mark: Mark,
    /// Some beat may be due.
    pub check_beats: bool,
    with_output: Vec<NodeId>,
}

impl Peers {
    /// Has a beat sent to a peer at the end of this turn.
    pub fn beat_soon(&mut self, to: NodeId) {
        if let Some(peer) = self.all.get_mut(&to) {
            peer.beat_due = Instant::ZERO;
            self.check_beats = true;
        }
    }

    pub fn send(&mut self, to: NodeId, kind: Kind) {
        self.tell_mark(to);
        self.push(to, kind);
    }

    /// Tells a node how far this disk has got, unless it knows. Whoever gets a confirmation is thus a
    /// witness to the write behind it.
    pub fn tell_mark(&mut self, to: NodeId) {
        if std::mem::replace(&mut self.all.entry(to).or_default().told, self.mark) != self.mark {
            self.push(to, Kind::Mark(self.mark));
        }
    }

    fn push(&mut self, to: NodeId, kind: Kind) {
        let out = &mut self.all.entry(to).or_default().out;
        if out.is_empty() {
            self.with_output.push(to);
        }
        out.push(&Item { kind: Some(kind) });
    }

    pub fn poll(&mut self) -> Option<(NodeId, Vec<u8>)> {
        let mut waiting = std::iter::from_fn(|| self.with_output.pop());
        waiting.find_map(|node| Some((node, self.all.get_mut(&node)?.out.take())))
    }
}
