//! The runs that were completed between two checkpoints.

use std::sync::{Arc, Mutex};

use runnel_model::channel::Run;
use runnel_model::ids::Map;
use runnel_model::prefetch::prefetch_ahead;
use runnel_proto::Position;

/// A run is large, so it is written once and never moved. Each has the position of its last message.
#[derive(Default)]
pub struct Runs {
    growing: Vec<(Position, Run)>,
    /// All of them, once they have been [taken](Runs::take). The checkpoint shares this.
    taken: Option<Arc<Vec<(Position, Run)>>>,
    /// The places of the first so many. Live delivery needs none, so the rest are added only by a lookup.
    places: Mutex<Places>,
}

#[derive(Default)]
struct Places {
    by_end: Map<Position, u32>,
    count: usize,
}

impl Runs {
    #[inline(always)]
    pub fn insert(&mut self, end: Position, run: Run) {
        self.growing.push((end, run));
        prefetch_ahead(&self.growing, 1);
    }

    fn list(&self) -> &[(Position, Run)] {
        self.taken.as_deref().unwrap_or(&self.growing)
    }

    /// The run whose last message is at `end`.
    pub fn get(&self, end: Position) -> Option<&Run> {
        let (list, mut places) = (self.list(), self.places.lock().expect("a panic ends the node"));
        let known = std::mem::replace(&mut places.count, list.len());
        places.by_end.extend(list[known..].iter().map(|(end, _)| *end).zip(known as u32..));
        places.by_end.get(&end).map(|&place| &list[place as usize].1)
    }

    pub fn count(&self) -> usize {
        self.list().len()
    }

    /// Those that have been [taken](Runs::take).
    pub fn share(&self) -> Arc<Vec<(Position, Run)>> {
        self.taken.clone().expect("only runs that have been taken are shared")
    }

    /// Leaves room for about as many again.
    pub fn take(&mut self) -> Runs {
        let growing = Vec::with_capacity(self.count() + self.count() / 4);
        let Runs { growing, places, .. } = std::mem::replace(self, Runs { growing, ..Runs::default() });
        Runs { growing: Vec::new(), taken: Some(Arc::new(growing)), places }
    }
}
