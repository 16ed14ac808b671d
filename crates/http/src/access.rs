//! Who may ask for what. No route takes a cookie or allows another origin, so a page of another site has no rights
//! through the browser of someone who has.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;

use crate::{Config, Problem};

/// Nothing runs or is fetched but the server's own files, no text becomes markup, and no other page can frame one.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

/// Any site can point a name of its own at this address, and its pages are then of the same origin as the server's.
/// Only the name in the request gives that away.
pub async fn check_host(
    State(config): State<Arc<Config>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let asked =
        request.headers().get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let host = asked.as_ref().map_or("", Authority::host);
    let is_known = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || config
            .hosts
            .iter()
            .map(String::as_str)
            .chain(["localhost"])
            .any(|own| own.eq_ignore_ascii_case(host));
    if !is_known {
        let message =
            "this node does not go by that name; use its IP address, or start it with --http-hosts NAME";
        return Err(Problem::new(StatusCode::MISDIRECTED_REQUEST, message));
    }
    Ok(next.run(request).await)
}

/// A form or an image can't set a header, and another site's script may only once the server has agreed, which it
/// never does.
pub async fn check_console(request: Request, next: Next) -> Result<Response, Problem> {
    if !request.headers().contains_key("runnel-console") {
        return Err(Problem::new(
            StatusCode::FORBIDDEN,
            "the console's requests need the header `Runnel-Console: 1`",
        ));
    }
    Ok(next.run(request).await)
}

pub async fn confine(mut response: Response) -> Response {
    for (name, value) in [
        ("content-security-policy", POLICY),
        ("cross-origin-resource-policy", "same-origin"),
        ("x-content-type-options", "nosniff"),
        ("referrer-policy", "no-referrer"),
        ("cache-control", "no-store"),
    ] {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}
