//! Turns tokens into grants, by keys and roles that may change.
//!
//! A file that can't be used may have been meant to withdraw any key. So the keys from before stay only for long enough to
//! mend it, and the log and [`KeyFile`] say so.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use aws_lc_rs::digest;
use jsonwebtoken::errors::ErrorKind;
use parking_lot::{Mutex, RwLock};
use runnel_proto::{Code, Error};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::claims::Claims;
use crate::keys::Key;
use crate::roles::{Given, Roles};
use crate::{Grants, KeySet, Problem, Published, Realm};

/// The longest token. It fits in a `Hello`, and in the headers that proxies pass.
pub const MAX_TOKEN_BYTES: usize = 8 << 10;
/// How far ahead of this node's time an issuer's clock may be, for `nbf`. Expiry gets no such grace.
const LEEWAY_MILLIS: u64 = 60_000;
/// For so many looks at a file that can't be used, the earlier keys stay. A node looks once a second.
const REFUSED_LOOKS: u64 = 300;

/// What has become of the keys and the file of roles as they were last seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyFile {
    /// It can't be used, so earlier keys are in force, or none.
    pub is_refused: bool,
    /// The signing keys that were skipped in the file that is in force.
    pub skipped_keys: usize,
    /// How long ago a provider's keys were fetched.
    pub age: Duration,
}

/// Where a node's public keys come from.
pub enum KeySource {
    /// A file, which may change.
    File(PathBuf),
    /// An identity provider.
    Provider(Arc<Published>),
}

/// All by which tokens are judged. It is replaced as a whole.
#[derive(Default)]
struct Rules {
    keys: Vec<Key>,
    roles: Option<Roles>,
    /// Of the keys and the roles.
    thumbprints: Vec<String>,
}

/// What one look at the keys and at the file of roles gave, good or bad.
#[derive(PartialEq)]
struct Seen {
    keys: Result<Vec<u8>, Problem>,
    roles: Option<Result<Vec<u8>, Problem>>,
}

/// The public keys of a node, and its roles.
pub struct Verifier {
    source: KeySource,
    roles_file: Option<PathBuf>,
    realm: Realm,
    rules: RwLock<Arc<Rules>>,
    edition: AtomicU64,
    file: Mutex<KeyFile>,
    seen: Mutex<Option<Seen>>,
    /// How many looks in a row have found a file that can't be used.
    refused_looks: AtomicU64,
    opened: Instant,
    /// The time of day at the moment `opened`, in milliseconds since the Unix epoch, or 0 until the node has told the time.
    time_at_opening: AtomicU64,
}

impl Verifier {
    /// Reads a file of keys.
    pub fn open(path: impl Into<PathBuf>) -> Result<Verifier, Problem> {
        Verifier::new(KeySource::File(path.into()), None)
    }

    /// With a file of roles, a token has the grants of its roles, and none of its own.
    pub fn new(source: KeySource, roles_file: Option<PathBuf>) -> Result<Verifier, Problem> {
        let verifier = Verifier {
            source,
            roles_file,
            realm: Realm::default(),
            rules: RwLock::default(),
            edition: AtomicU64::new(0),
            file: Mutex::default(),
            seen: Mutex::default(),
            refused_looks: AtomicU64::new(0),
            opened: Instant::now(),
            time_at_opening: AtomicU64::new(0),
        };
        let (seen, _) = verifier.look();
        let (set, roles) = verifier.parse(&seen)?;
        if let ([], [problem, ..]) = (&set.usable()[..], &set.skipped()[..]) {
            return Err(Problem(format!("{}: it has no usable key: {problem}", verifier.source)));
        }
        verifier.take(&set, roles);
        Ok(Verifier { seen: Mutex::new(Some(seen)), ..verifier })
    }

    /// Takes only the tokens of this realm.
    pub fn within(self, realm: Realm) -> Verifier {
        Verifier { realm, ..self }
    }

    /// For the metrics.
    pub fn key_file(&self) -> KeyFile {
        KeyFile { age: self.provider().map_or(Duration::ZERO, Published::age), ..*self.file.lock() }
    }

    /// A number that grows whenever the same token may get other grants.
    pub fn edition(&self) -> u64 {
        self.edition.load(Ordering::Acquire)
    }

    fn provider(&self) -> Option<&Published> {
        match &self.source {
            KeySource::File(_) => None,
            KeySource::Provider(published) => Some(published),
        }
    }

    /// Also gives the beginning of the last fetch.
    fn look(&self) -> (Seen, Option<Instant>) {
        let roles = self.roles_file.as_deref().map(read);
        match &self.source {
            KeySource::File(path) => (Seen { keys: read(path), roles }, None),
            KeySource::Provider(published) => {
                let (text, tried_at) = published.look();
                (Seen { keys: Ok(text), roles }, Some(tried_at))
            }
        }
    }

