//! Collects the warnings that the machine logs, so that the host can pass them to its own logger.

use std::sync::{Arc, Mutex};

use tracing::dispatcher::{self, DefaultGuard};
use tracing::field::Field;
use tracing::{Dispatch, Level, Metadata, span};

pub(crate) struct Warnings {
    collector: Arc<Collector>,
    dispatch: Dispatch,
}

impl Default for Warnings {
    fn default() -> Warnings {
        let collector = Arc::new(Collector::default());
        Warnings { dispatch: Dispatch::new(collector.clone()), collector }
    }
}

impl Warnings {
    /// Collects this thread's warnings until the guard is dropped.
    pub fn listen(&self) -> DefaultGuard {
        dispatcher::set_default(&self.dispatch)
    }

    pub fn take(&self) -> Vec<String> {
        std::mem::take(&mut self.collector.0.lock().expect("nothing panics under this lock"))
    }
}

#[derive(Default)]
struct Collector(Mutex<Vec<String>>);

impl tracing::Subscriber for Collector {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.is_event() && *metadata.level() <= Level::WARN
    }

    fn event(&self, event: &tracing::Event) {
        event.record(&mut |field: &Field, value: &dyn std::fmt::Debug| {
            if field.name() == "message" {
                self.0.lock().expect("nothing panics under this lock").push(format!("{value:?}"));
            }
        });
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
