//! How requests for streams have been answered, for the metrics.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct Tally(Arc<Mutex<BTreeMap<u16, u64>>>);

impl Tally {
    pub async fn count(State(tally): State<Tally>, response: Response) -> Response {
        *tally.0.lock().entry(response.status().as_u16()).or_default() += 1;
        response
    }

    pub fn by_status(&self) -> BTreeMap<u16, u64> {
        self.0.lock().clone()
    }
}
