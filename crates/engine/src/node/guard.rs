//! Who is at the other end of a connection, for a node that asks for access tokens.
//!
//! Nothing but a `Hello` is heeded before the driver has verified its token, which it does on another thread.
//! A connection's rights then never shrink: whatever would take one away closes it instead. So deliveries,
//! offers and waiting calls need no second look.

use std::sync::Arc;

use prost::Message;
use runnel_model::command::ClientId;
use runnel_model::ids::{ConnectionId, SubjectId};
use runnel_proto::grants::{Action, Grants, Scope};
use runnel_proto::limits::MAX_NAME_BYTES;
use runnel_proto::wire::{Hello, Renewed, Request, event, request};
use runnel_proto::{Code, Error};
use runnel_shard::audit::{Act, Purpose, Trail};
use runnel_shard::context::{Connection, Verifying};

use super::Node;

/// How much may follow a `Hello` that is still being verified.
const MAX_EARLY_BYTES: usize = 16 << 10;

/// A token for the driver to verify. Each connection has one under way at most.
pub struct Credential {
    pub connection: ConnectionId,
    pub token: String,
    /// The id from the connection's `Hello`, unless this is a renewal.
    pub client: Option<ClientId>,
}

/// What the driver has made of a good one.
pub struct Verified {
    pub grants: Grants,
    /// For a `Hello`: an id that is made of the client's and the token's subject, and can't be another subject's.
    pub client: Option<ClientId>,
    pub subject: SubjectId,
}

pub(super) fn client_of(hello: &Hello) -> Result<ClientId, Error> {
    let client = hello.client[..].try_into().ok().filter(|_| hello.name.len() <= MAX_NAME_BYTES);
    client.ok_or_else(|| {
        Error::new(Code::BadRequest, "`Hello` needs 16 bytes of id, and a name of 255 at most")
    })
}

/// Checks a request's rights, and tells the audit log of one that needs any.
pub(super) fn permit_request(connection: &Connection, kind: &request::Kind) -> Result<(), Error> {
    let verdict = connection.grants.as_ref().map_or(Ok(()), |grants| check_request(grants, kind));
    if let Some(act) = Act::of_request(kind) {
        connection.report(act, verdict.as_ref().err());
    }
    verdict
}

/// Whether a request is for operators of the whole cluster. Each call is checked by its shard's leader.
fn check_request(grants: &Grants, kind: &request::Kind) -> Result<(), Error> {
    use request::Kind::{
        Call, Cluster, Credit, Deferred, Hello, HungUp, Open, Pass, Ping, Renew, Salvage, Status,
        Unreachable, Vouch,
    };
    match kind {
        Status(_) | Vouch(_) | Salvage(_) => grants.check(Action::Admin, Scope::Cluster),
        request::Kind::BackupStep(_) | request::Kind::BackupQuery(_) => {
            grants.check(Action::Admin, Scope::Cluster)
        }
        // These touch only the connection's own session, holds and members.
        Call(_) | Cluster(_) | Credit(_) | Deferred(_) | Hello(_) | Open(_) | Pass(_) | Ping(_)
        | HungUp(_) | Unreachable(_) | Renew(_) => Ok(()),
    }
}

impl Node {
    /// A client has shown a node's certificate. With no token it then has every right.
    pub fn handle_node_certificate(&mut self, id: ConnectionId) {
        self.workers
            .local_mut()
            .clients
            .all
            .get_mut(&id)
            .into_iter()
            .for_each(|connection| connection.is_node = true);
    }

    /// Has a new connection's calls reported to the audit log.
    pub fn audit(&mut self, id: ConnectionId, trail: Trail) {
        if let Some(connection) = self.workers.local().clients.all.get(&id) {
            _ = connection.shared.trail.set(Box::new(trail));
        }
    }

    /// A token to verify. The driver answers with [`Node::handle_verified`].
    pub fn poll_credential(&mut self) -> Option<Credential> {
        self.credentials.pop_front()
    }

