//! Single appends, from one thread for each core. The threads share no queue, timer or connection, so none waits for another.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use crate::{BODY, IN_FLIGHT, Load, Pool, body};

pub struct Lane {
    runtime: Runtime,
    pool: Arc<Pool>,
}

impl Lane {
    pub fn all(nodes: usize) -> Vec<Lane> {
        let count = std::thread::available_parallelism().map_or(1, usize::from);
        let lane = |_| Lane {
            runtime: Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap(),
            pool: Arc::new(Pool::new(nodes, IN_FLIGHT / count)),
        };
        (0..count).map(lane).collect()
    }

    /// Begins each append when it is due, and gives how late that was. Each keeps a copy of `pending` until it has ended.
    pub fn offer(
        &self,
        load: Arc<Load>,
        ids: impl Iterator<Item = usize> + Send + 'static,
        due: impl Fn(usize) -> u64 + Send + 'static,
        pending: Arc<()>,
    ) -> JoinHandle<Vec<u64>> {
        let shared = Arc::new((load, self.pool.clone(), pending));
        self.runtime.spawn(async move {
            let (load, mut lags) = (&shared.0, Vec::new());
            for id in ids {
                if let early @ 1.. = due(id).saturating_sub(load.now()) {
                    tokio::time::sleep(Duration::from_nanos(early)).await;
                }
                lags.push(load.now().saturating_sub(due(id)));
                let shared = shared.clone();
                tokio::spawn(async move {
                    let (load, pool, _) = &*shared;
                    let stream = load.stream_of(id);
                    let route = format!("POST {}/s{stream}", load.prefix);
                    if load.request_at(pool, &route, stream, &body(id, BODY)).await.is_some() {
                        load.acked[id].store(load.now(), Relaxed);
                    }
                });
            }
            lags
        })
    }
}
