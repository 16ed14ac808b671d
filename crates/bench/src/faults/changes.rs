//! The changes of members that are planned or under way, and what each waits for. `operator` carries them out.

use std::collections::VecDeque;

use rand::SeedableRng;
use rand::rngs::StdRng;
use runnel_client::NodeId;

use super::errand::Errand;
use super::placement::Moves;
use crate::scenario::{Fault, FaultKind};
use crate::time::Moment;

/// What a change waits for next.
#[derive(Debug)]
pub enum Step {
    Admission,
    Command(Errand),
    /// That moment, or the end of the measured time.
    Time(Moment),
    Emptiness,
    /// A command that is repeated after it has taken effect is refused, so the description decides.
    Removal(Errand),
    /// A node that has been removed must end by itself.
    Exit,
}

#[derive(Debug)]
pub struct Change {
    pub node: NodeId,
    pub kind: FaultKind,
    pub steps: VecDeque<Step>,
}

pub struct Changes {
    pub planned: Vec<Fault>,
    pub under_way: Vec<Change>,
    /// Its own, so that the faults draw the same numbers with changes as without.
    pub random: StdRng,
    pub next_look: Moment,
    pub moves: Moves,
}

impl Changes {
    pub fn new(planned: Vec<Fault>, seed: u64, moves: Moves) -> Changes {
        Changes {
            planned,
            under_way: vec![],
            random: StdRng::seed_from_u64(!seed),
            next_look: Moment(0),
            moves,
        }
    }

    /// What the oldest unfinished change waits for.
    pub fn unfinished(&self) -> Option<String> {
        let Change { node, kind, steps } = self.under_way.first()?;
        let why = match steps.front()? {
            Step::Admission => "it has not been admitted".into(),
            Step::Command(errand) | Step::Removal(errand) => errand.trouble(),
            Step::Time(_) => "its time is not up".into(),
            Step::Emptiness => "it has not been emptied".into(),
            Step::Exit => "it has been removed, and still runs".into(),
        };
        Some(format!("{} of node {node}: {why}", kind.name()))
    }

    pub fn of(&self, node: NodeId) -> Option<&Change> {
        self.under_way.iter().find(|change| change.node == node)
    }

    /// Such a node must not lose its disk, or it might come back as a new member.
    pub fn is_removing(&self, node: NodeId) -> bool {
        self.of(node).is_some_and(|change| change.kind == FaultKind::Remove)
    }

    pub fn expects_exit(&self, node: NodeId) -> bool {
        self.of(node)
            .is_some_and(|change| matches!(change.steps.front(), Some(Step::Removal(_) | Step::Exit)))
    }

    /// How many destroyed nodes the cluster may still be counting on.
    pub fn destroyed(&self) -> usize {
        self.under_way.iter().filter(|change| change.kind == FaultKind::Destroy).count()
    }
}
