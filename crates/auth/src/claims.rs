//! A token's claims as JSON. Anything doubtful in a grant spoils the token, since a misspelt restriction
//! must not be taken for none.

use std::num::NonZeroU64;

use runnel_proto::limits::MAX_NAME_BYTES;
use runnel_proto::name;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use crate::{Action, EVERY_TOPIC, Grant, Names, Quota};

/// Each call is compared with each of them.
pub const MAX_GRANTS: usize = 64;
/// In the `prefix` of a role's grant, this stands for the token's subject.
const SUBJECT: &str = "{sub}";
/// As seconds this is in the year 5138, and as milliseconds in 1973. So an `exp` above it is in the wrong unit.
const MAX_EXP: f64 = 1e11;

#[derive(Serialize, Deserialize)]
pub struct Claims {
    pub sub: String,
    /// In seconds, which the standard lets have a fraction.
    pub exp: serde_json::Number,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nbf: Option<serde_json::Number>,
    #[serde(default, skip_serializing_if = "Value::is_null")]
    pub iss: Value,
    /// One name, or a list of them.
    #[serde(default, skip_serializing_if = "Value::is_null")]
    pub aud: Value,
    pub runnel: Vec<Claim>,
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub runnel_quota: Option<QuotaClaim>,
}

/// A 0 or a `null` spoils the token, since it could mean either nothing or no limit.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuotaClaim {
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    messages_per_second: Option<NonZeroU64>,
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    bytes_per_second: Option<NonZeroU64>,
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    connections: Option<NonZeroU64>,
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    stored_bytes: Option<NonZeroU64>,
}

impl From<Quota> for QuotaClaim {
    fn from(quota: Quota) -> QuotaClaim {
        QuotaClaim {
            messages_per_second: NonZeroU64::new(quota.messages_per_second),
            bytes_per_second: NonZeroU64::new(quota.bytes_per_second),
            connections: NonZeroU64::new(quota.connections),
            stored_bytes: NonZeroU64::new(quota.stored_bytes),
        }
    }
}

impl From<QuotaClaim> for Quota {
    fn from(claim: QuotaClaim) -> Quota {
        Quota {
            messages_per_second: claim.messages_per_second.map_or(0, u64::from),
            bytes_per_second: claim.bytes_per_second.map_or(0, u64::from),
            connections: claim.connections.map_or(0, u64::from),
            stored_bytes: claim.stored_bytes.map_or(0, u64::from),
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    #[serde(with = "ActionName")]
    action: Action,
    topic: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    prefix: Option<String>,
    /// A prefix that is meant to end anywhere, also in the middle of a word.
    #[serde(skip_serializing_if = "Option::is_none")]
    starts_with: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    channel: Option<String>,
    /// A `null` spoils the token, so that an issuer's unset variable does not grant every group.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    group: Option<String>,
}

/// Whether a grant may give this as its `prefix`, and need not call it `starts_with`.
pub fn ends_with_separator(prefix: &str) -> bool {
    prefix.ends_with(is_separator)
}

fn is_separator(character: char) -> bool {
    character.is_ascii() && !character.is_alphanumeric()
}

fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Action", rename_all = "lowercase")]
enum ActionName {
    Send,
    Read,
    Consume,
    Admin,
}

impl From<&Grant> for Claim {
    fn from(grant: &Grant) -> Claim {
        let (prefix, starts_with, channel) = match grant.names.clone() {
            Names::Prefix(prefix) if prefix.is_empty() || ends_with_separator(&prefix) => {
                (Some(prefix), None, None)
            }
            Names::Prefix(start) => (None, Some(start), None),
            Names::Channel(channel) => (None, None, Some(channel)),
        };
        Claim {
            action: grant.action,
            topic: grant.topic.clone(),
            prefix,
            starts_with,
            channel,
            group: grant.group.clone(),
        }
    }
}

impl Claims {
    /// The grants of a token that carries its own.
    pub fn grants(&self) -> Result<Vec<Grant>, String> {
        if self.runnel.is_empty() {
            return Err(format!("it must have 1 to {MAX_GRANTS} grants"));
        }
        self.grants_if_any()
    }

    pub fn grants_if_any(&self) -> Result<Vec<Grant>, String> {
        if self.sub.is_empty() || self.sub.len() > MAX_NAME_BYTES {
            return Err(format!("its subject must have 1 to {MAX_NAME_BYTES} bytes"));
        }
        if self.exp.as_f64().is_none_or(|exp| exp >= MAX_EXP) {
            return Err("its `exp` lies thousands of years ahead; give it in seconds since 1970".into());
        }
        if self.runnel.len() > MAX_GRANTS {
            return Err(format!("it must have 1 to {MAX_GRANTS} grants"));
        }
        self.runnel.iter().map(Claim::grant).collect()
    }
}

impl Claim {
    /// Checks a grant in the file of roles.
    pub fn check_in_role(&self) -> Result<(), String> {
        let (before, after) =
            self.prefix.as_deref().and_then(|it| it.split_once(SUBJECT)).unwrap_or(("", "/"));
        let names = [&self.starts_with, &self.channel].into_iter().flatten().map(String::as_str);
        let is_delimited = after.starts_with(is_separator);
        if !is_delimited || names.chain([before, after]).any(|name| name.contains(['{', '}'])) {
            return Err(format!(
                "braces are only for {SUBJECT}, once in a `prefix`, with a separator such as `/` after it"
            ));
        }
        self.grant().map(drop)
    }

    /// A role's grant for one subject. There is none if the subject has the separator in it, since `alice/x` would then get
    /// a part of what is `alice`'s.
    pub fn for_subject(&self, subject: &str) -> Option<Claim> {
        let Some((before, after)) = self.prefix.as_deref().and_then(|it| it.split_once(SUBJECT)) else {
            return Some(self.clone());
        };
        let is_safe = !subject.contains(after.chars().next()?);
        is_safe.then(|| Claim { prefix: Some([before, subject, after].concat()), ..self.clone() })
    }

    fn grant(&self) -> Result<Grant, String> {
        if self.topic != EVERY_TOPIC {
            name::check_label("topic", self.topic.as_bytes()).map_err(|error| error.message)?;
        }
        let names = match (&self.prefix, &self.starts_with, &self.channel) {
            (Some(prefix), None, None) if !prefix.is_empty() && !ends_with_separator(prefix) => {
                return Err(
                    "a `prefix` must end with a separator such as `/`, or `alice` would cover `alice2`; \
                            if that is meant, use `starts_with`"
                        .into(),
                );
            }
            (Some(prefix), None, None) | (None, Some(prefix), None) => Names::Prefix(prefix.clone()),
            (None, None, Some(channel)) => {
                name::check_channel(channel.as_bytes()).map_err(|error| error.message)?;
                Names::Channel(channel.clone())
            }
            _ => return Err("each grant needs exactly one of `prefix`, `starts_with` and `channel`".into()),
        };
        if let Some(group) = &self.group {
            if self.action != Action::Consume {
                return Err("only a `consume` grant can name a `group`".into());
            }
            name::check_label("group", group.as_bytes()).map_err(|error| error.message)?;
        }
        Ok(Grant { action: self.action, topic: self.topic.clone(), names, group: self.group.clone() })
    }
}
