//! What becomes of a node's data when its broker ends: it is opened again, set aside, deleted or left alone.
//!
//! One process runs one broker after another on its folder. A [`LifeCycle`] outlasts them. It names one [`Step`] at a
//! time, and the driver carries that out and calls the method that the step names.
//!
//! Its rules are these:
//!
//! 1. Data is set aside only if the description, or the nodes themselves, say that two others have each of its shards.
//! 2. A damaged disk that still opens stays in use while no other node within reach has one of its shards.
//! 3. Data that may have acknowledged what no other disk has is marked when it is set aside, and is then never deleted.
//! 4. Data is deleted only if this very process has served on it, handed everything over, and been removed.
//! 5. A machine that has been replaced or superseded changes nothing, unless it has no replicas.

mod copies;
mod run;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use runnel_cluster::control::REPLICAS;
use runnel_cluster::identity::{ClusterIdentity, Superseded};
use runnel_cluster::peer::CopyEnd;
use runnel_cluster::witness::Proof;
use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Shard};

pub use copies::{CopyCount, CopyQuestion};
pub use run::Run;

/// Why a broker has ended, or could not start.
#[derive(Clone, Debug, PartialEq)]
pub enum Ending {
    /// The store has found damage.
    Damaged(String),
    /// The disk is an old one, or contradicts itself, so none of it may be kept.
    Distrusted(String),
    /// The node is no longer a member.
    Removed(NodeId),
    /// The cluster has gone on without what this disk has.
    Superseded,
    /// It was told to stop, or has failed in a way that says nothing against its data.
    Other,
}

/// What the driver must do next.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Run a broker on whatever the folder has. Then call [`LifeCycle::ended`].
    Serve,
    /// Note the damage in the folder, and run a broker that avoids the work which has met it. Then call [`LifeCycle::ended`].
    ServeWithDamage,
    /// Ask the other members which of this node's shards lack copies. Then call [`LifeCycle::copies_counted`].
    CountCopies(CopyQuestion),
    /// Ask any node for the description that this one has lost. Then call [`LifeCycle::cluster_found`].
    FindCluster,
    /// Ask briefly for a later description than this. Then call [`LifeCycle::cluster_found`].
    FindUpdate(Cluster),
    /// See whether another process answers as this member at its address. Then call [`LifeCycle::address_checked`].
    CheckAddress {
        /// The cluster's id.
        cluster: u64,
        /// The member.
        node: NodeId,
    },
    /// Set aside all but the recent log, which has the replicas' votes and newest entries. Then call [`LifeCycle::log_rescued`].
    RescueLog,
    /// Set all data aside. Then call [`LifeCycle::done`].
    SetAside {
        /// It must never be deleted.
        is_irreplaceable: bool,
    },
    /// Blank a folder that has no replicas. Then call [`LifeCycle::done`].
    Erase,
    /// Delete the data of a node that has been removed, since no erasure reaches it any more. Then call [`LifeCycle::done`].
    DeleteData,
    /// End the process, and leave the data as it is.
    Exit(Exit),
}

/// Why the process ends.
#[derive(Clone, Debug, PartialEq)]
pub enum Exit {
    /// For the reason for which its broker did.
    AsEnded,
    /// Another process has taken its place.
    Replaced,
    /// The disk can't be trusted for this reason, and there are no two other nodes to rebuild it from.
    NoRebuild(String),
    /// The disk can't be trusted for this reason, and the cluster has no member at this address.
    NoMember(String),
    /// This description has removed the node. The folder must remember it, since the others may be out of reach at the next start.
    Removed(NodeId, Box<Cluster>),
}

/// A disk that can't be trusted.
#[derive(Clone, Debug)]
struct Fault {
    why: String,
    /// The recent log may be kept, if it is intact.
    may_keep_log: bool,
}

/// Each state waits for the answer to one [`Step`].
#[derive(Clone, Debug)]
enum State {
    Serving,
    DeletingData(Ending, Box<Run>),
    /// The disk has served on an operator's word and was then found to be old, perhaps because it has a successor.
    CheckingForSuccessor(Ending),
    SeekingOneCopy(Fault),
    RecallingCluster(Fault),
    /// A rebuilt disk would prove a successor's disk old, and the two would discard their data in turns.
    CheckingBeforeRebuild(Fault, NodeId),
    /// An old disk's description is old too, and may be from before the other copies were made.
    Updating(Fault, NodeId, Box<Cluster>),
    /// A move that is aimed back at a node which it was leaving calls that node joining, whether or not it still has its
    /// copy. Only that node can say.
    SeekingTwoCopies(Fault, NodeId, Box<Cluster>),
    RescuingLog,
    Emptying,
    Exited,
}

