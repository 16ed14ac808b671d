//! Whose tokens a cluster takes, and for whom they must have been made.
//!
//! An identity provider signs with the same keys for all its users. So a signature alone does not keep a token for
//! staging out of production.

use serde_json::Value;

use crate::Problem;
use crate::claims::Claims;

/// What an `aud` must include on a node that has been given no audience.
const DEFAULT_AUDIENCE: &str = "runnel";

/// What a token's `iss` and `aud` must be.
#[derive(Clone, Debug, Default)]
pub struct Realm {
    /// Unless this is empty, a token's `iss` must be one of these.
    pub issuers: Vec<String>,
    /// Unless this is empty, a token's `aud` must include one of these. Otherwise it must include `runnel`, or be absent.
    pub audiences: Vec<String>,
}

impl Realm {
    /// For an identity provider's tokens, which must name both their issuer and their audience.
    pub fn of_provider(mut self) -> Result<Realm, Problem> {
        if self.issuers.is_empty() {
            return Err("an identity provider's tokens need --token-issuer: give the `issuer` of its OpenID configuration".into());
        }
        if self.audiences.is_empty() {
            self.audiences.push(DEFAULT_AUDIENCE.into());
        }
        Ok(self)
    }

    pub(crate) fn check(&self, claims: &Claims) -> Result<(), &'static str> {
        if !self.issuers.is_empty() && !self.issuers.iter().any(|issuer| claims.iss == *issuer) {
            return Err("its `iss` is missing, or not among this node's --token-issuer");
        }
        let named = claims.aud.as_array().map_or(std::slice::from_ref(&claims.aud), Vec::as_slice);
        let is_for = |audience: &str| named.iter().any(|name| name == audience);
        match &self.audiences[..] {
            [] if claims.aud == Value::Null || is_for(DEFAULT_AUDIENCE) => Ok(()),
            [] => Err("its `aud` does not include `runnel`"),
            audiences if audiences.iter().any(|audience| is_for(audience)) => Ok(()),
            _ => Err("its `aud` is missing, or does not include this node's --token-audience"),
        }
    }
}
