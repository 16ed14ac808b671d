//! Compresses large answers for callers that accept gzip.
//!
//! An answer is compressed whole before any of it is written. The listener then counts all that a slow caller keeps, which
//! it could not if an encoder held the rest.

use std::io::Write;

use axum::body::{Body, HttpBody};
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::Response;
use flate2::Compression;
use flate2::write::GzEncoder;

use super::headers;

/// A smaller answer takes only a few packets as it is.
const MIN_BYTES: u64 = 4 << 10;
/// Other requests get their turns after each such part.
const STEP_BYTES: usize = 64 << 10;
/// Level 1 has only fixed codes, and makes JSON half as large again for little gain in time.
const LEVEL: Compression = Compression::new(2);

/// Leaves alone an answer that is still growing, as a live read's is.
pub async fn compress(request: &HeaderMap, mut response: Response) -> Response {
    let is_large = response.size_hint().exact().is_some_and(|bytes| bytes >= MIN_BYTES);
    if !is_large || !is_text(response.headers()) {
        return response;
    }
    response.headers_mut().append(header::VARY, HeaderValue::from_static("accept-encoding"));
    if !accepts_gzip(request) {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let plain = axum::body::to_bytes(body, usize::MAX).await.expect("the body is in memory");
    let mut encoder = GzEncoder::new(Vec::new(), LEVEL);
    for (index, part) in plain.chunks(STEP_BYTES).enumerate() {
        if index > 0 {
            tokio::task::yield_now().await;
        }
        encoder.write_all(part).expect("a vector takes anything");
    }
    head.headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    // A strong tag would promise the same bytes as those of the plain answer.
    if let Some(tag) = head.headers.get(header::ETAG).and_then(|tag| tag.to_str().ok()) {
        head.headers.insert(header::ETAG, headers::value(format!("W/{tag}")));
    }
    Response::from_parts(head, Body::from(encoder.finish().expect("a vector takes anything")))
}

/// Sound, pictures and unknown bytes are usually compressed already.
fn is_text(answer: &HeaderMap) -> bool {
    let content_type = answer.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let essence = headers::essence(content_type.unwrap_or("")).to_ascii_lowercase();
    essence.starts_with("text/") || essence.ends_with("json") || essence.ends_with("xml")
}

fn accepts_gzip(request: &HeaderMap) -> bool {
    let lists = request.get_all(header::ACCEPT_ENCODING).into_iter().filter_map(|list| list.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|item| {
        let (coding, weight) = item.split_once(';').unwrap_or((item, "q=1"));
        let weight = weight.split_once('=').and_then(|(_, number)| number.trim().parse::<f32>().ok());
        coding.trim().eq_ignore_ascii_case("gzip") && weight > Some(0.0)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gzip_must_be_named_with_a_weight_above_zero() {
        let accepts =
            |list| accepts_gzip(&HeaderMap::from_iter([(header::ACCEPT_ENCODING, headers::value(list))]));
        assert!(["gzip", "br, GZIP ;q=0.5", "deflate,gzip; q=1.0"].into_iter().all(accepts));
        assert!(!["", "identity", "br", "gzip;q=0", "gzip; q=0.000", "gzipped"].into_iter().any(accepts));
    }
}
