//! The console: a page, and the JSON that it shows.
//!
//! A browser never causes a call of its own. It is given what this node's one [`Poller`] has seen, which asks the
//! cluster at its own pace, and only while somebody is looking.

mod alarms;
mod channels;
mod health;
mod history;
mod lagging;
mod pace;
mod page;
mod poller;
mod recent;
mod shapes;
mod turns;

use axum::Router;
use axum::extract::State;
use axum::routing::{get, post};

pub use page::files;
pub use poller::Pollers;

use crate::Problem;
use shapes::Written;

pub fn api(pollers: Pollers) -> Router {
    Router::new()
        .route("/api/cluster", get(cluster))
        .route("/api/search", get(channels::search))
        .route("/api/channel", get(channels::inspect))
        .route("/api/messages", get(channels::read))
        .route("/api/turns", get(turns::read))
        .route("/api/suspend", post(channels::suspend))
        .route("/api/resume", post(channels::resume))
        .route("/api/skip", post(channels::skip))
        .with_state(pollers)
}

async fn cluster(State(pollers): State<Pollers>) -> Result<Written, Problem> {
    Ok(pollers.visit()?.picture().await?.written.clone())
}
