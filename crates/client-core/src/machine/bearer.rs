//! The client's access token: when to ask for the next, and when to stop hoping.
//!
//! A provider is asked when half of a token's time is left, by the nodes' word and not by the client's clock,
//! and after a refusal. Calls and holds end only once no node has the client, and the best token that there is
//! has been refused for long enough to try the other nodes. The client goes on trying even then, so it recovers when a
//! good token comes.
//!
//! A server of turns whose provider is late is spared for longer, since a loan that it gave up would repeat a tool.

use std::time::Duration;

use runnel_proto::wire::{Renewed, request};
use runnel_proto::{Code, Error};

use super::Machine;
use crate::agenda::{ConnectionId, Output};
use crate::config::{Access, Secret};
use crate::session::Session;
use crate::time::Instant;

/// A provider whose tokens are refused is asked no more often than this.
const REFUSED_PAUSE: Duration = Duration::from_secs(1);
/// 1.5 s: how long the client goes on trying before it believes that its token is bad. One node may have a wrong clock
/// or old keys, and a load balancer may pick that node several times.
const DOUBT_SWEEPS: u32 = 6;
/// 3 s: the same while another attempt is under way, which has that long to be welcomed.
const LONGEST_DOUBT_SWEEPS: u32 = 12;
/// 5 s: the same while a provider could still save loans that are kept alive. A leader keeps those for 3 s.
const SERVER_DOUBT_SWEEPS: u32 = 20;
/// Meanwhile the provider is asked at the first sweep after so long.
const SERVER_PAUSE: Duration = Duration::from_millis(100);
/// However long a token lasts, its provider is asked again after half of this.
const LONGEST_LIFE: Duration = Duration::from_secs(2 * 86_400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Accepted,
    Refused,
    /// The provider has answered since the refusal, so the next one is final.
    LastChance,
}

#[derive(Debug)]
pub(super) struct Bearer {
    /// Nothing until the provider has first answered.
    pub token: Option<Secret>,
    /// Counts the tokens so far.
    pub edition: u64,
    has_provider: bool,
    is_asking: bool,
    ask_at: Option<Instant>,
    expires_at: Option<Instant>,
    standing: Standing,
    /// The sweeps since a refusal first left the client without a connection, until it is welcomed.
    doubt_sweeps: Option<u32>,
    /// Why the provider gave no token when it was last asked.
    failure: Option<String>,
}

impl Bearer {
    pub fn new(access: &Access, now: Instant) -> Bearer {
        let token = match access {
            Access::Token(token) => Some(token.clone()),
            Access::Provider => None,
        };
        Bearer {
            has_provider: token.is_none(),
            token,
            edition: 0,
            is_asking: false,
            ask_at: Some(now),
            expires_at: None,
            standing: Standing::Accepted,
            doubt_sweeps: None,
            failure: None,
        }
    }

    pub fn welcomed(&mut self, now: Instant, expires_in: u64) {
        (self.standing, self.doubt_sweeps) = (Standing::Accepted, None);
        // A connection that comes and goes must not put the renewal off.
        let planned = self.ask_at;
        self.expires(now, expires_in);
        self.ask_at = self.ask_at.into_iter().chain(planned).min();
    }

    pub fn sweep(&mut self) {
        self.doubt_sweeps = self.doubt_sweeps.map(|sweeps| sweeps.saturating_add(1));
    }

    pub fn renewed(&mut self, now: Instant, renewed: Renewed) {
        if let Some(error) = renewed.refused {
            tracing::warn!("a node has kept the old access token: {error}");
        }
        self.expires(now, renewed.expires_in);
    }

    fn expires(&mut self, now: Instant, expires_in: u64) {
        if expires_in != 0 {
            self.expires_at = Some(now + Duration::from_millis(expires_in).min(LONGEST_LIFE));
            self.plan(now);
        }
    }

    fn plan(&mut self, now: Instant) {
        self.ask_at = self.expires_at.filter(|&at| now < at).map(|at| now + (at - now) / 2);
    }
}

