//! Threads that store a transfer's chunks while the next ones are checked. They exist only while that is due.

use std::sync::Arc;
use std::thread::Scope;

use runnel_model::budget::Task;
use runnel_model::storage::Done;
use runnel_store::{Error, Store};

use super::{Worker, spawn};

/// One writes messages while the other writes the index.
const MAX_THREADS: usize = 2;

/// Each thread has a copy of the `Arc`, by which they are counted.
#[derive(Default)]
pub(super) struct ImportCommitters(Arc<()>);

impl ImportCommitters {
    /// Call after each import.
    pub fn tend<'scope>(
        &self,
        scope: &'scope Scope<'scope, '_>,
        worker: &Worker<impl Fn(Result<Done, Error>) + Clone + Send + 'scope>,
    ) {
        if Arc::strong_count(&self.0) > MAX_THREADS || !worker.store.has_imports_to_commit() {
            return;
        }
        let (worker, counted) = (worker.clone(), Arc::clone(&self.0));
        let commit =
            |store: &Store, _: &mut Vec<Done>| store.commit_imports().map(|()| store.has_imports_to_commit());
        // If the system allows no further thread, imports only get slower.
        _ = spawn(scope, "import", move || {
            while worker.background.run(Task::Import, || worker.step(None, commit)) {}
            drop(counted);
        });
    }
}