    fn parse(&self, seen: &Seen) -> Result<(KeySet, Option<Roles>), Problem> {
        let set = seen.keys.clone().and_then(|text| KeySet::parse(&text));
        let set = set.map_err(|problem| Problem(format!("{}: {problem}", self.source)))?;
        let roles = self.roles_file.as_ref().zip(seen.roles.clone()).map(|(path, text)| {
            let roles = text.and_then(|text| Roles::parse(&text));
            roles.map_err(|problem| Problem(format!("{}: {problem}", path.display())))
        });
        Ok((set, roles.transpose()?))
    }

    fn take(&self, set: &KeySet, roles: Option<Roles>) {
        let (keys, skipped) = (set.usable(), set.skipped());
        for problem in &skipped {
            tracing::warn!(file = %self.source, "{problem}");
        }
        let of_roles = roles.iter().flat_map(Roles::thumbprints);
        let thumbprints = keys.iter().map(|key| &*key.thumbprint).chain(of_roles).map(String::from).collect();
        self.enforce(Rules { keys, roles, thumbprints });
        self.refused_looks.store(0, Ordering::Relaxed);
        *self.file.lock() = KeyFile { skipped_keys: skipped.len(), ..KeyFile::default() };
    }

    fn enforce(&self, rules: Rules) {
        *self.rules.write() = Arc::new(rules);
        self.edition.fetch_add(1, Ordering::Release);
    }

    /// Has tokens judged by this time of day, which was right `at` that moment, and no longer by the wall clock.
    pub fn set_time(&self, millis: u64, at: Instant) {
        let since_opening = at.duration_since(self.opened).as_millis() as u64;
        self.time_at_opening.store(millis.saturating_sub(since_opening), Ordering::Relaxed);
    }

    /// The time of day, in milliseconds since the Unix epoch.
    fn now(&self) -> u64 {
        match self.time_at_opening.load(Ordering::Relaxed) {
            0 => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            time => time + self.opened.elapsed().as_millis() as u64,
        }
    }

    /// Looks at the keys and the roles again, and says whether it has taken others. A running node does this.
    pub fn reload(&self) -> bool {
        let (seen, tried_at) = self.look();
        let has_changed = self.take_if_changed(seen);
        if let Some((published, tried_at)) = self.provider().zip(tried_at) {
            published.note_taken(tried_at);
        }
        let is_over =
            self.key_file().is_refused && self.refused_looks.fetch_add(1, Ordering::Relaxed) == REFUSED_LOOKS;
        if is_over {
            tracing::error!("refusing all access tokens until the file of keys or roles is mended");
            self.enforce(Rules::default());
        }
        has_changed || is_over
    }

    fn take_if_changed(&self, now: Seen) -> bool {
        let mut seen = self.seen.lock();
        let Some(before) = seen.take_if(|seen| *seen != now) else { return false };
        let now = seen.insert(now);
        match self.parse(now) {
            Ok((set, roles)) => {
                if before.keys != now.keys {
                    tracing::info!(file = %self.source, ids = ?set.ids(), "the token keys have changed");
                }
                if before.roles != now.roles {
                    tracing::info!("the token roles have changed");
                }
                self.take(&set, roles);
                true
            }
            Err(problem) => {
                tracing::error!(
                    "keeping the old token keys for five minutes at most, since the file can't be used: {problem}"
                );
                self.file.lock().is_refused = true;
                false
            }
        }
    }

    /// What grants that still stand [rest on](Grants::rest_on).
    pub fn thumbprints(&self) -> Vec<String> {
        self.rules.read().thumbprints.clone()
    }

    /// Checks a token, which takes tens of microseconds. Refuses with `UNAUTHENTICATED` or `TOKEN_EXPIRED`, or with
    /// `UNAVAILABLE` while the provider is being asked for its key. A token that has no role gets no grant.
    pub fn verify(&self, token: &str) -> Result<Grants, Error> {
        if token.is_empty() {
            return Err(Code::Unauthenticated.into());
        }
        let invalid =
            |why| Error::new(Code::Unauthenticated, format!("the access token is not valid: {why}"));
        if token.len() > MAX_TOKEN_BYTES {
            return Err(invalid(format!("it is longer than {MAX_TOKEN_BYTES} bytes")));
        }
        let header = jsonwebtoken::decode_header(token)
            .map_err(|_| invalid("it is not a signed JSON Web Token".into()))?;
        let (looked_at, rules) = (Instant::now(), self.rules.read().clone());
        if let Some((published, id)) = self.provider().zip(header.kid.as_ref())
            && rules.keys.iter().all(|key| key.id != *id)
            && published.may_have(id, looked_at)
        {
            let why = "the node is asking the identity provider for the access token's key; try again";
            return Err(Error::new(Code::Unavailable, why));
        }
        let grants = self.decode(token, header.kid.as_ref(), &rules).map_err(invalid)?;
        self.confirm(&grants).map(|()| grants)
    }

