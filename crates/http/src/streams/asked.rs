//! A request's head: which channel, who asks, and the parameters. The channel is had only by naming the action that
//! the caller must have been granted on it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, Uri, Version};
use percent_encoding::percent_decode_str;
use runnel_auth::{Action, Scope};
use runnel_client::wire::Payer;
use runnel_client::{Bytes, Channel, Code, Error};
use runnel_node::audit::{Act, Purpose};
use runnel_proto::name;

use super::caller::Caller;
use super::{Streams, audited, batch, headers};
use crate::audit::{self, Origin};
use crate::listener::Exchange;
use crate::{Config, Problem, access};

/// The protocol keeps paths that begin so for subscriptions.
const RESERVED: &[u8] = b"__ds";

/// The two kinds of URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// `/v1/stream/{channel}`, the protocol to the letter.
    Stream,
    /// `/v1/topics/{topic}/{channel}`, where the first POST makes the channel.
    Topics,
}

pub struct Asked {
    pub method: Method,
    pub uri: Uri,
    pub version: Version,
    pub headers: HeaderMap,
    pub family: Family,
    pub caller: Caller,
    pub exchange: Arc<Exchange>,
    topic: Bytes,
    name: Bytes,
    parameters: Vec<(String, String)>,
    config: Arc<Config>,
    /// A request has one line in the audit log at most, however often its rights are checked.
    is_reported: AtomicBool,
}

impl Asked {
    pub async fn new(head: Parts, streams: &Streams) -> Result<Asked, Problem> {
        let Parts { method, uri, version, headers, mut extensions, .. } = head;
        let parameters: Vec<_> =
            form_urlencoded::parse(uri.query().unwrap_or("").as_bytes()).into_owned().collect();
        // An EventSource can't set a header.
        let token = access::bearer(&headers).or(only(&parameters, "access_token")?);
        let exchange: Arc<Exchange> = extensions.remove().expect("the listener adds it");
        let (config, (family, topic, name)) = (streams.config.clone(), target(uri.path()));
        let caller = streams.tokens.admit(token.unwrap_or("")).await.inspect_err(|error| {
            let origin = Origin { subject: None, address: exchange.address, via: "http" };
            audit::report(
                &config,
                origin,
                audited::act(&method, family, (&topic, &name), &parameters),
                Some(error),
            );
        })?;
        exchange.trust();

        if uri.path() != batch::PATH {
            check_names(&topic, &name)?;
        }
        if headers.keys().any(|name| headers::FORK.contains(&name.as_str())) {
            return Err(Problem::new(StatusCode::NOT_IMPLEMENTED, "forks are not supported"));
        }
        // To ignore it would show every reader what its sender takes for private.
        if headers.contains_key(name::PRIVATE_HEADER) {
            return Err(Problem::bad_request(
                "runnel-private is a header of a message, not of a request; POST the message with format=messages",
            ));
        }
        Ok(Asked {
            method,
            uri,
            version,
            headers,
            family,
            caller,
            exchange,
            topic,
            name,
            parameters,
            config,
            is_reported: false.into(),
        })
    }

    /// The channel, if the caller may do this to it. `consume` is checked for the group that the request names.
    pub fn channel(&self, action: Action) -> Result<Channel, Problem> {
        let scope = Scope::Channel(&self.topic, &self.name);
        let verdict = match action {
            // A hold's request that names no group is for the group `default`.
            Action::Consume => {
                self.caller.check_consume(self.parameter("group")?.unwrap_or("").as_bytes(), scope)
            }
            _ => self.caller.check(action, scope),
        };
        let verdict =
            verdict.and_then(|()| self.caller.check_output(&self.topic, &self.name, &self.config.vitals));
        if action != Action::Send || verdict.is_err() {
            self.report(action, verdict.as_ref().err());
        }
        verdict?;
        let channel = Channel::new(self.name.clone()).in_topic(self.topic.clone());
        let payer = match action {
            // A read stores nothing, and live readers share a follow only if their channels are equal. So it names no
            // subject, and only tells the leader to keep back what in a conversation is for its handlers.
            Action::Read => (!self.caller.consumes_in_any_group(scope))
                .then(|| Payer { name: "any reader".into(), ..Payer::default() }),
            _ => self.caller.payer(),
        };
        Ok(match payer {
            Some(payer) => channel.on_behalf_of(&payer),
            None => channel,
        })
    }

    /// The channel that a line of a batch names, if the caller may send to it. Each refusal goes to the audit log.
    pub fn channel_of_line(&self, topic: &Bytes, name: &Bytes) -> Result<Channel, Problem> {
        let verdict = self.caller.check(Action::Send, Scope::Channel(topic, name));
        verdict.and_then(|()| self.caller.check_output(topic, name, &self.config.vitals)).inspect_err(
            |error| {
                let origin =
                    Origin { subject: self.caller.subject(), address: self.exchange.address, via: "http" };
                let act = audited::act(&self.method, self.family, (topic, name), &[]);
                audit::report(&self.config, origin, act, Some(error));
            },
        )?;
        let channel = Channel::new(name.clone()).in_topic(topic.clone());
        Ok(self.caller.payer().iter().fold(channel, Channel::on_behalf_of))
    }

