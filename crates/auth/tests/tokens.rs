//! Tokens and files of keys, good and bad.

use std::time::{Duration, Instant, SystemTime};

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use runnel_auth::{Action, Grant, KeySet, Names, Scope, Signer, Verifier};
use runnel_proto::Code;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

const FAR: u64 = 10_000_000_000;

fn verifier_of(keys: &str) -> (NamedTempFile, Verifier) {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, keys).unwrap();
    let verifier = Verifier::open(file.path()).unwrap();
    (file, verifier)
}

fn keys_of(signer: &Signer) -> String {
    let mut keys = KeySet::default();
    keys.add(signer);
    keys.to_json()
}

fn token_of(signer: &Signer) -> String {
    let grant = Grant {
        action: Action::Send,
        topic: "default".into(),
        names: Names::Channel("a".into()),
        group: None,
    };
    signer.sign("alice", SystemTime::now() + Duration::from_secs(600), &[grant]).unwrap()
}

#[test]
fn a_token_gives_what_it_was_signed_for_and_not_a_byte_of_it_can_change() {
    let signer = Signer::from_pem(Signer::generate().to_pem().as_bytes()).unwrap();
    let ((_file, verifier), token) = (verifier_of(&keys_of(&signer)), token_of(&signer));
    let grants = verifier.verify(&token).unwrap();
    assert_eq!(grants.subject, "alice");
    assert!(grants.allows(Action::Send, Scope::Channel(b"", b"a")));
    assert!(!grants.allows(Action::Send, Scope::Channel(b"", b"ab")));
    for at in 0..token.len() {
        let mut changed = token.clone();
        changed.replace_range(at..=at, if &token[at..=at] == "A" { "B" } else { "A" });
        assert_eq!(verifier.verify(&changed).unwrap_err().code(), Code::Unauthenticated, "byte {at}");
        assert_eq!(verifier.verify(&token[..at]).unwrap_err().code(), Code::Unauthenticated);
    }
}

#[test]
fn another_issuers_claims_are_taken_only_if_nothing_is_in_doubt() {
    let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap();
    let private = EncodingKey::from_ec_der(pair.to_pkcs8v1().unwrap().as_ref());
    let mut public = Jwk::from_encoding_key(&private, Algorithm::ES256).unwrap();
    public.common.key_id = Some("theirs".into());
    let keys = json!({ "keys": [public] }).to_string();
    let (_file, verifier) = verifier_of(&keys);
    let header = |algorithm| Header { kid: Some("theirs".into()), ..Header::new(algorithm) };
    let good = json!({"sub": "bob", "exp": FAR, "runnel": [{"action": "admin", "topic": "*", "prefix": ""}]});
    let outcome = |name: &str, value: Value| {
        let mut claims = good.as_object().unwrap().clone();
        claims.insert(name.into(), value);
        claims.retain(|_, value| !value.is_null());
        let token = jsonwebtoken::encode(&header(Algorithm::ES256), &claims, &private).unwrap();
        verifier.verify(&token).map(|grants| grants.expires_at).map_err(|error| error.code())
    };
    assert_eq!(outcome("iss", json!("someone")), Ok(FAR * 1_000));
    assert_eq!(outcome("aud", json!(["other", "runnel"])), Ok(FAR * 1_000));
    assert_eq!(outcome("exp", json!(FAR as f64 + 0.5)), Ok(FAR * 1_000));
    let in_group = json!([{"action": "consume", "topic": "t", "prefix": "", "group": "g"}]);
    assert_eq!(outcome("runnel", in_group), Ok(FAR * 1_000));
    assert_eq!(outcome("exp", json!(1)), Err(Code::TokenExpired));
    for (name, value) in [
        ("exp", Value::Null),
        ("exp", json!(1_800_000_000_000u64)),
        ("exp", json!("never")),
        ("sub", Value::Null),
        ("sub", json!("")),
        ("aud", json!("other")),
        ("nbf", json!(FAR)),
        ("runnel", Value::Null),
        ("runnel", json!([])),
        ("runnel", json!([{"action": "send", "topic": "t"}])),
        ("runnel", json!([{"action": "send", "topic": "", "prefix": ""}])),
        ("runnel", json!([{"action": "send", "topic": "t", "prefix": "", "channel": "a"}])),
        ("runnel", json!([{"action": "send", "topic": "t", "prefix": "", "group": "g"}])),
        ("runnel", json!([{"action": "read", "topic": "t", "prefix": "", "group": "g"}])),
        ("runnel", json!([{"action": "admin", "topic": "t", "prefix": "", "group": "g"}])),
        ("runnel", json!([{"action": "consume", "topic": "t", "prefix": "", "group": ""}])),
        ("runnel", json!([{"action": "consume", "topic": "t", "prefix": "", "group": null}])),
        ("runnel", json!([{"action": "consume", "topic": "t", "prefix": "", "groups": "g"}])),
    ] {
        assert_eq!(outcome(name, value.clone()), Err(Code::Unauthenticated), "{name}: {value}");
    }

    let secret = EncodingKey::from_secret(keys.as_bytes()).unwrap();
    let by_hmac = jsonwebtoken::encode(&header(Algorithm::HS256), &good, &secret).unwrap();
    assert!(verifier.verify(&by_hmac).unwrap_err().message.contains("algorithm"));
    let [none, claims] =
        [json!({"alg": "none", "kid": "theirs"}), good].map(|it| BASE64.encode(it.to_string()));
    assert_eq!(verifier.verify(&format!("{none}.{claims}.")).unwrap_err().code(), Code::Unauthenticated);
}

#[test]
fn a_bad_file_keeps_the_old_keys_and_a_good_one_withdraws_them() {
    let (old, new) = (Signer::generate(), Signer::generate());
    let (file, verifier) = verifier_of(&keys_of(&old));
    let grants = verifier.verify(&token_of(&old)).unwrap();
    for bad in [
        String::new(),
        new.to_pem(),
        json!({"keys": [{"kty": "oct", "kid": "a", "k": "c2VjcmV0"}]}).to_string(),
        keys_of(&new).replace("\"x\"", "\"d\": \"c2VjcmV0\", \"x\""),
        keys_of(&new).replace("EdDSA", "HS256"),
        keys_of(&new).replace("kid", "other"),
    ] {
        std::fs::write(&file, &bad).unwrap();
        assert!(!verifier.reload() && Verifier::open(file.path()).is_err(), "{bad}");
        assert_eq!(verifier.confirm(&grants), Ok(()));
    }
    // Another key under the same id is another key.
    std::fs::write(&file, keys_of(&new).replace(new.id(), old.id())).unwrap();
    assert!(verifier.reload() && !verifier.reload());
    assert!(verifier.confirm(&grants).is_err() && verifier.verify(&token_of(&old)).is_err());
}

#[test]
fn a_token_expires_by_the_time_that_the_node_has_told() {
    let signer = Signer::generate();
    let ((_file, verifier), token) = (verifier_of(&keys_of(&signer)), token_of(&signer));
    let past = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000);
    let old_token = signer.sign("alice", past, &verifier.verify(&token).unwrap().all).unwrap();
    verifier.set_time(FAR * 1_000, Instant::now());
    assert_eq!(verifier.verify(&token).unwrap_err().code(), Code::TokenExpired);
    verifier.set_time(500_000_000, Instant::now());
    assert!(verifier.verify(&old_token).is_ok());
}
