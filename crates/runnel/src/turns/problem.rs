//! A request's body, and the answer if something is wrong. Both are as in the libraries' routes.

use axum::Json;
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use runnel_client::limits::MAX_MESSAGE_BYTES;
use runnel_client::{Code, Failure};
use serde_json::json;

use super::fields::Fields;

pub struct Problem(pub StatusCode, pub String);

impl Problem {
    pub fn bad_request(why: &str) -> Problem {
        Problem(StatusCode::BAD_REQUEST, why.into())
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Problem {
        let status = match failure.code() {
            Code::BadRequest | Code::BadName => StatusCode::BAD_REQUEST,
            Code::MessageTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Code::NotAvailable | Code::HoldLost => StatusCode::CONFLICT,
            // The browser then repeats the request with the same id.
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Problem(status, failure.to_string())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.0, Json(json!({ "detail": self.1 }))).into_response()
    }
}

pub async fn read_object(headers: &HeaderMap, body: Body) -> Result<Fields, Problem> {
    parse_object(&read_json(headers, body).await?)
}

pub fn parse_object(json: &str) -> Result<Fields, Problem> {
    serde_json::from_str(json).map_err(|_| Problem::bad_request("the body must be a JSON object"))
}

pub async fn read_json(headers: &HeaderMap, body: Body) -> Result<String, Problem> {
    // Another site's page cannot send this content type without permission, so it cannot use our cookies.
    let kind = headers.get(header::CONTENT_TYPE).and_then(|kind| kind.to_str().ok()?.split(';').next());
    if !kind.is_some_and(|kind| kind.trim().eq_ignore_ascii_case("application/json")) {
        return Err(Problem(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "the content type must be application/json".into(),
        ));
    }
    let too_large = |_| {
        Problem(StatusCode::PAYLOAD_TOO_LARGE, format!("the body may have {MAX_MESSAGE_BYTES} bytes at most"))
    };
    let bytes = axum::body::to_bytes(body, MAX_MESSAGE_BYTES).await.map_err(too_large)?;
    let text = str::from_utf8(&bytes).map_err(|_| Problem::bad_request("the body is not JSON in UTF-8"))?;
    Ok(text.strip_prefix('\u{feff}').unwrap_or(text).into())
}
