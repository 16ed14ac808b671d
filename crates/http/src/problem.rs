//! Why a request was not done, as the JSON that every route answers with then.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use runnel_client::{Code, Failure};
use serde_json::json;

#[derive(Clone, Debug)]
pub struct Problem(StatusCode, String);

impl Problem {
    pub fn new(status: StatusCode, message: impl Into<String>) -> Problem {
        Problem(status, message.into())
    }

    pub fn unavailable(message: impl Into<String>) -> Problem {
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Problem {
        let status = match (&failure, failure.error().code()) {
            (Failure::Unknown(_), _) => StatusCode::GATEWAY_TIMEOUT,
            (_, Code::BadRequest | Code::BadName) => StatusCode::BAD_REQUEST,
            (_, Code::UnknownTopic | Code::UnknownGroup | Code::NoSuchChannel | Code::NotHeld) => {
                StatusCode::NOT_FOUND
            }
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Problem(status, failure.to_string())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = (self.0, Json(json!({ "error": self.1 }))).into_response();
        if self.0 == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
