//! Tokens and files of keys, good and bad.

use std::time::{Duration, Instant, SystemTime};

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair, RSA_PKCS1_SHA256};
use base64::Engine;
use base64::prelude::{BASE64_URL_SAFE, BASE64_URL_SAFE_NO_PAD as BASE64};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use runnel_auth::{Action, Grant, KeySet, Names, Realm, Scope, Signer, Verifier};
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
    for names in [json!({"prefix": "alice/"}), json!({"prefix": "eu-"}), json!({"starts_with": "alice"})] {
        let mut grant = names;
        (grant["action"], grant["topic"]) = ("send".into(), "t".into());
        assert_eq!(outcome("runnel", json!([grant])), Ok(FAR * 1_000));
    }
    assert_eq!(outcome("runnel_quota", json!({"messages_per_second": 5})), Ok(FAR * 1_000));
    assert_eq!(outcome("exp", json!(1)), Err(Code::TokenExpired));
    for (name, value) in [
        ("exp", Value::Null),
        ("exp", json!(1_800_000_000_000u64)),
        ("exp", json!("never")),
        ("sub", Value::Null),
        ("sub", json!("")),
        ("aud", json!("other")),
        ("nbf", json!(FAR)),
        ("runnel_quota", json!({"messages_per_sec": 5})),
        ("runnel_quota", json!({"connections": 0})),
        ("runnel_quota", json!({"connections": null})),
        ("runnel_quota", json!({"stored_bytes": "1MiB"})),
        ("runnel", Value::Null),
        ("runnel", json!([])),
        ("runnel", json!([{"action": "send", "topic": "t", "prefix": "alice"}])),
        ("runnel", json!([{"action": "send", "topic": "t", "prefix": "users/zoë"}])),
        ("runnel", json!([{"action": "send", "topic": "t", "prefix": "a/", "starts_with": "a"}])),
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
        json!({"keys": [{"kty": "AKP", "kid": "a", "alg": "ML-DSA-44", "pub": "AA", "priv": "AA"}]})
            .to_string(),
    ] {
        std::fs::write(&file, &bad).unwrap();
        assert!(!verifier.reload() && Verifier::open(file.path()).is_err(), "{bad}");
        assert_eq!(verifier.confirm(&grants), Ok(()));
        assert!(verifier.key_file().is_refused);
    }
    // Another key under the same id is another key.
    std::fs::write(&file, keys_of(&new).replace(new.id(), old.id())).unwrap();
    assert!(verifier.reload() && !verifier.reload() && !verifier.key_file().is_refused);
    assert!(verifier.confirm(&grants).is_err() && verifier.verify(&token_of(&old)).is_err());
}

