//! The runs that were completed between two checkpoints.

use std::sync::Arc;

use runnel_model::channel::Run;
use runnel_model::ids::Map;
use runnel_proto::Position;

/// A run is large, so it is written once and never moved. The checkpoint shares the list.
#[derive(Default)]
pub struct Runs {
    /// Each with the position of its last message.
    list: Arc<Vec<(Position, Run)>>,
    places: Map<Position, u32>,
}

impl Runs {
    pub fn insert(&mut self, end: Position, run: Run) {
        self.places.insert(end, self.list.len() as u32);
        Arc::make_mut(&mut self.list).push((end, run));
    }

    /// The run whose last message is at `end`.
    pub fn get(&self, end: Position) -> Option<&Run> {
        self.places.get(&end).map(|&place| &self.list[place as usize].1)
    }

    pub fn count(&self) -> usize {
        self.list.len()
    }

    pub fn share(&self) -> Arc<Vec<(Position, Run)>> {
        self.list.clone()
    }

    /// Leaves room for about as many again.
    pub fn take(&mut self) -> Runs {
        let room = self.count() + self.count() / 4;
        let places = Map::with_capacity_and_hasher(room, Default::default());
        std::mem::replace(self, Runs { list: Arc::new(Vec::with_capacity(room)), places })
    }
}