    /// Takes a request from a connection that has yet to prove anything.
    pub(super) fn challenge(&mut self, id: ConnectionId, request: Request) -> Result<(), Error> {
        let connection =
            self.workers.local_mut().clients.all.get_mut(&id).expect("the caller has just seen it");
        if let Some(Verifying::Hello { early, bytes, .. }) = connection.verifying.as_deref_mut() {
            *bytes += request.encoded_len() + size_of::<Request>();
            early.push(request);
            let why = || Error::new(Code::BadRequest, "too much was sent without waiting for `Welcome`");
            return if *bytes > MAX_EARLY_BYTES { Err(why()) } else { Ok(()) };
        }
        match request.kind {
            Some(request::Kind::Hello(hello)) if !hello.access_token.is_empty() => {
                let (token, client) = (hello.access_token.clone(), Some(client_of(&hello)?));
                connection.verifying =
                    Some(Box::new(Verifying::Hello { hello, early: Vec::new(), bytes: 0 }));
                self.credentials.push_back(Credential { connection: id, token, client });
                Ok(())
            }
            Some(request::Kind::Hello(hello)) if connection.is_node => self.greet(id, hello, None),
            _ => {
                let error = Code::Unauthenticated.into();
                connection.report(Act::new("connect", Purpose::Read), Some(&error));
                self.workers.local_mut().clients.refused_tokens += 1;
                Err(error)
            }
        }
    }

    pub(super) fn renew(&mut self, id: ConnectionId, token: String) {
        let Some(connection) = self.workers.local_mut().clients.all.get_mut(&id) else { return };
        if connection.grants.is_none() {
            return self.workers.local_mut().clients.send(id, event::Kind::Renewed(Renewed::default()));
        }
        let next = match connection.verifying {
            Some(_) => Some(token),
            None => {
                self.credentials.push_back(Credential { connection: id, token, client: None });
                None
            }
        };
        connection.verifying = Some(Box::new(Verifying::Renewal { next }));
    }

    /// Takes the verdict on a connection's token.
    pub fn handle_verified(&mut self, id: ConnectionId, verdict: Result<Verified, Error>) {
        let connection =
            self.workers.local_mut().clients.all.get_mut(&id).filter(|connection| !connection.closing);
        let Some(verifying) = connection.and_then(|connection| connection.verifying.take()) else { return };
        let mut refused = None;
        let verdict = verdict.and_then(|verified| {
            let error = match &verified.grants {
                grants if self.time_for_tokens() >= grants.expires_at => Code::TokenExpired.into(),
                grants if grants.all.is_empty() => Error::new(
                    Code::Unauthenticated,
                    "no role in the node's --token-roles grants the access token anything",
                ),
                _ => return Ok(verified),
            };
            refused = Some(verified.grants);
            Err(error)
        });
        self.workers.local_mut().clients.refused_tokens += u64::from(verdict.is_err());
        if let Some(error) = verdict
            .as_ref()
            .err()
            .filter(|error| !matches!(error.code(), Code::Overloaded | Code::Unavailable))
        {
            let call = if matches!(*verifying, Verifying::Hello { .. }) { "connect" } else { "renew" };
            let connection = &self.workers.local().clients.all[&id];
            if let Some(trail) = connection.shared.trail.get() {
                let grants = connection.grants.as_deref().or(refused.as_ref());
                trail.report(grants, Act::new(call, Purpose::Read), Some(error));
            }
        }
        let result = match *verifying {
            Verifying::Hello { hello, early, .. } => {
                verdict.and_then(|verified| self.admit(id, hello, verified, early))
            }
            Verifying::Renewal { next } => self
                .finish_renewal(id, verdict)
                .map(|()| next.into_iter().for_each(|token| self.renew(id, token))),
        };
        result.unwrap_or_else(|error| self.dismiss(id, error));
    }

    fn admit(
        &mut self,
        id: ConnectionId,
        hello: Hello,
        Verified { grants, client, subject }: Verified,
        early: Vec<Request>,
    ) -> Result<(), Error> {
        let client = client.expect("it was asked about a `Hello`");
        self.admit_client((id, client), subject, &grants)?;
        self.workers.local_mut().clients.all.get_mut(&id).expect("the caller has just seen it").subject =
            subject;
        self.greet(id, hello, Some((grants, client)))?;
        early.into_iter().for_each(|request| self.handle_request(id, request));
        Ok(())
    }

