//! Public keys, in the form that identity providers publish: a JSON Web Key Set.
//!
//! A key decides the algorithm, and a token has no say in it. A set with anything secret in it is refused,
//! so that whoever reads a node's files can't make tokens. Any other key that can't be used is skipped, as RFC 7517
//! asks in section 5. To refuse the set for it would keep the keys valid that the set withdraws.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk, ThumbprintHash};
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Problem, Signer};

/// The members that hold a private key or a shared secret.
const SECRETS: [&str; 3] = ["d", "k", "priv"];
/// The sizes of modulus that the library verifies with.
const RSA_BYTES: std::ops::RangeInclusive<usize> = 256..=1_024;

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
    keys: Vec<Value>,
}

impl KeySet {
    /// Reads and checks one.
    pub fn parse(text: &[u8]) -> Result<KeySet, Problem> {
        let (text, ..) = encoding_rs::UTF_8.decode(text);
        // The parser's own words could quote a private key that was put here by mistake.
        let mut set: KeySet = serde_json::from_str(&text).map_err(|error| {
            Problem(format!(
                "it is not a JSON Web Key Set (line {}, column {})",
                error.line(),
                error.column()
            ))
        })?;
        // Some serializers write the members that are not set.
        set.keys
            .iter_mut()
            .filter_map(Value::as_object_mut)
            .for_each(|key| key.retain(|_, it| !it.is_null()));
        match set.keys.iter().position(|key| SECRETS.iter().any(|secret| key.get(secret).is_some())) {
            None => Ok(set),
            Some(at) => Err(Problem(format!(
                "key {} is private or a shared secret; nodes take only public keys",
                at + 1
            ))),
        }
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

    /// Why each signing key that nodes can't use is skipped.
    pub fn skipped(&self) -> Vec<Problem> {
        let problem = |(at, key): (usize, &Value)| {
            Some(Problem(format!(
                "key {} (`kid` {}) is skipped, since it {}",
                at + 1,
                key["kid"],
                read(key).err()?
            )))
        };
        self.keys.iter().enumerate().filter_map(problem).collect()
    }

    pub(crate) fn usable(&self) -> Vec<Key> {
        self.keys.iter().filter_map(|key| read(key).ok()?).collect()
    }
}

/// Nothing for a key that is not meant for signatures.
fn read(value: &Value) -> Result<Option<Key>, &'static str> {
    const MALFORMED: &str = "is malformed, or of a kind that is not supported";
    let is_for_signatures = value.get("use").is_none_or(|purpose| purpose == "sig")
        && value["key_ops"].as_array().is_none_or(|operations| operations.contains(&"verify".into()));
    if !is_for_signatures {
        return Ok(None);
    }
    let key = Jwk::deserialize(canonical(value.clone())?).map_err(|_| MALFORMED)?;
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
    // The verifier judges the audience, together with the issuer.
    rules.validate_aud = false;
    Ok(Some(Key {
        id: key.common.key_id.clone().ok_or("has no `kid`")?,
        thumbprint: key.thumbprint(ThumbprintHash::SHA256).map_err(|_| MALFORMED)?,
        public: DecodingKey::from_jwk(&key).map_err(|_| MALFORMED)?,
        rules,
    }))
}

/// Mends the spellings that providers publish and the library does not take.
fn canonical(mut key: Value) -> Result<Value, &'static str> {
    // RFC 9864's name for EdDSA with this curve.
    if key["alg"] == "Ed25519" {
        key["alg"] = "EdDSA".into();
    }
    for name in ["n", "e", "x", "y"] {
        let Some(text) = key[name].as_str() else { continue };
        let bytes =
            BASE64.decode(text.trim_end_matches('=')).map_err(|_| "has a number that is not base64url")?;
        // RSA's numbers must have no leading zero, while a curve's have a fixed length.
        let zeros = bytes.iter().take_while(|&&byte| byte == 0 && matches!(name, "n" | "e")).count();
        if name == "n" && !RSA_BYTES.contains(&(bytes.len() - zeros)) {
            return Err("is an RSA key of fewer than 2,048 bits, or more than 8,192");
        }
        key[name] = BASE64.encode(&bytes[zeros..]).into();
    }
    Ok(key)
}