    /// Checks, cheaply, that grants have not expired and that their key and their roles still stand.
    pub fn confirm(&self, grants: &Grants) -> Result<(), Error> {
        if self.now() >= grants.expires_at {
            Err(Code::TokenExpired.into())
        } else if grants.rest_on(&self.rules.read().thumbprints) {
            Ok(())
        } else {
            Err(Error::new(
                Code::Unauthenticated,
                "the access token's key has been withdrawn, or one of its roles has changed",
            ))
        }
    }

    fn decode(&self, token: &str, id: Option<&String>, rules: &Rules) -> Result<Grants, String> {
        // Several keys may have one `kid`, usually each for another algorithm.
        let mut outcome = Err("its `kid` is not among the usable keys of this node's --token-keys");
        for key in rules.keys.iter().filter(|key| Some(&key.id) == id) {
            outcome = claims(token, key, rules.roles.as_ref());
            if outcome.is_ok() {
                break;
            }
        }
        let (claims, rests_on) = outcome?;
        self.realm.check(&claims)?;
        let not_before = claims.nbf.as_ref().and_then(serde_json::Number::as_f64).unwrap_or(0.0);
        if (not_before * 1_000.0) as u64 > self.now() + LEEWAY_MILLIS {
            return Err("its `nbf` is yet to come".into());
        }
        // Whole seconds, so that a node looks for expired connections once a second at most.
        let expires_at = (claims.exp.as_f64().unwrap_or(0.0) as u64).saturating_mul(1_000);
        Ok(Grants {
            all: if rules.roles.is_some() { claims.grants_if_any()? } else { claims.grants()? },
            subject: claims.sub,
            expires_at,
            key: rests_on,
            quota: claims.runnel_quota.map(Into::into).unwrap_or_default(),
        })
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("Verifier").field(&self.source.to_string()).finish()
    }
}

impl fmt::Display for KeySource {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            KeySource::File(path) => path.display().fmt(f),
            KeySource::Provider(published) => f.write_str(&published.address),
        }
    }
}

/// Checks a token's signature. Gives its claims, with its roles' grants in place of its own if there are roles, and
/// [`Grants::key`].
fn claims(token: &str, key: &Key, roles: Option<&Roles>) -> Result<(Claims, String), &'static str> {
    let Some(roles) = roles else {
        let decoded =
            jsonwebtoken::decode(token, &key.public, &key.rules).map_err(|error| explain(error.kind()))?;
        return Ok((decoded.claims, key.thumbprint.clone()));
    };
    let decoded = jsonwebtoken::decode::<Map<String, Value>>(token, &key.public, &key.rules);
    let mut all = decoded.map_err(|error| explain(error.kind()))?.claims;
    all.insert("runnel".into(), Value::Array(Vec::new()));
    all.remove("runnel_quota");
    let all = Value::Object(all);
    let claims = Claims::deserialize(&all).map_err(|_| "it needs the claims `sub` and `exp`")?;
    let Given { grants, thumbprints } = roles.give(&claims.sub, &all);
    Ok((Claims { runnel: grants, ..claims }, [&[&*key.thumbprint], &thumbprints[..]].concat().join(" ")))
}

/// What shards know a client by. Nobody can choose an id that gives the name of another subject's client.
pub fn session_name(subject: &str, client: [u8; 16]) -> [u8; 16] {
    let digest = digest::digest(&digest::SHA256, &[&client[..], subject.as_bytes()].concat());
    *digest.as_ref().first_chunk().expect("it has 32 bytes")
}

/// What shards know a subject by. It is never 0, which stands for clients without a token.
pub fn subject_hash(subject: &str) -> u64 {
    let digest = digest::digest(&digest::SHA256, subject.as_bytes());
    u64::from_le_bytes(*digest.as_ref().first_chunk().expect("it has 32 bytes")).max(1)
}

fn read(path: &std::path::Path) -> Result<Vec<u8>, Problem> {
    std::fs::read(path).map_err(|error| Problem(error.to_string()))
}

/// The library's own words could quote the token.
fn explain(kind: &ErrorKind) -> &'static str {
    match kind {
        ErrorKind::InvalidAlgorithm => "its algorithm is not its key's",
        ErrorKind::Json(_) | ErrorKind::MissingRequiredClaim(_) | ErrorKind::InvalidClaimFormat(_) => {
            "it needs the claims `sub`, `exp` and `runnel`, as in docs/operate/security.md, or the node needs --token-roles"
        }
        _ => "its signature is wrong",
    }
}
