//! Turns tokens into grants, by the keys in a file that may change.
//!
//! A file that can't be used may have been meant to withdraw any key. So the keys from before stay only for long enough to
//! mend it, and the log and [`KeyFile`] say so.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Instant, SystemTime};

use aws_lc_rs::digest;
use jsonwebtoken::errors::ErrorKind;
use parking_lot::{Mutex, RwLock};
use runnel_proto::{Code, Error};

use crate::claims::Claims;
use crate::keys::Key;
use crate::{Grants, KeySet, Problem, Realm};

/// The longest token. It fits in a `Hello`, and in the headers that proxies pass.
pub const MAX_TOKEN_BYTES: usize = 8 << 10;
/// How far ahead of this node's time an issuer's clock may be, for `nbf`. Expiry gets no such grace.
const LEEWAY_MILLIS: u64 = 60_000;
/// For so many looks at a file that can't be used, the earlier keys stay. A node looks once a second.
const REFUSED_LOOKS: u64 = 300;

/// What has become of the file of keys as it was last seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyFile {
    /// It can't be used, so earlier keys are in force, or none.
    pub is_refused: bool,
    /// The signing keys that were skipped in the file that is in force.
    pub skipped_keys: usize,
}

/// The public keys of a node.
pub struct Verifier {
    path: PathBuf,
    realm: Realm,
    keys: RwLock<Arc<Vec<Key>>>,
    file: Mutex<KeyFile>,
    /// What the last look at the file gave, good or bad.
    seen: Mutex<Result<Vec<u8>, Problem>>,
    /// How many looks in a row have found a file that can't be used.
    refused_looks: AtomicU64,
    opened: Instant,
    /// The time of day at the moment `opened`, in milliseconds since the Unix epoch, or 0 until the node has told the time.
    time_at_opening: AtomicU64,
}

impl Verifier {
    /// Reads a file of keys.
    pub fn open(path: impl Into<PathBuf>) -> Result<Verifier, Problem> {
        let path = path.into();
        let seen = read(&path);
        let in_file = |problem: &Problem| Problem(format!("{}: {problem}", path.display()));
        let set = parse(&seen).map_err(|problem| in_file(&problem))?;
        if let ([], [problem, ..]) = (&set.usable()[..], &set.skipped()[..]) {
            return Err(in_file(&Problem(format!("it has no usable key: {problem}"))));
        }
        let verifier = Verifier {
            path,
            realm: Realm::default(),
            keys: RwLock::default(),
            file: Mutex::default(),
            seen: Mutex::new(seen),
            refused_looks: AtomicU64::new(0),
            opened: Instant::now(),
            time_at_opening: AtomicU64::new(0),
        };
        verifier.take(&set);
        Ok(verifier)
    }

    /// Takes only the tokens of this realm.
    pub fn within(self, realm: Realm) -> Verifier {
        Verifier { realm, ..self }
    }

    /// For the metrics.
    pub fn key_file(&self) -> KeyFile {
        *self.file.lock()
    }

