//! Why a request was not done, as the JSON that every route answers with then. 504 means that the outcome is
//! unknown. Every other status of a problem means that the request had no effect and never will.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use runnel_client::{Code, Error, Failure};
use serde_json::json;

#[derive(Clone, Debug)]
pub struct Problem {
    pub status: StatusCode,
    /// One from `docs/reference/errors.md`, or the verdict on an append.
    pub code: &'static str,
    pub message: String,
    /// For `Retry-After`, if the status has that.
    pub retry_seconds: u32,
}

impl Problem {
    pub fn new(status: StatusCode, message: impl Into<String>) -> Problem {
        let code = match status {
            StatusCode::UNAUTHORIZED => Code::Unauthenticated,
            StatusCode::FORBIDDEN => Code::Forbidden,
            StatusCode::SERVICE_UNAVAILABLE => Code::Unavailable,
            _ => Code::BadRequest,
        };
        Problem { status, code: code.as_str_name(), message: message.into(), retry_seconds: 1 }
    }

    pub fn bad_request(message: impl Into<String>) -> Problem {
        Problem::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn unavailable(message: impl Into<String>) -> Problem {
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    /// In how many seconds to try again, if that may help.
    pub fn retry_after(&self) -> Option<u32> {
        matches!(self.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
            .then_some(self.retry_seconds)
    }

    pub fn with_code(self, code: &'static str) -> Problem {
        Problem { code, ..self }
    }
}

/// A refusal of what the caller asked for.
impl From<Error> for Problem {
    fn from(error: Error) -> Problem {
        use Code::*;
        let status = match error.code() {
            BadRequest | BadName | BeyondEnd => StatusCode::BAD_REQUEST,
            Unauthenticated | TokenExpired => StatusCode::UNAUTHORIZED,
            Forbidden => StatusCode::FORBIDDEN,
            UnknownTopic | UnknownGroup | NoSuchChannel => StatusCode::NOT_FOUND,
            ChannelClosed | SuspendedByOperator | Unread | NothingUnread | Displaced | HoldLost => {
                StatusCode::CONFLICT
            }
            NotHeld => StatusCode::GONE,
            WrongPosition => StatusCode::PRECONDITION_FAILED,
            MessageTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            LimitReached | TooManyChannels | TopicFull | QuotaExceeded => StatusCode::TOO_MANY_REQUESTS,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        let retry_seconds = error.retry_after.map_or(1, |millis| millis.div_ceil(1_000));
        Problem { status, code: error.code().as_str_name(), message: error.message, retry_seconds }
    }
}

/// How a call of the node's own client ended.
impl From<Failure> for Problem {
    fn from(failure: Failure) -> Problem {
        let problem = Problem { message: failure.to_string(), ..failure.error().clone().into() };
        match (failure, problem.status) {
            (Failure::Unknown(_), _) => Problem { status: StatusCode::GATEWAY_TIMEOUT, ..problem },
            // It is the node that lacks rights, and another token would not help the caller.
            (_, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => Problem::unavailable(problem.message),
            _ => problem,
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let body = Json(json!({ "code": self.code, "error": self.message }));
        let mut response = (self.status, body).into_response();
        let advice = match (self.status, self.retry_after()) {
            (StatusCode::UNAUTHORIZED, _) => (header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")),
            (_, Some(seconds)) => (header::RETRY_AFTER, seconds.into()),
            _ => return response,
        };
        response.headers_mut().insert(advice.0, advice.1);
        response
    }
}
