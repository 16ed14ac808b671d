//! What an access token lets its bearer do. `docs/operate/security.md` says what each call needs.
//!
//! These are only ever made from a token whose signature has been checked, which `runnel-auth` does.

use std::fmt;

use crate::wire::Quota;
use crate::{Code, Error, name};

/// As a grant's topic: all of them. No topic can have this name.
pub const EVERY_TOPIC: &str = "*";

/// A kind of thing to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Appending messages.
    Send,
    /// Reading, following, inspecting and listing. None of these takes a hold or moves a position.
    Read,
    /// Reading, and also holding and borrowing in the grant's group.
    Consume,
    /// All of the others, and what operators do.
    Admin,
}

/// Some of a topic's channels.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Names {
    /// Those whose names start so. The empty prefix stands for the topic itself as well.
    Prefix(String),
    /// Just this one.
    Channel(String),
}

/// One action on some channels.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    pub action: Action,
    /// A topic's name, or [`EVERY_TOPIC`].
    pub topic: String,
    pub names: Names,
    /// The only group in which a `consume` grant may hold channels. `None` means every group.
    pub group: Option<String>,
}

/// What a call touches. An empty topic is `default`, as on the wire.
#[derive(Clone, Copy, Debug)]
pub enum Scope<'a> {
    /// A topic, and a channel in it.
    Channel(&'a [u8], &'a [u8]),
    /// A topic, and all channels in it that start so.
    Prefix(&'a [u8], &'a [u8]),
    /// All topics, and the nodes.
    Cluster,
}

/// All that one token says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grants {
    /// Whom it was issued to.
    pub subject: String,
    /// In milliseconds since the Unix epoch.
    pub expires_at: u64,
    /// The thumbprints of the key and of any roles that it rests on, with spaces between them.
    pub key: String,
    pub all: Vec<Grant>,
    pub quota: Quota,
}

impl Action {
    #[inline]
    fn includes(self, other: Action) -> bool {
        self == other || self == Action::Admin || (self, other) == (Action::Consume, Action::Read)
    }
}

impl Grant {
    /// `group` matters only to `consume`, where `None` asks for every group.
    #[inline]
    fn allows(&self, action: Action, group: Option<&[u8]>, scope: Scope) -> bool {
        let has_group = self.group.as_ref().is_none_or(|only| Some(only.as_bytes()) == group);
        let has_topic = |topic| self.topic.as_bytes() == name::or_default(topic) || self.topic == EVERY_TOPIC;
        self.action.includes(action)
            && (action != Action::Consume || has_group)
            && match (&self.names, scope) {
                (Names::Prefix(prefix), Scope::Channel(topic, name) | Scope::Prefix(topic, name)) => {
                    has_topic(topic) && name.starts_with(prefix.as_bytes())
                }
                (Names::Prefix(prefix), Scope::Cluster) => self.topic == EVERY_TOPIC && prefix.is_empty(),
                (Names::Channel(only), Scope::Channel(topic, name)) => {
                    has_topic(topic) && name == only.as_bytes()
                }
                (Names::Channel(_), Scope::Prefix(..) | Scope::Cluster) => false,
            }
    }

    fn scope(&self) -> Scope<'_> {
        match &self.names {
            Names::Prefix(prefix) => Scope::Prefix(self.topic.as_bytes(), prefix.as_bytes()),
            Names::Channel(channel) => Scope::Channel(self.topic.as_bytes(), channel.as_bytes()),
        }
    }
}

impl Grants {
    /// Whether some one grant covers it, which for `consume` means in every group. The time is not looked at.
    #[inline]
    pub fn allows(&self, action: Action, scope: Scope) -> bool {
        self.all.iter().any(|grant| grant.allows(action, None, scope))
    }

    /// The same, with a `FORBIDDEN` that says what is missing.
    #[inline]
    pub fn check(&self, action: Action, scope: Scope) -> Result<(), Error> {
        if self.allows(action, scope) { Ok(()) } else { Err(forbidden(action, scope)) }
    }

    /// Refuses the output of a conversation that they do not cover. An output is named `CONVERSATION/EPOCH`, so a prefix for
    /// a folder also fits the outputs of the conversation that has the folder's name. `holds_turns` is asked only then.
    #[inline]
    pub fn check_output(
        &self,
        topic: &[u8],
        name: &[u8],
        holds_turns: impl FnOnce() -> bool,
    ) -> Result<(), Error> {
        let Some(turns) = topic.strip_suffix(b".output") else { return Ok(()) };
        let digits = name.iter().rev().take_while(|it| it.is_ascii_digit()).count();
        let Some(conversation) = name[..name.len() - digits].strip_suffix(b"/").filter(|_| digits > 0) else {
            return Ok(());
        };
        let scopes = [Scope::Channel(topic, conversation), Scope::Channel(turns, conversation)];
        let covers = |grant: &Grant| {
            let group = grant.group.as_ref().map(String::as_bytes);
            scopes.into_iter().any(|scope| grant.allows(grant.action, group, scope))
        };
        if self.all.iter().any(covers) || !holds_turns() {
            Ok(())
        } else {
            Err(forbidden(Action::Read, scopes[1]))
        }
    }

    /// Checks the right to consume in one group. An empty name is `default`, as on the wire.
    #[inline]
    pub fn check_consume(&self, group: &[u8], scope: Scope) -> Result<(), Error> {
        let group = name::or_default(group);
        if self.all.iter().any(|grant| grant.allows(Action::Consume, Some(group), scope)) {
            return Ok(());
        }
        Err(forbidden_in_group(group, scope))
    }