    fn take(&self, set: &KeySet) {
        let skipped = set.skipped();
        for problem in &skipped {
            tracing::warn!(file = %self.path.display(), "{problem}");
        }
        *self.keys.write() = Arc::new(set.usable());
        self.refused_looks.store(0, Ordering::Relaxed);
        *self.file.lock() = KeyFile { is_refused: false, skipped_keys: skipped.len() };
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

    /// Looks at the file again, and says whether it has taken other keys. A running node does this.
    pub fn reload(&self) -> bool {
        let has_changed = self.take_changed_file();
        let is_over =
            self.key_file().is_refused && self.refused_looks.fetch_add(1, Ordering::Relaxed) == REFUSED_LOOKS;
        if is_over {
            tracing::error!(file = %self.path.display(), "refusing all access tokens until the file of keys is mended");
            *self.keys.write() = Arc::default();
        }
        has_changed || is_over
    }

    fn take_changed_file(&self) -> bool {
        let (mut seen, now) = (self.seen.lock(), read(&self.path));
        if *seen == now {
            return false;
        }
        *seen = now;
        let file = self.path.display();
        match parse(&seen) {
            Ok(set) => {
                tracing::info!(%file, ids = ?set.ids(), "the token keys have changed");
                self.take(&set);
                true
            }
            Err(problem) => {
                tracing::error!(%file, "keeping the old token keys for five minutes at most, since the file can't be used: {problem}");
                self.file.lock().is_refused = true;
                false
            }
        }
    }

    /// What [`Grants::key`] may be, for grants that still stand.
    pub fn thumbprints(&self) -> Vec<String> {
        self.keys.read().iter().map(|key| key.thumbprint.clone()).collect()
    }

    /// Checks a token, which takes tens of microseconds. Refuses with `UNAUTHENTICATED` or `TOKEN_EXPIRED`.
    pub fn verify(&self, token: &str) -> Result<Grants, Error> {
        if token.is_empty() {
            return Err(Code::Unauthenticated.into());
        }
        let grants = self.decode(token).map_err(|why| {
            Error::new(Code::Unauthenticated, format!("the access token is not valid: {why}"))
        })?;
        self.confirm(&grants).map(|()| grants)
    }

    /// Checks, cheaply, that grants have not expired and that their key has not been withdrawn.
    pub fn confirm(&self, grants: &Grants) -> Result<(), Error> {
        if self.now() >= grants.expires_at {
            Err(Code::TokenExpired.into())
        } else if self.keys.read().iter().any(|key| key.thumbprint == grants.key) {
            Ok(())
        } else {
            Err(Error::new(Code::Unauthenticated, "the access token's key has been withdrawn"))
        }
    }

    fn decode(&self, token: &str) -> Result<Grants, String> {
        if token.len() > MAX_TOKEN_BYTES {
            return Err(format!("it is longer than {MAX_TOKEN_BYTES} bytes"));
        }
        let header = jsonwebtoken::decode_header(token).map_err(|_| "it is not a signed JSON Web Token")?;
        let keys = self.keys.read().clone();
        // Several keys may have one `kid`, usually each for another algorithm.
        let mut outcome = Err("its `kid` is not among the usable keys of this node's --token-keys");
        for key in keys.iter().filter(|key| Some(&key.id) == header.kid.as_ref()) {
            let decoded = jsonwebtoken::decode::<Claims>(token, &key.public, &key.rules);
            outcome = decoded.map(|decoded| (key, decoded.claims)).map_err(|error| explain(error.kind()));
            if outcome.is_ok() {
                break;
            }
        }
        let (key, claims) = outcome?;
        self.realm.check(&claims)?;
        let not_before = claims.nbf.as_ref().and_then(serde_json::Number::as_f64).unwrap_or(0.0);
        if (not_before * 1_000.0) as u64 > self.now() + LEEWAY_MILLIS {
            return Err("its `nbf` is yet to come".into());
        }
        // Whole seconds, so that a node looks for expired connections once a second at most.
        let expires_at = (claims.exp.as_f64().unwrap_or(0.0) as u64).saturating_mul(1_000);
        Ok(Grants {
            all: claims.grants()?,
            subject: claims.sub,
            expires_at,
            key: key.thumbprint.clone(),
            quota: claims.runnel_quota.map(Into::into).unwrap_or_default(),
        })
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("Verifier").field(&self.path).finish()
    }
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

fn parse(text: &Result<Vec<u8>, Problem>) -> Result<KeySet, Problem> {
    KeySet::parse(text.as_ref().map_err(Problem::clone)?)
}

/// The library's own words could quote the token.
fn explain(kind: &ErrorKind) -> &'static str {
    match kind {
        ErrorKind::InvalidAlgorithm => "its algorithm is not its key's",
        ErrorKind::Json(_) | ErrorKind::MissingRequiredClaim(_) | ErrorKind::InvalidClaimFormat(_) => {
            "it needs the claims `sub`, `exp` and `runnel`, as in docs/operate/security.md"
        }
        _ => "its signature is wrong",
    }
}
