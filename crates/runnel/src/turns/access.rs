//! Asks the application whether a request may use a conversation.

use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, header};
use reqwest::Url;

use super::problem::Problem;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub enum Access {
    Everybody,
    DecidedBy(Url),
}

impl Access {
    pub fn parse(text: &str) -> anyhow::Result<Access> {
        if text == "everybody" {
            Ok(Access::Everybody)
        } else {
            super::parse_url(text).map(Access::DecidedBy)
        }
    }

    pub fn url(&self) -> Option<&Url> {
        match self {
            Access::Everybody => None,
            Access::DecidedBy(url) => Some(url),
        }
    }

    pub async fn check(
        &self,
        http: &reqwest::Client,
        headers: &HeaderMap,
        conversation: &str,
        action: &str,
    ) -> Result<(), Problem> {
        let Some(mut url) = self.url().cloned() else { return Ok(()) };
        url.query_pairs_mut().append_pair("conversation", conversation).append_pair("action", action);
        let mut request = http.get(url).timeout(TIMEOUT);
        for (name, value) in
            headers.iter().filter(|(name, _)| [header::AUTHORIZATION, header::COOKIE].contains(name))
        {
            request = request.header(name, value);
        }
        let trouble = match request.send().await.map(|response| response.status()) {
            // A 200 may be a login page, or a route that answers every path.
            Ok(StatusCode::NO_CONTENT) => return Ok(()),
            Ok(StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {
                let verb = if action == "reply" { "reply in" } else { "use" };
                return Err(Problem(StatusCode::FORBIDDEN, format!("you may not {verb} this conversation")));
            }
            Ok(status) => anyhow::anyhow!("it answered {status}, and not 204, 401 or 403"),
            Err(error) => error.without_url().into(),
        };
        tracing::error!(action, "the endpoint of --authorize has failed: {trouble:#}");
        Err(Problem(StatusCode::SERVICE_UNAVAILABLE, "access could not be checked".into()))
    }
}
