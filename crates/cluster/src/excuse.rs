//! How a node can restart while half of its disk witnesses are down.
//!
//! Any half of a node's witnesses can record its writes, so a node that starts must hear from more than half. When
//! exactly half have been absent for a while, the node *excuses* them: it stops counting a record that only they
//! hold, and in return it may start on the word of the other half. Only the node's own disk knows of this.
//!
//! A copy of the disk keeps whatever excuse it had. So each step that relies on an earlier one waits until the
//! witnesses have recorded a watermark from after that one, which exposes every older copy:
//!
//! ```text
//! no excuse ──half absent──▶ Pledged ──recorded──▶ Granted ──one is back──▶ Recalled ──recorded──▶ no excuse
//!     ▲                         │
//!     └───────one is back───────┘
//! ```

use runnel_model::notes::ExcuseNote;
use runnel_model::storage::Mark;
use runnel_proto::NodeId;

/// The witnesses that a node has excused, if any, and how far it has got with that.
#[derive(Clone, Debug, Default)]
pub struct Excuse {
    /// In every stage, a watermark that only these have recorded does not count as witnessed.
    pub witnesses: Vec<NodeId>,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Stage {
    #[default]
    None,
    /// Copies from before this watermark would still count the absent witnesses, so no start may rely on the pledge.
    Pledged(Mark),
    /// The disk may start without the excused witnesses.
    Granted,
    /// The disk was found between two stages at a start. A copy of it may have been granted the excuse.
    Interrupted,
    /// Copies from before this watermark could still start without the excused witnesses, so the pledge still binds.
    Recalled(Mark),
}

impl Excuse {
    pub fn from_note(note: ExcuseNote) -> Excuse {
        let stage = match note {
            _ if note.witnesses.is_empty() => Stage::None,
            ExcuseNote { is_granted: true, .. } => Stage::Granted,
            ExcuseNote { is_granted: false, .. } => Stage::Interrupted,
        };
        Excuse { witnesses: note.witnesses.into_iter().map(NodeId).collect(), stage }
    }

    pub fn to_note(&self) -> ExcuseNote {
        let witnesses = self.witnesses.iter().map(|node| node.0).collect();
        ExcuseNote { witnesses, is_granted: self.stage == Stage::Granted }
    }

    /// Whether the witnesses that `is_among` picks from `set` are just its excused half.
    ///
    /// The excuse has no effect on a set of which it does not name exactly half, as after a change of witnesses.
    pub fn covers(&self, set: &[NodeId], is_among: impl Fn(NodeId) -> bool) -> bool {
        let is_excused = |node: &NodeId| self.witnesses.contains(node);
        self.stage != Stage::None
            && 2 * set.iter().filter(|node| is_excused(node)).count() == set.len()
            && set.iter().all(|node| is_excused(node) == is_among(*node))
    }
}