    /// Whether they grant `consume` in at least one group.
    pub fn consumes_in_any_group(&self, scope: Scope) -> bool {
        self.all.iter().any(|it| it.allows(Action::Consume, it.group.as_ref().map(String::as_bytes), scope))
    }

    /// Whether no quota and no share of the disks applies. That is so for the cluster's operators, unless their token has a quota.
    #[inline]
    pub fn is_unlimited(&self) -> bool {
        self.allows(Action::Admin, Scope::Cluster) && self.quota == Quota::default()
    }

    /// Whether all that they rest on is among these thumbprints.
    pub fn rest_on(&self, thumbprints: &[String]) -> bool {
        self.key.split(' ').all(|needed| thumbprints.iter().any(|it| it == needed))
    }

    /// Whether these allow all that the others do.
    pub fn include(&self, others: &Grants) -> bool {
        others.all.iter().all(|other| {
            let group = other.group.as_ref().map(String::as_bytes);
            self.all.iter().any(|grant| grant.allows(other.action, group, other.scope()))
        })
    }
}

#[cold]
fn forbidden(action: Action, scope: Scope) -> Error {
    Error::new(Code::Forbidden, format!("the access token does not grant {action} on {scope}"))
}

#[cold]
fn forbidden_in_group(group: &[u8], scope: Scope) -> Error {
    let why = format!("the access token does not grant consume on {scope} for the group {:?}", text(group));
    Error::new(Code::Forbidden, why)
}

/// Shortens a name for an error message. It has not been checked yet, and may be megabytes long.
fn text(name: &[u8]) -> String {
    String::from_utf8_lossy(&name[..name.len().min(crate::limits::MAX_NAME_BYTES)]).into_owned()
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Action::Send => "send",
            Action::Read => "read",
            Action::Consume => "consume",
            Action::Admin => "admin",
        })
    }
}

impl fmt::Display for Scope<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let topic_of = |topic| text(name::or_default(topic));
        match *self {
            Scope::Channel(topic, name) => {
                write!(f, "the channel {:?} of the topic {:?}", text(name), topic_of(topic))
            }
            Scope::Prefix(topic, []) => write!(f, "all of the topic {:?}", topic_of(topic)),
            Scope::Prefix(topic, prefix) => {
                write!(f, "the prefix {:?} of the topic {:?}", text(prefix), topic_of(topic))
            }
            Scope::Cluster => f.write_str("the whole cluster"),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const ACTIONS: [Action; 4] = [Action::Send, Action::Read, Action::Consume, Action::Admin];

    fn grants() -> impl Strategy<Value = Grants> {
        let names = prop_oneof!["[ab]{0,2}".prop_map(Names::Prefix), "[ab]{1,2}".prop_map(Names::Channel)];
        let grant = (prop::sample::select(&ACTIONS), "[tu*]", names, prop::option::of("[gh]")).prop_map(
            |(action, topic, names, group)| Grant {
                action,
                topic,
                names,
                group: group.filter(|_| action == Action::Consume),
            },
        );
        prop::collection::vec(grant, 0..3).prop_map(|all| Grants {
            subject: String::new(),
            expires_at: 0,
            key: String::new(),
            all,
            quota: Quota::default(),
        })
    }

    #[test]
    fn a_grant_for_one_group_includes_neither_another_group_nor_all_of_them() {
        let consume = |group: Option<&str>| {
            let (names, group) = (Names::Prefix(String::new()), group.map(String::from));
            let all = vec![Grant { action: Action::Consume, topic: "t".into(), names, group }];
            Grants { subject: String::new(), expires_at: 0, key: String::new(), all, quota: Quota::default() }
        };
        let [every, one, other] = [None, Some("g"), Some("h")].map(consume);
        assert!(every.include(&one) && one.include(&one));
        assert!(!one.include(&every) && !one.include(&other));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]

        #[test]
        fn what_includes_other_grants_allows_all_that_they_do(
            wide in grants(), narrow in grants(), topic in "[tuv]", name in "[abc]{0,3}",
        ) {
            prop_assert!(narrow.include(&narrow));
            let (topic, name) = (topic.as_bytes(), name.as_bytes());
            for scope in [Scope::Channel(topic, name), Scope::Prefix(topic, name), Scope::Cluster] {
                for action in ACTIONS.into_iter().filter(|&action| narrow.allows(action, scope)) {
                    prop_assert!(wide.allows(action, scope) || !wide.include(&narrow));
                }
                for group in [b"g", b"h", b"i"].into_iter().filter(|it| narrow.check_consume(*it, scope).is_ok()) {
                    prop_assert!(wide.check_consume(group, scope).is_ok() || !wide.include(&narrow));
                }
            }
        }

        #[test]
        fn a_prefix_is_allowed_only_if_every_channel_in_it_is(
            grants in grants(), prefix in "[ab]{0,2}", rest in "[abc]{0,2}",
        ) {
            let name = format!("{prefix}{rest}");
            prop_assert!(
                grants.allows(Action::Consume, Scope::Channel(b"t", name.as_bytes()))
                    || !grants.allows(Action::Consume, Scope::Prefix(b"t", prefix.as_bytes()))
            );
        }
    }
}
