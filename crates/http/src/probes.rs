//! `/healthz` and `/readyz`. Anyone may ask them, so they tell nothing but a word.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use runnel_client::{NodeState, NodeStatus};
use runnel_node::{Phase, Vitals};

use crate::Config;

/// An engine that is merely overloaded still takes many turns a second.
const STUCK: Duration = Duration::from_secs(10);
const STATUS_PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

pub const STATES: [&str; 6] = ["starting", "waiting", "catching_up", "serving", "stopping", "stuck"];

/// One of [`STATES`], and the node's status from after this call, if it gives one in time.
pub async fn look(vitals: &Vitals) -> (&'static str, Option<Arc<NodeStatus>>) {
    let asked = Instant::now();
    while asked.elapsed() < STATUS_PATIENCE {
        let state = match (vitals.phase(), vitals.status_since(asked)) {
            (Phase::Starting, _) => return ("starting", None),
            (Phase::Stopping, Some(status)) => ("stopping", Some(status)),
            (Phase::Running, Some(status)) => (word(status.state()), Some(status)),
            (_, None) => {
                tokio::time::sleep(POLL).await;
                continue;
            }
        };
        return state;
    }
    ("stuck", None)
}

pub fn word(state: NodeState) -> &'static str {
    match state {
        NodeState::Serving => "serving",
        NodeState::Waiting => "waiting",
        NodeState::CatchingUp => "catching_up",
    }
}

/// Fails only if a restart would help. A node that waits for others may be the witness that they wait for.
pub async fn health(State(config): State<Arc<Config>>) -> (StatusCode, &'static str) {
    match config.vitals.silence() < STUCK {
        true => (StatusCode::OK, "alive\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "stuck\n"),
    }
}

/// Speaks only for this node, so that a shard which is stuck cannot take every node out of a load balancer.
pub async fn readiness(State(config): State<Arc<Config>>) -> (StatusCode, String) {
    let (state, status) = look(&config.vitals).await;
    let is_ready = state != "stopping" && status.is_some_and(|status| status.is_ready);
    (if is_ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, format!("{state}\n"))
}
