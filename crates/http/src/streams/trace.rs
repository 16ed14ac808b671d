//! Passes a request's [W3C trace context](https://www.w3.org/TR/trace-context/) on to whoever handles its messages.
//!
//! Proxies and tracing libraries add these headers without the application's knowledge. So they never make an append
//! fail: a context that is malformed, or that does not fit within the limits and quotas, is left out.

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use runnel_client::limits::{MAX_APPEND_BYTES, append_bytes, message_bytes};
use runnel_client::{Append, Bytes, Header};

use super::body::Received;

const PARENT: HeaderName = HeaderName::from_static("traceparent");
const STATE: HeaderName = HeaderName::from_static("tracestate");
/// The standard asks that this much of a `tracestate` is passed on.
const MAX_BYTES: usize = 512;
/// Every message stores a copy of the context. All copies may take this, and so many times the body besides.
const FREE_BYTES: usize = 64 << 10;
const MAX_GROWTH: usize = 4;
/// About how much memory one header of one message takes, with the copies that are kept for another try.
const HEADER_COST: usize = 3 * (size_of::<Header>() + 16);

/// An append, with its request's trace context and without.
pub struct Traced {
    traced: Option<Append>,
    plain: Append,
}

impl Traced {
    pub fn plain(plain: Append) -> Traced {
        Traced { traced: None, plain }
    }

    /// `uploaded_bytes` is how much of the body the append is made of.
    pub fn new(request: &HeaderMap, body: &mut Received<'_>, uploaded_bytes: usize, plain: Append) -> Traced {
        let (context, count) = (context(request), plain.messages.len());
        let bytes = count * message_bytes(&[], &context);
        let fits = bytes != 0
            && bytes <= FREE_BYTES + MAX_GROWTH * uploaded_bytes
            && append_bytes(&plain.messages) + bytes <= MAX_APPEND_BYTES
            && body.make_room_for_bytes(bytes + count * context.len() * HEADER_COST).is_ok();
        let mut traced = fits.then(|| plain.clone());
        for message in traced.iter_mut().flat_map(|traced| &mut traced.messages) {
            // A message that brings a context of its own keeps that.
            if !message.headers.iter().any(|header| PARENT == header.name.as_str()) {
                message.headers.extend_from_slice(&context);
            }
        }
        Traced { traced, plain }
    }

    pub fn has_context(&self) -> bool {
        self.traced.is_some()
    }

    /// The append with the context, if it has one and that is wanted, or else without.
    pub fn form(&self, wants_context: bool) -> &Append {
        self.traced.as_ref().filter(|_| wants_context).unwrap_or(&self.plain)
    }
}

/// The message headers for a request's trace context. There are none unless it has one valid `traceparent`.
fn context(request: &HeaderMap) -> Vec<Header> {
    let values = |name| request.get_all(name).into_iter().map(HeaderValue::as_bytes).collect::<Vec<_>>();
    let header =
        |name: HeaderName, value| Header { name: name.as_str().into(), value: Bytes::copy_from_slice(value) };
    let state = values(STATE).join(&b',');
    match values(PARENT)[..] {
        [parent] if is_valid_parent(parent) => {
            let has_state = (1..=MAX_BYTES).contains(&state.len());
            [header(PARENT, parent)].into_iter().chain(has_state.then(|| header(STATE, &state))).collect()
        }
        _ => Vec::new(),
    }
}

fn is_valid_parent(value: &[u8]) -> bool {
    let parts: Vec<_> = value.splitn(5, |&byte| byte == b'-').collect();
    let [version, trace, span, flags, ref more @ ..] = parts[..] else { return false };
    let is_hex = |part: &[u8], digits| {
        part.len() == digits && part.iter().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'))
    };
    let is_id = |part: &[u8], digits| is_hex(part, digits) && part.iter().any(|&digit| digit != b'0');
    // Later versions of the standard may add fields.
    let is_known_form = version != b"ff" && (more.is_empty() || version != b"00");
    value.len() <= MAX_BYTES
        && is_hex(version, 2)
        && is_known_form
        && is_id(trace, 32)
        && is_id(span, 16)
        && is_hex(flags, 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_well_formed_parent_is_valid() {
        let (trace, span) = ("4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7");
        for good in [format!("00-{trace}-{span}-01"), format!("01-{trace}-{span}-00-more-fields")] {
            assert!(is_valid_parent(good.as_bytes()), "{good}");
        }
        for bad in [
            String::new(),
            format!("00-{trace}-{span}"),
            format!("00-{trace}-{span}-01-more"),
            format!("ff-{trace}-{span}-01"),
            format!("00-{}-{span}-01", trace.to_uppercase()),
            format!("00-{:032}-{span}-01", 0),
            format!("00-{trace}-{:016}-01", 0),
            format!("01-{trace}-{span}-01-{:MAX_BYTES$}", ""),
        ] {
            assert!(!is_valid_parent(bad.as_bytes()), "{bad}");
        }
    }
}
