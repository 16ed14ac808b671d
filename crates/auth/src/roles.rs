//! The file of roles, which gives grants to an identity provider's tokens by their groups and scopes.
//!
//! A token has the grants of the roles that it matches, and nothing else. Anything doubtful spoils the file, since a
//! misspelt condition must not be taken for none.

use aws_lc_rs::digest;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::Problem;
use crate::claims::{Claim, MAX_GRANTS};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roles {
    #[serde(default = "usual_groups_claim")]
    groups_claim: String,
    #[serde(default, rename = "role")]
    all: Vec<Role>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Role {
    /// A token must meet each of these three that is given.
    group: Option<String>,
    scope: Option<String>,
    subject: Option<String>,
    grants: Vec<Claim>,
    /// It changes if the role's meaning does, so that connections which rest on the old one can be closed.
    #[serde(skip)]
    thumbprint: String,
}

/// What the roles give to one token.
#[derive(Default)]
pub struct Given<'a> {
    pub grants: Vec<Claim>,
    pub thumbprints: Vec<&'a str>,
}

fn usual_groups_claim() -> String {
    "groups".into()
}

impl Roles {
    pub fn parse(text: &[u8]) -> Result<Roles, Problem> {
        let (text, _, is_malformed) = encoding_rs::UTF_8.decode(text);
        if is_malformed {
            return Err("it is not UTF-8".into());
        }
        // The parser's own words quote the line, which could be a secret that was put here by mistake.
        let mut roles: Roles = toml::from_str(&text).map_err(|error| {
            let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or("");
            Problem(format!("line {}: {}", 1 + before.matches('\n').count(), error.message()))
        })?;
        // An editor empties a file before it writes it, which must not close every connection.
        if roles.all.is_empty() {
            return Err("it has no `[[role]]`".into());
        }
        for (at, role) in roles.all.iter_mut().enumerate() {
            role.check().map_err(|why| Problem(format!("role {}: {why}", at + 1)))?;
            let meaning = serde_json::to_vec(&(&roles.groups_claim, &role)).expect("a role is plain data");
            role.thumbprint = BASE64.encode(&digest::digest(&digest::SHA256, &meaning).as_ref()[..16]);
        }
        Ok(roles)
    }

    pub fn thumbprints(&self) -> impl Iterator<Item = &str> {
        self.all.iter().map(|role| role.thumbprint.as_str())
    }

    /// `claims` are all those of a token whose signature has been checked.
    pub fn give(&self, subject: &str, claims: &Value) -> Given<'_> {
        // A claim's own name may have dots, as one that is a URL does.
        let nested = || self.groups_claim.split('.').fold(claims, |within, name| &within[name]);
        let groups = Vec::from_iter(texts(claims.get(&self.groups_claim).unwrap_or_else(nested)));
        let scopes = texts(&claims["scope"]).chain(texts(&claims["scp"])).flat_map(|list| list.split(' '));
        let scopes = Vec::from_iter(scopes);
        let is_met = |condition: &Option<String>, had: &[&str]| {
            condition.as_deref().is_none_or(|it| had.contains(&it))
        };
        let mut given = Given::default();
        for role in &self.all {
            if is_met(&role.group, &groups)
                && is_met(&role.scope, &scopes)
                && is_met(&role.subject, &[subject])
            {
                given.thumbprints.push(&role.thumbprint);
                for grant in role.grants.iter().filter_map(|grant| grant.for_subject(subject)) {
                    if !given.grants.contains(&grant) {
                        given.grants.push(grant);
                    }
                }
            }
        }
        given
    }
}

impl Role {
    fn check(&self) -> Result<(), String> {
        let conditions = Vec::from_iter([&self.group, &self.scope, &self.subject].into_iter().flatten());
        if conditions.is_empty() || conditions.iter().any(|it| it.is_empty()) {
            return Err("it needs a `group`, a `scope` or a `subject`, and none of them may be empty".into());
        }
        if self.scope.as_ref().is_some_and(|scope| scope.contains(' ')) {
            return Err("a `scope` is one word".into());
        }
        if !(1..=MAX_GRANTS).contains(&self.grants.len()) {
            return Err(format!("it must have 1 to {MAX_GRANTS} grants"));
        }
        self.grants.iter().try_for_each(Claim::check_in_role)
    }
}

/// A claim that is one text, or a list of them.
fn texts(claim: &Value) -> impl Iterator<Item = &str> {
    claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice).iter().filter_map(Value::as_str)
}
