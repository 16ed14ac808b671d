//! The lines of a handler's response.

use serde::Deserialize;
use serde_json::value::RawValue;

use super::fields::Fields;

const DEFAULT_WAIT_SECONDS: f64 = 7.0 * 86_400.0;

/// A line that is an object without a `type`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Directive {
    Resume(bool),
    Usage(Fields),
    Wait {
        name: String,
        prompt: Option<Box<RawValue>>,
        #[serde(default = "default_wait")]
        timeout_seconds: f64,
    },
    Postpone {
        seconds: f64,
    },
    Fail {
        code: Option<String>,
        message: String,
    },
    Done(bool),
}

fn default_wait() -> f64 {
    DEFAULT_WAIT_SECONDS
}

impl Directive {
    /// Gives nothing for a chunk of the answer, which the engine checks.
    pub fn in_line(line: &str) -> serde_json::Result<Option<Directive>> {
        if !line.starts_with('{') || serde_json::from_str::<Fields>(line)?.raw("type").is_some() {
            return Ok(None);
        }
        serde_json::from_str(line).map(Some)
    }
}
