//! Which pages may use streams through a browser.
//!
//! A token is never sent unasked, as a cookie is, so where tokens are needed any page may try. Where they are not,
//! reaching the node is all the right that there is, and a page of another site must not borrow that from its visitor.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use runnel_client::{Code, Error};

use super::METHODS;
use crate::{Config, Problem};

/// A stream that is opened as a page has an origin of its own and runs nothing, whatever its content type.
const POLICY: HeaderValue = HeaderValue::from_static("sandbox; default-src 'none'; frame-ancestors 'none'");
/// The star does not cover `Authorization`.
const REQUEST_HEADERS: &str = "*, authorization";
const PREFLIGHT_SECONDS: &str = "7200";
/// What a browser says it wants something for, where it would run that. The console trusts its own origin's code.
const CODE: [&str; 5] = ["script", "style", "worker", "sharedworker", "serviceworker"];
/// The headers in which browsers, new and old, say that nobody has asked for a page yet.
const PURPOSE: [&str; 3] = ["sec-purpose", "purpose", "x-moz"];

/// The origins that an operator has named, each such as `https://app.example.com`, or `*` for all.
#[derive(Clone, Debug, Default)]
pub struct Origins(Vec<String>);

impl Origins {
    /// Refuses what no browser would send, and which would so never match.
    pub fn new(mut named: Vec<String>) -> Result<Origins, String> {
        named.retain(|origin| !origin.is_empty());
        let is_origin = |text: &str| {
            text.split_once("://").is_some_and(|(_, host)| !host.contains(['/', '*', '?', '@']))
                && text.parse::<Uri>().is_ok()
        };
        match named.iter().find(|origin| *origin != "*" && !is_origin(origin)) {
            Some(bad) => {
                Err(format!("`{bad}` is not an origin; give one like https://app.example.com, or *"))
            }
            None => Ok(Origins(named)),
        }
    }

    fn allow(&self, origin: &str, has_tokens: bool) -> bool {
        (has_tokens && self.0.is_empty())
            || self.0.iter().any(|named| named == "*" || named.eq_ignore_ascii_case(origin))
            || is_loopback(origin)
    }
}

fn is_loopback(origin: &str) -> bool {
    origin.parse::<Uri>().ok().as_ref().and_then(Uri::host).is_some_and(|host| {
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

fn origin_of(url: &str) -> &str {
    url.match_indices('/').nth(2).map_or(url, |(path, _)| &url[..path])
}

/// Has `answer` answer a request that its origin may make, and tells the browser what the page may see.
pub async fn guard<F: Future<Output = Result<Response, Problem>>>(
    config: &Config,
    request: Request,
    answer: impl FnOnce(Request) -> F,
) -> Response {
    let verdict = judge(&config.origins, config.token_keys.is_some(), request.headers());
    let origin = request.headers().get(header::ORIGIN).filter(|_| verdict.is_ok()).cloned();
    let mut response = match verdict {
        // Without the origin in the answer, the browser does not go on.
        _ if request.method() == Method::OPTIONS => preflight(),
        Ok(()) => answer(request).await.into_response(),
        Err(why) => Problem::from(Error::new(Code::Forbidden, why)).into_response(),
    };
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_SECURITY_POLICY, POLICY);
    headers.append(header::VARY, HeaderValue::from_static("origin"));
    if let Some(origin) = origin {
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
    }
    response
}

/// A form's POST and an image's GET have no preflight, so to hide the answer is not enough: they are not done.
fn judge(origins: &Origins, has_tokens: bool, headers: &HeaderMap) -> Result<(), &'static str> {
    // A lookup would parse and hash each of these names, and most requests have few headers.
    let find = |name: &str| headers.iter().find(|(key, _)| key.as_str() == name);
    let text = |name| find(name).map(|(_, value)| value.to_str().unwrap_or(""));
    if text("sec-fetch-dest").is_some_and(|purpose| CODE.contains(&purpose)) {
        return Err("a stream can't be loaded as code");
    }
    // Any site can have a browser prefetch a URL, which it then reports as its own doing. A GET can take a hold.
    if PURPOSE.iter().any(|name| text(name).is_some_and(|purpose| purpose.contains("prefetch"))) {
        return Err("a stream can't be prefetched");
    }
    let is_allowed = match text("origin") {
        Some(origin) => origins.allow(origin, has_tokens),
        None if has_tokens => true,
        None => match text("sec-fetch-site") {
            Some(site) => matches!(site, "none" | "same-origin"),
            // A browser says that only to HTTPS and to what it knows for loopback, which 0.0.0.0 is not. A page can
            // hide the referrer, but can't change it or the agent without naming its origin.
            None if text("user-agent").is_some_and(|agent| agent.starts_with("Mozilla/")) => {
                text("referer").is_some_and(|page| origins.allow(origin_of(page), has_tokens))
            }
            None => true,
        },
    };
    is_allowed.then_some(()).ok_or("pages of that origin may not use this node; name it in --http-origins")
}

fn preflight() -> Response {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_METHODS, METHODS),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, REQUEST_HEADERS),
        (header::ACCESS_CONTROL_MAX_AGE, PREFLIGHT_SECONDS),
    ];
    (StatusCode::NO_CONTENT, headers).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefetch_is_refused_although_the_browser_calls_it_its_own() {
        let mut headers = HeaderMap::new();
        headers.insert("sec-fetch-site", HeaderValue::from_static("none"));
        assert!(judge(&Origins::default(), false, &headers).is_ok());
        for (name, value) in
            [("sec-purpose", "prefetch;prerender"), ("purpose", "prefetch"), ("x-moz", "prefetch")]
        {
            let mut headers = headers.clone();
            headers.insert(name, HeaderValue::from_static(value));
            assert!(judge(&Origins::default(), false, &headers).is_err(), "{name}");
        }
    }
}
