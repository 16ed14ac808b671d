//! Public keys, in the form that identity providers publish: a JSON Web Key Set.
//!
//! A key decides the algorithm, and a token has no say in it. A set with anything secret in it is refused,
//! so that whoever reads a node's files can't make tokens.

use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk, PublicKeyUse, ThumbprintHash};
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde::{Deserialize, Serialize};

use crate::{Problem, Signer};

/// What a token's `aud` must include, if it has one.
const AUDIENCE: &str = "runnel";

pub(crate) struct Key {
    pub id: String,
    /// Unlike the id, it changes if the key does.
    pub thumbprint: String,
    pub public: DecodingKey,
    pub rules: Validation,
}

/// The contents of a file of keys.
#[derive(Default, Serialize, Deserialize)]
pub struct KeySet {
    keys: Vec<serde_json::Value>,
}

impl KeySet {
    /// Reads and checks one.
    pub fn parse(text: &[u8]) -> Result<KeySet, Problem> {
        // The parser's own words could quote a private key that was put here by mistake.
        let set: KeySet = serde_json::from_slice(text).map_err(|error| {
            Problem(format!(
                "it is not a JSON Web Key Set (line {}, column {})",
                error.line(),
                error.column()
            ))
        })?;
        set.usable().map(|_| set)
    }

    /// Its keys' ids, in their order.
    pub fn ids(&self) -> Vec<&str> {
        self.keys.iter().filter_map(|key| key["kid"].as_str()).collect()
    }

    /// Adds a signer's public key, unless it is there.
    pub fn add(&mut self, signer: &Signer) {
        if !self.ids().contains(&signer.id()) {
            self.keys.push(serde_json::to_value(signer.public()).expect("a key is plain data"));
        }
    }

    /// Takes a key out, and says whether it was there.
    pub fn remove(&mut self, id: &str) -> bool {
        self.keys.extract_if(.., |key| key["kid"] == id).count() > 0
    }

    /// What to write to the file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("keys are plain data") + "\n"
    }

    pub(crate) fn usable(&self) -> Result<Vec<Key>, Problem> {
        let mut keys: Vec<Key> = Vec::new();
        for (place, value) in self.keys.iter().enumerate() {
            let problem = |what| Problem(format!("key {} {what}", place + 1));
            let Some(key) = read(value).map_err(problem)? else { continue };
            if keys.iter().any(|other| other.id == key.id) {
                return Err(problem("has the same `kid` as another"));
            }
            keys.push(key);
        }
        Ok(keys)
    }
}

/// Nothing for a key that is not meant for signatures.
fn read(value: &serde_json::Value) -> Result<Option<Key>, &'static str> {
    const MALFORMED: &str = "is malformed";
    if value.get("d").is_some() || value.get("k").is_some() {
        return Err("is private or a shared secret; nodes take only public keys");
    }
    let key = Jwk::deserialize(value).map_err(|_| MALFORMED)?;
    if key.common.public_key_use == Some(PublicKeyUse::Encryption) {
        return Ok(None);
    }
    use Algorithm::{ES256, ES384, EdDSA, PS256, PS384, PS512, RS256, RS384, RS512};
    let fitting: &[Algorithm] = match &key.algorithm {
        AlgorithmParameters::OctetKeyPair(key) if key.curve == EllipticCurve::Ed25519 => &[EdDSA],
        AlgorithmParameters::EllipticCurve(key) if key.curve == EllipticCurve::P256 => &[ES256],
        AlgorithmParameters::EllipticCurve(key) if key.curve == EllipticCurve::P384 => &[ES384],
        AlgorithmParameters::RSA(_) => &[RS256, RS384, RS512, PS256, PS384, PS512],
        _ => return Err("is not Ed25519, P-256, P-384 or RSA"),
    };
    let algorithm = key.common.key_algorithm.map_or(Some(fitting[0]), |named| named.try_into().ok());
    let algorithm = algorithm.filter(|it| fitting.contains(it)).ok_or("has an `alg` that does not fit it")?;
    let mut rules = Validation::new(algorithm);
    // The library would judge these by the wall clock, which may be wrong.
    (rules.validate_exp, rules.validate_nbf) = (false, false);
    rules.set_audience(&[AUDIENCE]);
    Ok(Some(Key {
        id: key.common.key_id.clone().ok_or("has no `kid`")?,
        thumbprint: key.thumbprint(ThumbprintHash::SHA256).map_err(|_| MALFORMED)?,
        public: DecodingKey::from_jwk(&key).map_err(|_| MALFORMED)?,
        rules,
    }))
}