/// See the module.
#[derive(Clone, Debug)]
pub struct LifeCycle {
    state: State,
    address: String,
    /// The node has been told of others through which it can join.
    can_join: bool,
    /// The newest description of the cluster.
    known: Option<Cluster>,
    /// The identity that has replaced one which this node took while it had no data. `known` was forgotten then.
    successor: Option<ClusterIdentity>,
    /// This process found the node's id, and has not served under it.
    is_new: bool,
    /// That id was made for this process, or was still a member's while it ran.
    was_admitted: bool,
    /// The disk may have acknowledged messages that no other has. It was its cluster's only one when it was last opened, or
    /// has served although it was old, or is from before a salvage.
    is_irreplaceable: bool,
    /// How far the replicas of the last broker had applied.
    applied: Vec<CopyEnd>,
    damage_found: u64,
    proven_mark: Option<Proof>,
}

impl LifeCycle {
    /// For a process that has just started at `address`. Its first step is [`Step::Serve`].
    pub fn new(address: String, can_join: bool) -> LifeCycle {
        LifeCycle {
            state: State::Serving,
            address,
            can_join,
            known: None,
            successor: None,
            is_new: false,
            was_admitted: false,
            is_irreplaceable: false,
            applied: Vec::new(),
            damage_found: 0,
            proven_mark: None,
        }
    }

    /// The newest description that this process has had.
    pub fn known(&self) -> Option<&Cluster> {
        self.known.as_ref()
    }

    /// A blank folder must take no description that this identity replaces.
    pub fn successor(&self) -> Option<&ClusterIdentity> {
        self.successor.as_ref()
    }

    /// Whether this process has found the node's id, and has not served under it.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// How many brokers of this process have ended, or could not start, for damage.
    pub fn damage_found(&self) -> u64 {
        self.damage_found
    }

    /// What the next broker must be given in [`Node::succeed`](crate::Node::succeed).
    pub fn proven_mark(&self) -> Option<Proof> {
        self.proven_mark
    }

    /// A blank folder has found its cluster. `was_admitted` says that the cluster has made an id for this very process.
    pub fn joined(&mut self, was_admitted: bool) {
        self.is_new = true;
        self.was_admitted |= was_admitted;
    }

    /// A broker has ended. `run` is absent if the folder's identity could not be read.
    pub fn ended(&mut self, ending: Ending, run: Option<Run>) -> Step {
        assert!(matches!(self.state, State::Serving), "no broker runs in {:?}", self.state);
        let Some(mut run) = run else { return self.judge(ending, false) };
        self.is_new &= !run.has_served;
        self.was_admitted |= run.was_member;
        self.is_irreplaceable = run.began_alone || run.has_served && matches!(ending, Ending::Distrusted(_));
        (self.known, self.applied) = (Some(run.latest.clone()), std::mem::take(&mut run.applied));
        if run.has_opened {
            self.proven_mark = run.proven_mark;
        }
        if run.is_data_spare {
            return self.enter(State::DeletingData(ending, Box::new(run)), Step::DeleteData);
        }
        if matches!(ending, Ending::Removed(_)) && !self.is_new {
            tracing::warn!(
                "this folder's data has been kept, and no erasure will reach it. Delete it once you need none of it"
            );
        }
        self.look_for_successor(ending, run)
    }

    fn look_for_successor(&mut self, ending: Ending, run: Run) -> Step {
        match run.superseded {
            Some(Superseded::Contradicted) => {
                let step = Step::CheckAddress { cluster: run.latest.id, node: run.node };
                return self.enter(State::CheckingForSuccessor(ending), step);
            }
            // A disk without data may change its identity on a peer's word.
            Some(Superseded::ReplacedBy(successor)) if !run.has_replicas => {
                let is_still_a_member =
                    successor.id == run.latest.id && successor.members.contains(&run.node.0);
                if self.is_new || is_still_a_member {
                    (self.successor, self.known) = (Some(successor), None);
                }
            }
            _ => {}
        }
        self.judge(ending, run.has_opened)
    }