#[test]
fn no_key_outlasts_five_minutes_of_a_file_that_cannot_be_used() {
    let (old, new) = (Signer::generate(), Signer::generate());
    let (file, verifier) = verifier_of(&keys_of(&old));
    for _ in 0..2 {
        let grants = verifier.verify(&token_of(&old)).unwrap();
        std::fs::write(&file, keys_of(&new) + ",").unwrap();
        assert!((0..300).all(|_| !verifier.reload() && verifier.confirm(&grants).is_ok()));
        assert!(verifier.reload() && verifier.key_file().is_refused);
        assert!(verifier.confirm(&grants).is_err() && verifier.verify(&token_of(&old)).is_err());
        std::fs::write(&file, keys_of(&old)).unwrap();
        assert!(verifier.reload());
    }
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

fn public_key_of(signer: &Signer) -> Value {
    serde_json::from_str::<Value>(&keys_of(signer)).unwrap()["keys"][0].take()
}

fn with(mut key: Value, name: &str, value: Value) -> Value {
    key[name] = value;
    key
}

#[test]
fn a_key_that_cannot_be_used_is_skipped_and_keeps_no_withdrawn_one() {
    let [old, new, other] = [(); 3].map(|()| Signer::generate());
    let unusable = |name, value| with(public_key_of(&other), name, value);
    let modulus = |bytes| BASE64.encode(vec![0xc1; bytes]);
    for (key, skipped_keys) in [
        (json!({"kty": "EC", "crv": "P-521", "kid": "a", "x": "AA", "y": "AA"}), 1),
        (json!({"kty": "EC", "crv": "secp256k1", "kid": "a", "x": "AA", "y": "AA"}), 1),
        (json!({"kty": "AKP", "alg": "ML-DSA-44", "kid": "a", "pub": "AA"}), 1),
        (json!({"kty": "RSA", "alg": "RSA-OAEP-256", "kid": "a", "n": modulus(256), "e": "AQAB"}), 1),
        (json!({"kty": "RSA", "kid": "a", "n": modulus(128), "e": "AQAB"}), 1),
        (json!("no key"), 1),
        (unusable("alg", json!("HS256")), 1),
        (unusable("kid", Value::Null), 1),
        (unusable("use", json!("enc")), 0),
        (unusable("key_ops", json!(["encrypt"])), 0),
    ] {
        let (file, verifier) = verifier_of(&keys_of(&old));
        std::fs::write(&file, json!({"keys": [key, public_key_of(&new)]}).to_string()).unwrap();
        assert!(verifier.reload() && Verifier::open(file.path()).is_ok(), "{key}");
        let verdicts = [&old, &other, &new].map(|signer| verifier.verify(&token_of(signer)).is_ok());
        assert_eq!(
            (verdicts, verifier.key_file().skipped_keys),
            ([false, false, true], skipped_keys),
            "{key}"
        );

        std::fs::write(&file, json!({"keys": [key]}).to_string()).unwrap();
        assert!(verifier.reload() && verifier.verify(&token_of(&new)).is_err(), "{key}");
        assert_eq!(Verifier::open(file.path()).is_err(), skipped_keys > 0, "{key}");
    }
}

#[test]
fn keys_work_as_providers_really_spell_them() {
    let pair = aws_lc_rs::rsa::KeyPair::generate(aws_lc_rs::rsa::KeySize::Rsa2048).unwrap();
    let parts = aws_lc_rs::rsa::PublicKeyComponents::<Vec<u8>>::from(pair.public_key());
    let claims =
        json!({"sub": "bob", "exp": FAR, "runnel": [{"action": "admin", "topic": "*", "prefix": ""}]});
    let text =
        [json!({"alg": "RS256", "kid": "a"}), claims].map(|it| BASE64.encode(it.to_string())).join(".");
    let mut signature = vec![0; pair.public_modulus_len()];
    pair.sign(&RSA_PKCS1_SHA256, &SystemRandom::new(), text.as_bytes(), &mut signature).unwrap();
    let token = format!("{text}.{}", BASE64.encode(signature));

    let key = json!({"kty": "RSA", "kid": "a", "n": BASE64.encode(&parts.n), "e": BASE64.encode(&parts.e)});
    for keys in [
        vec![with(key.clone(), "n", BASE64_URL_SAFE.encode(&parts.n).into())],
        vec![with(key.clone(), "n", BASE64.encode([&[0], &parts.n[..]].concat()).into())],
        vec![with(key.clone(), "key_ops", json!(["verify"]))],
        ["PS256", "RS256", "RS512"].map(|algorithm| with(key.clone(), "alg", algorithm.into())).into(),
    ] {
        assert!(verifier_of(&json!({"keys": keys}).to_string()).1.verify(&token).is_ok(), "{keys:?}");
    }
    let signer = Signer::generate();
    assert!(verifier_of(&keys_of(&signer).replace("EdDSA", "Ed25519")).1.verify(&token_of(&signer)).is_ok());
}

#[test]
fn files_of_keys_may_begin_with_a_byte_order_mark() {
    let signer = Signer::generate();
    let utf_8 = |text: String| format!("\u{feff}{text}").into_bytes();
    let utf_16 = |text: String| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for save in [utf_8 as fn(String) -> Vec<u8>, utf_16] {
        assert_eq!(KeySet::parse(&save(keys_of(&signer))).unwrap().ids(), [signer.id()]);
        assert_eq!(Signer::from_pem(&save(signer.to_pem())).unwrap().id(), signer.id());
    }
}

#[test]
fn a_realm_requires_its_issuer_and_its_audience() {
    let key = Signer::generate();
    let realm = Realm { issuers: vec!["login".into(), "ops".into()], audiences: vec!["production".into()] };
    let verifier = verifier_of(&keys_of(&key)).1.within(realm);
    let is_taken = |issuer: Option<&str>, audience: Option<&str>| {
        let signer = Signer::from_pem(key.to_pem().as_bytes()).unwrap();
        verifier.verify(&token_of(&signer.naming(issuer.map(Into::into), audience.map(Into::into)))).is_ok()
    };
    assert!(is_taken(Some("login"), Some("production")) && is_taken(Some("ops"), Some("production")));
    assert!(!is_taken(None, Some("production")) && !is_taken(Some("other"), Some("production")));
    assert!(
        [None, Some("runnel"), Some("staging")].into_iter().all(|audience| !is_taken(Some("ops"), audience))
    );
}

#[test]
fn a_member_of_a_key_that_is_null_counts_as_absent() {
    let signer = Signer::generate();
    for member in ["use", "d", "key_ops", "alg"] {
        let mut key = public_key_of(&signer);
        key[member] = Value::Null;
        let (_file, verifier) = verifier_of(&json!({"keys": [key]}).to_string());
        assert!(verifier.verify(&token_of(&signer)).is_ok(), "{member}");
    }
}
