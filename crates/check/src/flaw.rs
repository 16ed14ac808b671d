//! Why a history, or one channel of it, can't be judged.

use crate::history::Event;

/// A breach of the rules of recording, after which any verdict might be a false alarm.
pub struct Flaw<'a> {
    pub what: &'static str,
    pub events: Vec<&'a Event>,
}