    fn judge(&mut self, ending: Ending, has_opened: bool) -> Step {
        match ending {
            Ending::Damaged(why) => {
                self.damage_found += 1;
                // A lone disk is rebuilt only if it has forgotten the others, and then none of its log may be kept.
                let is_alone = self.known.as_ref().is_some_and(|known| known.members.len() == 1);
                let fault = Fault { why, may_keep_log: !is_alone };
                let member =
                    self.known.as_ref().and_then(|known| Some((known, known.member_at(&self.address)?)));
                match member.filter(|&(known, node)| has_opened && can_rebuild(known, node)) {
                    Some((known, node)) => {
                        let step = self.count_copies(known, node, 1);
                        self.enter(State::SeekingOneCopy(fault), step)
                    }
                    None => self.prepare_rebuild(fault),
                }
            }
            Ending::Distrusted(why) => self.prepare_rebuild(Fault { why, may_keep_log: false }),
            // The node that let it in had not heard that the last one at this address was removed.
            Ending::Removed(node) if self.is_new && !self.was_admitted && self.can_join => {
                tracing::info!("node {node}, which had this address, has been removed; joining as a new one");
                self.set_aside()
            }
            Ending::Superseded if self.successor.is_some() && self.known.is_none() => {
                tracing::info!(
                    "this empty node had heard of a cluster that has been replaced; looking again"
                );
                self.proven_mark = None;
                self.enter(State::Emptying, Step::Erase)
            }
            Ending::Removed(_) | Ending::Superseded | Ending::Other => self.exit(Exit::AsEnded),
        }
    }

    /// Answers [`Step::CountCopies`] with the shards that lack copies.
    pub fn copies_counted(&mut self, shards: &BTreeSet<u32>) -> Step {
        match self.leave() {
            State::SeekingOneCopy(fault) if shards.is_empty() => self.prepare_rebuild(fault),
            State::SeekingOneCopy(Fault { why, .. }) => {
                tracing::error!(
                    "damage found: {why}. No other node within reach has a copy of the shards {shards:?}, so this one keeps \
                     its data, and opens it again. Start the nodes that are down. If there are none, see docs/operate/failures.md"
                );
                self.enter(State::Serving, Step::ServeWithDamage)
            }
            State::SeekingTwoCopies(fault, _, cluster) if shards.is_empty() => {
                self.rebuild_under(fault, *cluster)
            }
            State::SeekingTwoCopies(fault, node, cluster) => {
                tracing::error!(
                    "this disk can't be trusted: {}. The node waits until two others have the shards {shards:?}, and \
                     then rebuilds. Start the nodes that are down. If they are gone for good, see docs/operate/failures.md",
                    fault.why
                );
                self.update(fault, node, *cluster)
            }
            state => panic!("no copies were to be counted in {state:?}"),
        }
    }

    fn prepare_rebuild(&mut self, fault: Fault) -> Step {
        let Some(known) = &self.known else {
            tracing::error!(
                "this disk can't be trusted: {}. Asking other nodes whether they can rebuild it",
                fault.why
            );
            return self.enter(State::RecallingCluster(fault), Step::FindCluster);
        };
        let Some(node) = known.member_at(&self.address) else { return self.exit(Exit::NoMember(fault.why)) };
        let step = Step::CheckAddress { cluster: known.id, node };
        self.enter(State::CheckingBeforeRebuild(fault, node), step)
    }

    /// Answers [`Step::FindCluster`] or [`Step::FindUpdate`].
    pub fn cluster_found(&mut self, found: Option<Cluster>) -> Step {
        match (self.leave(), found) {
            (State::RecallingCluster(fault), None) => self.exit(Exit::NoRebuild(fault.why)),
            (State::RecallingCluster(fault), found) => {
                self.known = found;
                self.prepare_rebuild(fault)
            }
            // Nobody calls a removed node, so nothing else would ever stop it.
            (State::Updating(_, node, _), Some(later)) if later.has_removed(node) => {
                self.exit(Exit::Removed(node, Box::new(later)))
            }
            (State::Updating(fault, node, earlier), later) => {
                let cluster =
                    later.filter(|it| it.member_at(&self.address) == Some(node)).unwrap_or(*earlier);
                let is_moving = cluster.shards_on(node).any(|shard| !shard.leaving.is_empty());
                if can_rebuild(&cluster, node) {
                    self.rebuild_under(fault, cluster)
                } else if is_moving && cluster.members.len() >= REPLICAS {
                    let step = self.count_copies(&cluster, node, 2);
                    self.enter(State::SeekingTwoCopies(fault, node, Box::new(cluster)), step)
                } else {
                    self.exit(Exit::NoRebuild(fault.why))
                }
            }
            (state, _) => panic!("no description was wanted in {state:?}"),
        }
    }

