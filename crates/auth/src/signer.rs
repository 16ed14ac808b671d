//! A private key, and the tokens that it signs. Nodes never have one.

use std::time::SystemTime;

use aws_lc_rs::signature::Ed25519KeyPair;
use jsonwebtoken::jwk::{Jwk, ThumbprintHash};
use jsonwebtoken::{Algorithm, EncodingKey, Header};

use crate::claims::Claims;
use crate::{Grant, MAX_TOKEN_BYTES, Problem, Quota};

const PEM_TAG: &str = "PRIVATE KEY";
/// A key's id is this much of its thumbprint, which is 96 bits.
const ID_LENGTH: usize = 16;

/// An Ed25519 key that issues tokens.
#[derive(Clone)]
pub struct Signer {
    private: EncodingKey,
    public: Jwk,
    issuer: Option<String>,
    audience: Option<String>,
    quota: Quota,
}

/// Shows nothing of the private key.
impl std::fmt::Debug for Signer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Signer").field("id", &self.id()).finish_non_exhaustive()
    }
}

impl Signer {
    /// Makes a new key.
    pub fn generate() -> Signer {
        let der = Ed25519KeyPair::generate().and_then(|pair| pair.to_pkcs8v1());
        Signer::from_der(der.expect("the system has randomness").as_ref()).expect("it has just been made")
    }

    /// Reads what [`to_pem`](Self::to_pem) or `openssl genpkey -algorithm ed25519` wrote.
    pub fn from_pem(text: &[u8]) -> Result<Signer, Problem> {
        let (text, ..) = encoding_rs::UTF_8.decode(text);
        let signer = pem::parse(text.as_bytes()).ok().and_then(|pem| Signer::from_der(pem.contents()));
        signer.ok_or("it is not an Ed25519 private key in PEM".into())
    }

    fn from_der(der: &[u8]) -> Option<Signer> {
        let private = EncodingKey::from_ed_der(der);
        let mut public = Jwk::from_encoding_key(&private, Algorithm::EdDSA).ok()?;
        // So that an id is never taken for a flag.
        let thumbprint = public.thumbprint(ThumbprintHash::SHA256).ok()?.replace('-', "_");
        public.common.key_id = Some(thumbprint[..ID_LENGTH].into());
        Some(Signer { private, public, issuer: None, audience: None, quota: Quota::default() })
    }

    /// Gives its tokens an `iss` and an `aud`.
    pub fn naming(self, issuer: Option<String>, audience: Option<String>) -> Signer {
        Signer { issuer, audience, ..self }
    }

    /// Gives its tokens a quota.
    pub fn with_quota(self, quota: Quota) -> Signer {
        Signer { quota, ..self }
    }

    /// The private key, to be kept secret.
    pub fn to_pem(&self) -> String {
        pem::encode(&pem::Pem::new(PEM_TAG, self.private.as_bytes()))
    }

    /// The `kid` of its public key and its tokens.
    pub fn id(&self) -> &str {
        self.public.common.key_id.as_deref().expect("it was given one")
    }

    pub(crate) fn public(&self) -> &Jwk {
        &self.public
    }

    /// Issues a token. Its expiry is rounded up to a whole second.
    pub fn sign(&self, subject: &str, expires_at: SystemTime, grants: &[Grant]) -> Result<String, Problem> {
        let since = expires_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let exp = since.as_secs().saturating_add(u64::from(since.subsec_nanos() > 0)).into();
        let claims = Claims {
            sub: subject.into(),
            exp,
            nbf: None,
            iss: self.issuer.clone().into(),
            aud: self.audience.clone().into(),
            runnel: grants.iter().map(Into::into).collect(),
            runnel_quota: (self.quota != Quota::default()).then(|| self.quota.into()),
        };
        claims.grants().map_err(Problem)?;
        let header = Header { kid: Some(self.id().into()), ..Header::new(Algorithm::EdDSA) };
        let token = jsonwebtoken::encode(&header, &claims, &self.private)
            .map_err(|error| Problem(error.to_string()))?;
        if token.len() > MAX_TOKEN_BYTES {
            return Err(Problem(format!("it would be longer than {MAX_TOKEN_BYTES} bytes")));
        }
        Ok(token)
    }
}
