//! A question that waits behind the log. `answers.rs` runs it, once the entries before it are applied and its record is loaded.

use bytes::Bytes;
use runnel_cluster::control;
use runnel_model::channel::Key;
use runnel_model::fingerprint::Fingerprint;
use runnel_model::ids::{ConnectionId, GroupId, SessionId, SubjectId, TopicId};
use runnel_proto::limits::{MAX_NAME_BYTES, MAX_PAGE_ITEMS};
use runnel_proto::wire::{Admin, Cluster, Open, admin};
use runnel_proto::{Code, Error, Position, Token, wire};

use super::reply_to::{FollowId, ReplyTo};
use crate::state::SlotId;

/// A hold that is asked for.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    pub slot: SlotId,
    pub group: GroupId,
    pub window: u32,
    /// `None` for a named attach. A `reattach` does not say whether it is for a loan.
    pub deadline: Option<u32>,
    /// The leader keeps nothing for a lease, and only says where it stands.
    pub is_lease: bool,
    /// The call is a `reattach`.
    pub is_return: bool,
    /// The call is a retry, and the client's access token no longer grants the channel. Nothing is delivered to it.
    pub is_forbidden: bool,
}

/// What must be so before an outcome is told.
#[derive(Clone, Copy, Debug)]
pub enum Condition {
    None,
    /// No earlier leader can be delivering.
    Fence,
    /// The other nodes have this one's description of the cluster.
    Spread,
    /// As for `Spread`, and the topics of `version` are confirmed. That is `None` until the call has been applied.
    /// If the call sets a topic's `history`, no shard holds messages any more that only a longer one would.
    TopicsConfirmed {
        version: Option<u64>,
        history_of: Option<u32>,
    },
}

impl Condition {
    /// What the outcome of a call to the control group waits for.
    pub fn of_admin(admin: &Admin, cluster: &Cluster) -> Condition {
        let history_of = match &admin.kind {
            Some(admin::Kind::SetTopic(change)) if change.history.is_some() => {
                cluster.topic(change.name.as_bytes()).map(|topic| topic.id)
            }
            _ => None,
        };
        if control::concerns_topics(admin) {
            Condition::TopicsConfirmed { version: None, history_of }
        } else {
            Condition::Spread
        }
    }
}

/// It keeps its slot pinned, if it has one.
#[derive(Debug)]
pub enum Query {
    /// `proposed_for` is the subject for which a new session is ahead of it in the log, if one is.
    Open {
        connection: ConnectionId,
        open: Open,
        /// The session that the client already had when this was read.
        returning: Option<SessionId>,
        proposed_for: Option<SubjectId>,
    },
    Outcome {
        reply_to: ReplyTo,
        fingerprint: Fingerprint,
        condition: Condition,
        wanted: Option<Wanted>,
    },
    Reattach {
        reply_to: ReplyTo,
        wanted: Wanted,
        token: Token,
        round: u64,
        taken: Position,
    },
    Extend {
        reply_to: ReplyTo,
        wanted: Wanted,
        token: Token,
    },
    Join(JoinCall),
    Follow {
        reply_to: ReplyTo,
        slot: SlotId,
        id: FollowId,
    },
    Inspect(ReplyTo, SlotId),
    Describe(ReplyTo),
    /// It is true only if this node was still the leader when the call came.
    Refusal(ReplyTo, Error),
    Page(PageCall),
}

impl Query {
    pub fn slot(&self) -> Option<SlotId> {
        match self {
            Query::Open { .. } | Query::Join(_) | Query::Describe(_) | Query::Refusal(..) => None,
            Query::Outcome { wanted, .. } => wanted.map(|wanted| wanted.slot),
            Query::Reattach { wanted, .. } | Query::Extend { wanted, .. } => Some(wanted.slot),
            Query::Inspect(_, slot) | Query::Follow { slot, .. } => Some(*slot),
            Query::Page(page) => page.slot(),
        }
    }

    /// The hold that it would grant or give back to its holder.
    pub fn wanted_hold(&self) -> Option<Wanted> {
        match *self {
            Query::Outcome { wanted, .. } => wanted.filter(|wanted| !wanted.is_forbidden),
            Query::Reattach { wanted, .. } => Some(wanted),
            _ => None,
        }
    }

    pub fn connection(&self) -> ConnectionId {
        match *self {
            Query::Open { connection, .. } => connection,
            _ => self.reply_to().expect("all others have one").connection,
        }
    }

    pub fn is_attach(&self) -> bool {
        matches!(self, Query::Outcome { wanted: Some(_), .. })
    }

    pub fn reply_to(&self) -> Option<ReplyTo> {
        match *self {
            Query::Open { .. } => None,
            Query::Outcome { reply_to, .. }
            | Query::Reattach { reply_to, .. }
            | Query::Extend { reply_to, .. }
            | Query::Join(JoinCall { reply_to, .. })
            | Query::Follow { reply_to, .. }
            | Query::Page(PageCall { reply_to, .. }) => Some(reply_to),
            Query::Inspect(reply_to, _) | Query::Describe(reply_to) | Query::Refusal(reply_to, _) => {
                Some(reply_to)
            }
        }
    }
}

/// A listing is put together on the thread that delivers messages, so its pages are short.
const MAX_LISTED: u32 = 256;

#[derive(Debug)]
pub struct PageCall {
    pub reply_to: ReplyTo,
    pub kind: PageKind,
    /// What it counts as in its subject's [pins](crate::context::Pin) while it waits for its turn.
    pub charged: u32,
}

#[derive(Debug)]
pub enum PageKind {
    Read(SlotId, wire::Read),
    /// With the group whose unread channels are wanted, if only those are.
    List(TopicId, Option<GroupId>, wire::List),
}

impl PageKind {
    pub fn list(topic: TopicId, unread_by: Option<GroupId>, list: &wire::List) -> Result<PageKind, Error> {
        if list.prefix.len().max(list.after.len()) > MAX_NAME_BYTES {
            return Err(Code::BadName.into());
        }
        let (prefix, after) = (Bytes::copy_from_slice(&list.prefix), Bytes::copy_from_slice(&list.after));
        Ok(PageKind::List(
            topic,
            unread_by,
            wire::List { prefix, after, limit: page_limit(list.limit).min(MAX_LISTED), ..*list },
        ))
    }
}

impl PageCall {
    pub fn slot(&self) -> Option<SlotId> {
        match self.kind {
            PageKind::Read(slot, _) => Some(slot),
            PageKind::List(..) => None,
        }
    }
}

pub fn page_limit(limit: u32) -> u32 {
    if limit == 0 { MAX_PAGE_ITEMS } else { limit.min(MAX_PAGE_ITEMS) }
}

/// The channels that a pool is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scope {
    pub topic: TopicId,
    pub group: GroupId,
    pub prefix: Bytes,
}

impl Scope {
    #[inline]
    pub fn covers(&self, key: Key) -> bool {
        key.topic == self.topic && key.name.starts_with(&self.prefix)
    }
}

#[derive(Debug)]
pub struct JoinCall {
    pub reply_to: ReplyTo,
    pub scope: Scope,
    pub member: u64,
    pub room: u32,
    pub keeps_alive: bool,
    pub stands_for: u32,
}