    fn finish_renewal(&mut self, id: ConnectionId, verdict: Result<Verified, Error>) -> Result<(), Error> {
        let connection =
            self.workers.local_mut().clients.all.get_mut(&id).expect("the caller has just seen it");
        let present = connection.grants.as_mut().expect("only a token is renewed");
        let mut sees_more = false;
        let refused = match verdict.map(|verified| verified.grants) {
            Ok(new) if new.subject != present.subject || !new.include(present) => {
                let why = "the new access token has another subject or fewer rights; connect again with it";
                return Err(Error::new(Code::Unavailable, why));
            }
            Ok(new) => {
                let is_named = |topic: &String| present.all.iter().any(|it| it.topic == *topic);
                sees_more = present.hides_topics() && !new.all.iter().all(|it| is_named(&it.topic));
                *present = Arc::new(new);
                None
            }
            Err(error) => Some(error),
        };
        let expires_at = present.expires_at;
        self.workers.mirror_connection(id);
        if sees_more {
            self.context().describe_since(id, 0);
        }
        let expires_in = self.watch_expiry(expires_at);
        self.workers.local_mut().clients.send(id, event::Kind::Renewed(Renewed { expires_in, refused }));
        Ok(())
    }

    /// Sees to it that connections are looked over then, and says in how many milliseconds that is.
    pub(super) fn watch_expiry(&mut self, expires_at: u64) -> u64 {
        self.next_expiry = self.next_expiry.min(expires_at);
        // The wire's numbers stay below 2^53, and its 0 means never.
        expires_at.saturating_sub(self.time_for_tokens()).clamp(1, (1 << 53) - 1)
    }

    /// This comes first in a turn, so nothing is taken from a connection or sent to it past its time.
    pub(super) fn dismiss_expired(&mut self) {
        let wall = self.time_for_tokens();
        if wall >= self.next_expiry {
            self.dismiss_where(|grants| wall >= grants.expires_at, &Code::TokenExpired.into());
            let grants = self
                .workers
                .local()
                .clients
                .all
                .values()
                .filter_map(|connection| connection.grants.as_deref());
            let expiries = grants.map(|grants| grants.expires_at);
            self.next_expiry = expiries.filter(|&at| wall < at).min().unwrap_or(u64::MAX);
        }
    }

    /// The keys and roles have changed to those with these thumbprints. No verdict that rests on another may follow.
    pub fn handle_keys(&mut self, keys: &[String]) {
        let why = Error::new(
            Code::Unauthenticated,
            "the access token's key has been withdrawn, or one of its roles has changed",
        );
        self.dismiss_where(|grants| !grants.rest_on(keys), &why);
    }

    fn dismiss_where(&mut self, is_void: impl Fn(&Grants) -> bool, why: &Error) {
        let all = self.workers.local().clients.all.iter();
        let void = all.filter(|(_, it)| !it.closing && it.grants.as_deref().is_some_and(&is_void));
        for id in void.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.dismiss(id, why.clone());
        }
    }

    /// The time of day by which this node judges access tokens, in milliseconds since the Unix epoch.
    pub fn time_for_tokens(&self) -> u64 {
        self.view.clock.time_for_tokens(self.now)
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::config::{Config, TICK};
    use runnel_model::storage::Recovered;
    use runnel_model::time::Instant;
    use runnel_proto::NodeId;
    use runnel_proto::wire::Cluster;

    use crate::node::{Node, Start};

    /// The time for tokens goes on then, once the other nodes' clocks have outvoted this one.
    #[test]
    fn expired_connections_are_looked_for_although_the_wall_clock_has_stopped() {
        const WALL: u64 = 1_800_000_000_000;
        let (config, cluster, now) = (Config::default(), Cluster::default(), Instant::ZERO);
        let start = Start { config, cluster, node: NodeId(1), disk: u64::MAX, seed: 0, now, boot: None };
        let recovered = Recovered { mark: Default::default(), spaces: Vec::new(), log: Vec::new() };
        let mut broker = Node::start(start, recovered).unwrap();
        broker.set_time(now, WALL);
        broker.watch_expiry(WALL);
        broker.set_time(now + TICK, WALL);
        assert_eq!(broker.next_expiry, u64::MAX);
    }
}
