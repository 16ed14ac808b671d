//! Access tokens, which are JSON Web Tokens. `docs/operate/security.md` has their form.
//!
//! A [`Signer`] has a private key and issues them. A [`Verifier`] has only public keys, and turns a token
//! into [`Grants`]. No error or log line from here holds any part of a token or a private key.

#![deny(missing_docs)]

mod claims;
mod keys;
mod published;
mod realm;
mod roles;
mod signer;
mod verifier;

pub use claims::ends_with_separator;
pub use keys::KeySet;
pub use published::Published;
pub use realm::Realm;
pub use runnel_proto::grants::{Action, EVERY_TOPIC, Grant, Grants, Names, Scope};
pub use runnel_proto::wire::Quota;
pub use signer::Signer;
pub use verifier::{KeyFile, KeySource, MAX_TOKEN_BYTES, Verifier, session_name, subject_hash};

/// What is wrong with a key, a file of keys, or a token that is to be made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Problem(String);

impl From<&str> for Problem {
    fn from(what: &str) -> Problem {
        Problem(what.into())
    }
}
