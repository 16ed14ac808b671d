//! Carries out what a node's life cycle decides when its broker ends for a bad disk. Every step takes no time.

use std::collections::BTreeSet;

use runnel_engine::life_cycle::{CopyCount, CopyQuestion, Ending, Exit, Run, Step, can_rebuild};
use runnel_proto::NodeId;
use runnel_store::Error;

use super::{Work, World};

impl World {
    /// A node's broker has ended, or could not start, since its disk is damaged or distrusted.
    pub(super) fn broker_ended(&mut self, id: NodeId, ending: Ending) {
        let (Ending::Damaged(why) | Ending::Distrusted(why)) = &ending else { unreachable!("{ending:?}") };
        // A folder's identity is rewritten when its node can first be rebuilt.
        let given = &self.nodes[id.0 as usize - 1].given;
        let mut run = Run::new(id, if can_rebuild(given, id) { given } else { &self.cluster }.clone());
        self.process(id).into_iter().for_each(|process| run.end(&process.broker));
        self.end_process(id);
        let mut life = self.node(id).life.take().expect("its process has been started");
        let (mut step, mut is_waiting) = (life.ended(ending.clone(), Some(run)), false);
        loop {
            step = match step {
                Step::Serve => return self.start_broker(id, life),
                // A real broker would avoid the damage. This one meets it again.
                Step::ServeWithDamage => {
                    self.coverage.add("life cycle", "last copies are kept", 1);
                    self.assert_bad(id, why);
                    return self.start_broker(id, life);
                }
                // A real process would go on asking.
                Step::FindUpdate(_) if is_waiting => return self.restart_soon(id),
                Step::CountCopies(question) => {
                    let lacking = self.count_copies(&question);
                    is_waiting = !lacking.is_empty();
                    life.copies_counted(&lacking)
                }
                Step::FindCluster | Step::FindUpdate(_) => life.cluster_found(Some(self.cluster.clone())),
                Step::CheckAddress { .. } => life.address_checked(false),
                Step::RescueLog => {
                    let seed = self.chance.number();
                    match self.with_trap(id, Work::Recovery, |node| node.drive.set_checkpoints_aside(seed)) {
                        Ok(()) => {
                            self.note_rescue(id, why);
                            life.log_rescued(Ok(()))
                        }
                        Err(Error::Damaged(why)) => life.log_rescued(Err(why)),
                        Err(error) => return self.store_failed(id, Work::Recovery, error),
                    }
                }
                Step::SetAside { .. } => {
                    self.set_aside(id, why);
                    life.done()
                }
                // The operator moves the folder away, as the error says.
                Step::Exit(Exit::Removed(..) | Exit::NoMember(_)) if self.cluster.has_removed(id) => {
                    self.set_aside(id, why);
                    return self.start(id);
                }
                step => panic!("node {id} is not rebuilt after {ending:?}: {step:?}"),
            };
        }
    }

    fn count_copies(&self, question: &CopyQuestion) -> BTreeSet<u32> {
        if !self.counts_copies {
            return BTreeSet::new();
        }
        let (mut count, asker) = (CopyCount::new(question), question.node);
        for node in self.node_ids().into_iter().filter(|&node| question.cluster.member(node).is_some()) {
            let is_cut = self.links.cut.contains(&(asker, node)) || self.links.cut.contains(&(node, asker));
            if let Some(process) = self.process(node).filter(|process| !process.is_paused && !is_cut) {
                count.add(process.broker.cluster().id, node, &process.broker.sound_copies());
            }
        }
        count.lacking()
    }
}