    /// Refuses a batch of which no line could be allowed, before its body takes any room.
    pub fn check_sends_anywhere(&self) -> Result<(), Problem> {
        if self.caller.sends_anywhere() {
            return Ok(());
        }
        let error = Error::new(Code::Forbidden, "the access token may send to no channel");
        let origin = Origin { subject: self.caller.subject(), address: self.exchange.address, via: "http" };
        let act = audited::act(&self.method, self.family, (&[], &[]), &[]);
        audit::report(&self.config, origin, Act { topic: None, channel: None, ..act }, Some(&error));
        Err(error.into())
    }

    /// Refuses the headers and parameters that a batch's sender would take to apply to its lines.
    pub fn check_batch_head(&self) -> Result<(), Problem> {
        let headers = self.headers.keys().map(HeaderName::as_str).filter(|name| name.starts_with("stream-"));
        let parameters = self.parameters.iter().map(|(key, _)| key.as_str());
        match headers.chain(parameters.filter(|&key| key != "access_token")).next() {
            Some(name) => {
                Err(Problem::bad_request(format!("a batch takes no {name}; each line has its own terms")))
            }
            None => Ok(()),
        }
    }

    /// Tells the audit log of a refusal, of a call that needs `admin`, and of an administrator's read.
    fn report(&self, action: Action, refusal: Option<&Error>) {
        let is_by_admin = self.caller.administers(Scope::Channel(&self.topic, &self.name));
        if self.config.audit_log.is_none() || !is_by_admin && refusal.is_none() {
            return;
        }
        let act = audited::act(&self.method, self.family, (&self.topic, &self.name), &self.parameters);
        let is_of_note = refusal.is_some() || action == Action::Admin || act.purpose != Purpose::Change;
        if is_of_note && !self.is_reported.swap(true, Relaxed) {
            let origin =
                Origin { subject: self.caller.subject(), address: self.exchange.address, via: "http" };
            audit::report(&self.config, origin, act, refusal);
        }
    }

    /// Whether its reads lack what in a conversation is for the handlers.
    pub fn is_redacted(&self) -> bool {
        !self.caller.consumes_in_any_group(Scope::Channel(&self.topic, &self.name))
    }

    /// The hash by which the channel belongs to a shard.
    pub fn channel_hash(&self) -> u32 {
        name::hash(&self.topic, &self.name)
    }

    pub fn topic(&self) -> &[u8] {
        &self.topic
    }

    /// A parameter of the query, which may be given once.
    pub fn parameter(&self, name: &str) -> Result<Option<&str>, Problem> {
        only(&self.parameters, name)
    }

    /// A parameter that is on if it is `true` or has no value.
    pub fn flag(&self, name: &str) -> Result<bool, Problem> {
        match self.parameter(name)? {
            Some("" | "true") => Ok(true),
            None | Some("false") => Ok(false),
            Some(_) => Err(Problem::bad_request(format!("`{name}` must be true or false"))),
        }
    }

    /// A header, which may be given once and must be ASCII.
    pub fn header(&self, name: &HeaderName) -> Result<Option<&str>, Problem> {
        let mut values = self.headers.get_all(name).into_iter().map(|value| value.to_str());
        match (values.next(), values.next()) {
            (None, _) => Ok(None),
            (Some(Ok(value)), None) => Ok(Some(value)),
            _ => Err(Problem::bad_request(format!("the header {name} may be given once, and in ASCII"))),
        }
    }
}

/// Refuses names that no stream can have.
pub fn check_names(topic: &[u8], name: &[u8]) -> Result<(), Problem> {
    name::check_label("topic", topic)?;
    name::check_channel(name)?;
    if name.split(|&byte| byte == b'/').next() == Some(RESERVED) {
        return Err(Problem::new(StatusCode::NOT_IMPLEMENTED, "subscriptions are not supported"));
    }
    Ok(())
}

fn only<'p>(parameters: &'p [(String, String)], name: &str) -> Result<Option<&'p str>, Problem> {
    let mut values = parameters.iter().filter(|(key, _)| key == name).map(|(_, value)| value.as_str());
    match (values.next(), values.next()) {
        (value, None) => Ok(value),
        _ => Err(Problem::bad_request(format!("`{name}` may be given only once"))),
    }
}

/// The path is split before it is decoded, and never tidied: `a/../b` is a name like any other.
fn target(path: &str) -> (Family, Bytes, Bytes) {
    let (family, topic, channel) = split_path(path);
    let decode = |text| Bytes::from_iter(percent_decode_str(text));
    let topic = match family {
        Family::Stream => Bytes::from_static(name::STREAMS.as_bytes()),
        Family::Topics => decode(topic),
    };
    (family, topic, decode(channel))
}

/// The topic and the channel, as they are written. Both are empty if the path is not a stream's.
pub fn split_path(path: &str) -> (Family, &str, &str) {
    if let Some(channel) = path.strip_prefix("/v1/stream/") {
        return (Family::Stream, name::STREAMS, channel);
    }
    let names = path.strip_prefix("/v1/topics/").and_then(|rest| rest.split_once('/'));
    let (topic, channel) = names.unwrap_or_default();
    (Family::Topics, topic, channel)
}
