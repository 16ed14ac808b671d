//! A call's way into the log: its session, its rights, its quotas, and the command that it becomes.

pub(super) mod appends;
pub(super) mod audited;
pub(super) mod binder;
pub(super) mod bindings;
pub(super) mod budget;
pub(super) mod calls;
pub(super) mod connections;
pub(super) mod deferred;
mod deletes;
pub(super) mod forecasts;
pub(super) mod intake;
pub(super) mod latecomers;
pub(super) mod rations;
mod reporters;
pub(super) mod rights;
pub(super) mod rows;
pub(super) mod stored_commits;
pub(super) mod target;
