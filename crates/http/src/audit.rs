//! Tells the audit log of HTTP's callers. Their calls reach the shards with the node's rights, so no leader knows them.

use std::net::IpAddr;

use axum::http::Uri;
use runnel_client::Error;
use runnel_node::audit::{Act, Auditor, Purpose, Record};

use crate::Config;

/// Who has made a request.
pub struct Origin<'a> {
    /// Of the caller's token, if that is good.
    pub subject: Option<&'a str>,
    pub address: Option<IpAddr>,
    /// `http` or `console`.
    pub via: &'static str,
}

pub fn report(config: &Config, origin: Origin, act: Act, refusal: Option<&Error>) {
    if let Some(log) = &config.audit_log {
        let Origin { subject, address, via } = origin;
        log.record(&Record { subject, is_node: false, address, relayed_for: &[], via, act, refusal });
    }
}

/// Reports a request for the metrics or the console's API. An allowed change names its channel in its body, so its handler
/// reports it.
pub fn report_admin_route(
    config: &Config,
    (subject, address): (Option<&str>, Option<IpAddr>),
    uri: &Uri,
    refusal: Option<&Error>,
) {
    let (via, call, purpose) = match uri.path() {
        "/metrics" => ("http", "metrics", Purpose::Poll),
        "/api/cluster" => ("console", "status", Purpose::Poll),
        "/api/search" => ("console", "list", Purpose::Poll),
        "/api/channel" => ("console", "inspect", Purpose::Poll),
        "/api/messages" | "/api/turns" => ("console", "read", Purpose::Read),
        "/api/suspend" => ("console", "suspend", Purpose::Change),
        "/api/resume" => ("console", "resume", Purpose::Change),
        "/api/skip" => ("console", "skip", Purpose::Change),
        _ => ("console", "unknown", Purpose::Read),
    };
    if purpose == Purpose::Change && refusal.is_none() {
        return;
    }
    let query = || form_urlencoded::parse(uri.query().unwrap_or("").as_bytes());
    let [topic, name] = ["topic", "name"].map(|wanted| query().find(|(key, _)| key == wanted).map(|it| it.1));
    let name = name.as_deref().map(str::as_bytes);
    let (channel, prefix) = if call == "list" { (None, name) } else { (name, None) };
    let topic = topic.as_deref().map(|topic| runnel_proto::name::or_default(topic.as_bytes()));
    report(
        config,
        Origin { subject, address, via },
        Act { topic, channel, prefix, ..Act::new(call, purpose) },
        refusal,
    );
}