    /// Answers [`Step::CheckAddress`].
    pub fn address_checked(&mut self, is_replaced: bool) -> Step {
        match self.leave() {
            State::CheckingForSuccessor(_) | State::CheckingBeforeRebuild(..) if is_replaced => {
                self.exit(Exit::Replaced)
            }
            State::CheckingForSuccessor(ending) => self.judge(ending, true),
            State::CheckingBeforeRebuild(fault, node) => {
                let known = self.known.clone().expect("it has named the member");
                if can_rebuild(&known, node) {
                    self.rebuild_under(fault, known)
                } else {
                    self.update(fault, node, known)
                }
            }
            state => panic!("no address was to be checked in {state:?}"),
        }
    }

    fn update(&mut self, fault: Fault, node: NodeId, cluster: Cluster) -> Step {
        self.enter(State::Updating(fault, node, Box::new(cluster.clone())), Step::FindUpdate(cluster))
    }

    fn rebuild_under(&mut self, fault: Fault, cluster: Cluster) -> Step {
        self.is_irreplaceable |= self.known.as_ref().is_some_and(|known| known.epoch != cluster.epoch);
        self.known = Some(cluster);
        tracing::error!(
            "this disk can't be trusted: {}. Setting its data aside, and rebuilding from other nodes",
            fault.why
        );
        if fault.may_keep_log { self.enter(State::RescuingLog, Step::RescueLog) } else { self.set_aside() }
    }

    /// Answers [`Step::RescueLog`], with the damage if the recent log has some too.
    pub fn log_rescued(&mut self, rescued: Result<(), String>) -> Step {
        assert!(matches!(self.state, State::RescuingLog), "no log was to be rescued in {:?}", self.state);
        if let Err(why) = rescued {
            tracing::error!("the recent log can't be kept, so every replica starts again empty: {why}");
            return self.set_aside();
        }
        tracing::warn!("the recent log is intact, so every replica keeps its vote and will be repaired");
        self.enter(State::Serving, Step::Serve)
    }

    fn set_aside(&mut self) -> Step {
        self.proven_mark = None;
        let is_irreplaceable = std::mem::take(&mut self.is_irreplaceable);
        self.enter(State::Emptying, Step::SetAside { is_irreplaceable })
    }

    /// Answers a step that has no result.
    pub fn done(&mut self) -> Step {
        match self.leave() {
            State::DeletingData(ending, run) => self.look_for_successor(ending, *run),
            State::Emptying => self.enter(State::Serving, Step::Serve),
            state => panic!("an answer is missing in {state:?}"),
        }
    }

    fn count_copies(&self, cluster: &Cluster, node: NodeId, wanted: usize) -> Step {
        Step::CountCopies(CopyQuestion {
            cluster: cluster.clone(),
            node,
            wanted,
            applied: self.applied.clone(),
        })
    }

    fn leave(&mut self) -> State {
        std::mem::replace(&mut self.state, State::Exited)
    }

    fn enter(&mut self, state: State, step: Step) -> Step {
        self.state = state;
        step
    }

    fn exit(&mut self, why: Exit) -> Step {
        self.enter(State::Exited, Step::Exit(why))
    }
}

/// Whether two other nodes have all that this one has. A cluster that has only just grown may not be there yet.
pub fn can_rebuild(cluster: &Cluster, node: NodeId) -> bool {
    let is_safe = |shard: &Shard| {
        let settled = shard.all_node_ids().filter(|other| !shard.joining.contains(&other.0));
        shard.joining.contains(&node.0) || settled.count() >= REPLICAS
    };
    cluster.members.len() >= REPLICAS && cluster.shards_on(node).all(is_safe)
}
