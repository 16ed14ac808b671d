//! Who may ask for what. No route takes a cookie, and only streams allow another origin, so a page of another site
//! has no rights through the browser of someone who has.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use runnel_auth::{Action, Scope};
use runnel_client::Code;
use runnel_node::audit::Act;
use tokio::sync::Semaphore;

use crate::audit::{self, Origin};
use crate::listener::Exchange;
use crate::{Config, Problem};

/// Nothing runs or is fetched but the server's own files, no text becomes markup, and no other page can frame one.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

/// Whoever has been let into the console.
#[derive(Clone)]
pub struct Operator {
    /// Of the token, where there are tokens.
    pub subject: Option<String>,
    address: Option<IpAddr>,
    config: Arc<Config>,
}

impl Operator {
    pub fn report(&self, act: Act) {
        let origin = Origin { subject: self.subject.as_deref(), address: self.address, via: "console" };
        audit::report(&self.config, origin, act, None);
    }
}

pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// For checking a signature. Anyone can forge one, so these queue by themselves, and not ahead of all other work.
pub async fn in_turn<T>(check: impl FnOnce() -> T) -> T {
    static TURNS: Semaphore = Semaphore::const_new(4);
    let _turn = TURNS.acquire().await;
    tokio::task::yield_now().await;
    check()
}

/// Every request is checked by itself, so a token that expires or loses its key ends on an open connection too.
pub async fn check_admin(
    State(config): State<Arc<Config>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (mut subject, mut verdict) = (None, Ok(()));
    if let Some(keys) = &config.token_keys {
        let token = bearer(request.headers()).unwrap_or("");
        verdict = in_turn(|| keys.verify(token)).await.and_then(|grants| {
            subject = Some(grants.subject.clone());
            grants.check(Action::Admin, Scope::Cluster)
        });
    }
    let address = request.extensions().get::<Arc<Exchange>>().expect("the listener adds it").address;
    audit::report_admin_route(&config, (subject.as_deref(), address), request.uri(), verdict.as_ref().err());
    verdict.map_err(|error| match error.code() {
        Code::TokenExpired => Problem::new(StatusCode::UNAUTHORIZED, error.message),
        _ => error.into(),
    })?;
    request.extensions_mut().insert(Operator { subject, address, config });
    Ok(next.run(request).await)
}

/// Any site can point a name of its own at this address, and its pages are then of the same origin as the server's.
/// Only the name in the request gives that away.
pub fn check_host(config: &Config, headers: &HeaderMap) -> Result<(), Problem> {
    let asked = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let host = asked.as_ref().map_or("", Authority::host);
    let is_known = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || config
            .hosts
            .iter()
            .map(String::as_str)
            .chain(["localhost"])
            .any(|own| own.eq_ignore_ascii_case(host));
    // A token stays with the origin that it was given to, so with tokens any name will do.
    if !is_known && config.token_keys.is_none() {
        let message =
            "this node does not go by that name; use its IP address, or start it with --http-hosts NAME";
        return Err(Problem::new(StatusCode::MISDIRECTED_REQUEST, message));
    }
    Ok(())
}

/// [`check_host`] as a layer.
pub async fn guard_host(
    State(config): State<Arc<Config>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    check_host(&config, request.headers())?;
    Ok(next.run(request).await)
}

/// A form or an image can't set a header, and another site's script may only once the server has agreed, which it
/// never does.
pub async fn check_console(
    State(config): State<Arc<Config>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if config.token_keys.is_some() && config.tls.is_none() {
        return Err(Problem::unavailable(
            "with tokens the console needs --tls, for its rights come from the node's certificate",
        ));
    }
    if !request.headers().contains_key("runnel-console") {
        return Err(Problem::new(
            StatusCode::FORBIDDEN,
            "the console's requests need the header `Runnel-Console: 1`",
        ));
    }
    if !request.method().is_safe() {
        crate::streams::allow_only_preconditions(request.headers(), &[])?;
    }
    Ok(next.run(request).await)
}

pub fn confine(mut response: Response) -> Response {
    const fn pair(name: &'static str, value: &'static str) -> (HeaderName, HeaderValue) {
        (HeaderName::from_static(name), HeaderValue::from_static(value))
    }
    // As a constant, their bytes are checked when this is compiled.
    const CONFINING: [(HeaderName, HeaderValue); 5] = [
        pair("content-security-policy", POLICY),
        pair("cross-origin-resource-policy", "same-origin"),
        pair("x-content-type-options", "nosniff"),
        pair("referrer-policy", "no-referrer"),
        pair("cache-control", "no-store"),
    ];
    for (name, value) in CONFINING {
        response.headers_mut().entry(name).or_insert(value);
    }
    response
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn other_work_does_not_wait_behind_signatures() {
        static CHECKED: AtomicUsize = AtomicUsize::new(0);
        let checks: Vec<_> =
            (0..1_000).map(|_| tokio::spawn(in_turn(|| CHECKED.fetch_add(1, Relaxed)))).collect();
        let before_probe = tokio::spawn(async { CHECKED.load(Relaxed) }).await.unwrap();
        assert!(before_probe < 100, "{before_probe}");
        futures_util::future::try_join_all(checks).await.unwrap();
    }
}
