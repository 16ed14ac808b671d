//! Where a client gets its access tokens.

use std::fmt::{self, Display};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

/// A provider that takes longer has failed, and is asked again.
const PATIENCE: Duration = Duration::from_secs(10);

type Asking = Pin<Box<dyn Future<Output = Result<String, String>> + Send>>;

#[derive(Clone)]
pub(super) struct Provider(Arc<dyn Fn() -> Asking + Send + Sync>);

impl Provider {
    pub fn new<F, E>(provide: impl Fn() -> F + Send + Sync + 'static) -> Provider
    where
        F: Future<Output = Result<String, E>> + Send + 'static,
        E: Display,
    {
        Provider(Arc::new(move || -> Asking {
            let asking = provide();
            Box::pin(async move { asking.await.map_err(|error| error.to_string()) })
        }))
    }

    pub async fn ask(self) -> Result<String, String> {
        // In a task of its own, so that even a panic is an answer.
        let asking = tokio::spawn(async move { tokio::time::timeout(PATIENCE, self.0()).await });
        match asking.await {
            Ok(Ok(token)) => token.map(|token| token.trim().to_owned()),
            Ok(Err(_)) => Err(format!("it did not answer in {PATIENCE:?}")),
            Err(_) => Err("it panicked".into()),
        }
    }
}

impl fmt::Debug for Provider {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Provider")
    }
}
