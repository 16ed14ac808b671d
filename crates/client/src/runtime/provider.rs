//! Where a client gets its access tokens.

use std::fmt::{self, Display};
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use super::client::Builder;
use crate::protocol::{Access, Secret};

/// A provider that takes longer has failed, and is asked again.
const PATIENCE: Duration = Duration::from_secs(10);

type Asking = Pin<Box<dyn Future<Output = Result<String, String>> + Send>>;

#[derive(Clone)]
pub(super) struct Provider(Arc<dyn Fn() -> Asking + Send + Sync>);

impl Provider {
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

impl Builder {
    /// The access token to show. When it expires, calls and holds end with `TOKEN_EXPIRED`.
    pub fn token(mut self, token: impl AsRef<str>) -> Builder {
        (self.config.access, self.provider) = (Access::Token(Secret(token.as_ref().trim().into())), None);
        self
    }

    /// Gets access tokens from `provide`: at the start, when half of a token's time is left, and after a
    /// refusal. Holds go on through a renewal as long as the subject stays the same.
    pub fn token_provider<F, E>(mut self, provide: impl Fn() -> F + Send + Sync + 'static) -> Builder
    where
        F: Future<Output = Result<String, E>> + Send + 'static,
        E: Display,
    {
        let ask = move || -> Asking {
            let asking = provide();
            Box::pin(async move { asking.await.map_err(|error| error.to_string()) })
        };
        (self.config.access, self.provider) = (Access::Provider, Some(Provider(Arc::new(ask))));
        self
    }

    /// A [provider](Self::token_provider) that reads a file, which something else keeps fresh.
    pub fn token_file(self, path: impl Into<PathBuf>) -> Builder {
        let path = path.into();
        self.token_provider(move || {
            let path = path.clone();
            async move {
                tokio::fs::read_to_string(&path).await.map_err(|error| format!("{}: {error}", path.display()))
            }
        })
    }

    /// For a connection that is made once.
    pub(super) async fn present_token(&self) -> Result<String, String> {
        match (&self.provider, &self.config.access) {
            (Some(provider), _) => provider.clone().ask().await,
            (None, Access::Token(token)) => Ok(token.0.clone()),
            (None, Access::Provider) => unreachable!("the two are set together"),
        }
    }
}