impl Machine {
    /// Answers [`Output::TokenWanted`] with a token, or with why there is none.
    pub fn handle_token(&mut self, now: Instant, token: Result<String, String>) {
        let pause = if self.has_loans_to_save() { SERVER_PAUSE } else { REFUSED_PAUSE };
        let earlier_edition = self.bearer.edition;
        let bearer = &mut self.bearer;
        (bearer.is_asking, bearer.failure) = (false, token.clone().err());
        bearer.plan(now);
        if bearer.standing != Standing::Accepted {
            (bearer.standing, bearer.ask_at) = (Standing::LastChance, Some(now + pause));
        }
        let token = token.map(Secret).unwrap_or_else(|why| {
            tracing::warn!("no access token was provided: {why}");
            bearer.token.clone().unwrap_or_default()
        });
        let is_first = bearer.token.replace(token.clone()).inspect(|old| {
            bearer.edition += u64::from(*old != token);
        });
        let (is_first, edition) = (is_first.is_none(), bearer.edition);
        if edition != earlier_edition && bearer.standing != Standing::Accepted && self.has_loans_to_save() {
            self.connections.retry_at_once(now, &mut self.agenda);
        }
        for id in self.connections.established() {
            let connection = self.connections.get_mut(id).expect("it has just been listed");
            if is_first {
                self.handle_connected(id);
            } else if connection.edition != edition {
                connection.edition = edition;
                connection.send(request::Kind::Renew(token.0.clone()), &mut self.agenda);
            }
        }
    }

    fn has_loans_to_save(&self) -> bool {
        self.bearer.has_provider && self.members.values().any(|it| it.pool.keeps_alive && it.loans > 0)
    }

    pub(super) fn ask_for_token(&mut self, now: Instant) {
        let bearer = &mut self.bearer;
        if bearer.has_provider && !bearer.is_asking && bearer.ask_at.take_if(|at| *at <= now).is_some() {
            bearer.is_asking = true;
            self.agenda.emit(Output::TokenWanted);
        }
    }

    /// A node is closing a connection, and has said why.
    pub(super) fn handle_fatal(&mut self, now: Instant, id: ConnectionId, mut error: Error) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        let is_verdict = !connection.welcomed && connection.first_edition == self.bearer.edition;
        self.handle_disconnected(now, id, &error.to_string());
        if error.code() == Code::QuotaExceeded && !self.connections.is_connected() {
            return self.end_everything(now, &error);
        }
        if !matches!(error.code(), Code::Unauthenticated | Code::TokenExpired) {
            return;
        }
        let patience = match (self.has_loans_to_save(), self.connections.is_empty()) {
            (true, _) => SERVER_DOUBT_SWEEPS,
            (false, true) => DOUBT_SWEEPS,
            (false, false) => LONGEST_DOUBT_SWEEPS,
        };
        let bearer = &mut self.bearer;
        let is_final = !bearer.has_provider || bearer.standing == Standing::LastChance;
        if bearer.standing == Standing::Accepted {
            (bearer.standing, bearer.ask_at) = (Standing::Refused, Some(now));
        }
        if self.connections.is_connected() {
            return;
        }
        if *bearer.doubt_sweeps.get_or_insert(0) >= patience && is_verdict && is_final {
            if let Some(failure) = &bearer.failure {
                error.message = format!("{}; the provider failed: {failure}", error.message);
            }
            self.end_everything(now, &error);
        }
    }

    pub(super) fn end_everything(&mut self, now: Instant, why: &Error) {
        let awaits_token = self.bearer.has_provider && why.code() == Code::TokenExpired;
        for member in self.live_members() {
            // A server of turns stays in its pool, as it does through an outage.
            if !(awaits_token && self.members[&member].pool.keeps_alive) {
                self.dismiss(now, member, why.clone());
            }
        }
        for hold in self.live_holds() {
            self.give_up_hold(now, hold, why.clone());
        }
        self.give_up_unnumbered(why);
        for shard in self.shards_where(Session::has_calls) {
            // Detaches are kept for when the client is let in again.
            for number in self.session(shard).numbers_where(|call| call.caller.is_some() && !call.is_detach())
            {
                self.withdraw(shard, number).into_iter().for_each(|call| self.give_up(&call, why.clone()));
            }
        }
    }
}
