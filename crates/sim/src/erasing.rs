//! An operator who has the cluster erase at random moments, and the check that nothing dead is left afterwards.
//!
//! Erasing too much needs no check of its own. A zeroed message reads as damage, which no healthy disk may report, and
//! the judge of the history misses any message that has gone too early.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{Code, Reply, Start};
use runnel_proto::NodeId;
use runnel_proto::erasure::MIN_ERASE_WITHIN;
use runnel_proto::wire::ErasureStatus;
use runnel_store::memory::with_frames_expanded;

use crate::Subject;
use crate::agenda::{Moment, millis};
use crate::chance::Chance;
use crate::record::UNRECORDED_TOPIC;
use crate::world::{ClientId, World};

/// How long a healed cluster may take to erase. It may have to wait for an abandoned transfer to be forgotten.
const ERASING: Duration = Duration::from_secs(180);

/// See the module.
pub struct Eraser {
    chance: Chance,
    client: ClientId,
}

impl Eraser {
    pub fn draw(mut chance: Chance, world: &mut World) -> Eraser {
        let client = world.add_operator();
        if chance.one_in(2) {
            world.administer(client, Operation::SetEraseWithin(millis(MIN_ERASE_WITHIN)));
        }
        Eraser { chance, client }
    }

    /// Asks for erasure, and says when to do so again.
    pub fn ask(&mut self, world: &mut World) -> Moment {
        world.administer(self.client, Operation::Erase);
        world.now() + self.chance.span(millis(500)..millis(4_000))
    }

    /// Gives up whatever has not been answered.
    pub fn retire(self, world: &mut World) {
        world.kill_client(self.client);
    }
}

impl World {
    /// How far a running node has erased.
    pub fn erasure(&self, node: NodeId) -> Option<ErasureStatus> {
        self.status(node)?.erasure
    }

    /// Asks for erasure, and waits until every running member has finished, as `runnel cluster erase` does.
    pub fn erase(&mut self, client: ClientId) {
        self.insist(|world| world.administer(client, Operation::Erase)).expect("a request to erase is taken");
        let (cutoff, limit) = (self.cluster().erase_before, self.now() + ERASING);
        loop {
            let nodes = self
                .node_ids()
                .into_iter()
                .filter(|&node| self.cluster().member(node).is_some())
                .filter_map(|node| Some((node, self.status(node)?.erasure.unwrap_or_default())));
            let unfinished = Vec::from_iter(nodes.filter(|(_, erasure)| erasure.erased_before < cutoff));
            if unfinished.is_empty() {
                return;
            }
            assert!(self.now() < limit, "nodes have not erased up to {cutoff}: {unfinished:?}");
            self.node_ids().into_iter().for_each(|node| self.probe_shards(node));
            self.run_for(millis(250));
        }
    }

    /// Erases, and requires that the files have no body but those that these channels retained before.
    pub fn assert_erases(&mut self, subjects: &[Subject]) {
        let (client, mut retained) = (self.add_client(), BTreeSet::new());
        self.run_until("every call has ended", ERASING, |world| world.have_all_calls_ended());
        let scratch = [0, 1, 2].map(|number| Subject::new(UNRECORDED_TOPIC, &format!("s{number}")));
        let has_scratch = self.cluster().topic(UNRECORDED_TOPIC.as_bytes()).is_some();
        for subject in subjects.iter().chain(scratch.iter().filter(|_| has_scratch)) {
            let mut next = Some(Start::Oldest);
            while let Some(start) = next {
                next = match self
                    .insist(|world| world.call(client, subject, None, |it| Operation::Read(it, start, 0)))
                {
                    Ok(Reply::Page(page)) => {
                        retained.extend(page.messages.iter().filter_map(|message| number_of(&message.body)));
                        page.next_start()
                    }
                    // The page's first message has left the history meanwhile.
                    Err(failure) if failure.code() == Code::NotHeld && start != Start::Oldest => {
                        Some(Start::Oldest)
                    }
                    Err(failure) if matches!(failure.code(), Code::NoSuchChannel | Code::NotHeld) => None,
                    other => panic!("a channel can't be read: {subject:?} gives {other:?}"),
                };
            }
        }
        self.erase(client);
        self.close_client(client);
        for node in self
            .node_ids()
            .into_iter()
            .filter(|&node| self.erasure(node).is_some() && self.cluster().member(node).is_some())
        {
            for (file, mut bytes) in self.file_contents(node) {
                self.undo_flips(node, &file, &mut bytes);
                let bytes = with_frames_expanded(bytes);
                // The body of a message without headers follows their count, which is a zero.
                let mut stored =
                    bytes.split(|&byte| byte == 0).filter(|it| is_long_body(it)).filter_map(number_of);
                let dead = stored.find(|number| !retained.contains(number));
                assert_eq!(dead, None, "node {node} has a dead message in {file} after erasing");
            }
        }
        self.coverage.reach("erasures_checked");
    }
}

/// A body is its number, and then dots.
fn number_of(body: &[u8]) -> Option<u64> {
    str::from_utf8(body.split(|&byte| byte == b'.').next()?).ok()?.parse().ok()
}

/// Whether a body with enough dots begins here that no other bytes can be mistaken for it.
fn is_long_body(bytes: &[u8]) -> bool {
    bytes.iter().skip_while(|byte| byte.is_ascii_digit()).take(6).eq(b"......")
}
