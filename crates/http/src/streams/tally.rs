//! How requests for streams have been answered, for the metrics.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::http::StatusCode;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct Tally(Arc<Mutex<BTreeMap<u16, u64>>>);

impl Tally {
    pub fn count(&self, status: StatusCode) {
        *self.0.lock().entry(status.as_u16()).or_default() += 1;
    }

    pub fn by_status(&self) -> BTreeMap<u16, u64> {
        self.0.lock().clone()
    }
}
