//! What a node asks all other members before it does something to its folder that it cannot undo.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use runnel_cluster::peer::CopyEnd;
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;

use crate::founding::while_answering;
use crate::greeting::{Greeting, TIMEOUT};
use crate::{Config, versions};

const PAUSE: Duration = Duration::from_millis(200);
/// For so long a damaged node looks for other copies of its shards.
const SEARCH_FOR_COPIES: Duration = Duration::from_secs(3);

pub struct Canvass<'a> {
    pub config: &'a Config,
    pub cluster: &'a Cluster,
    pub node: NodeId,
    pub listener: &'a TcpListener,
    pub stop: &'a AtomicBool,
    /// A broker is running, and answers on the listener.
    pub has_broker: bool,
}

impl Canvass<'_> {
    /// This node's shards of which fewer than `wanted` other members are heard to have a sound copy, with all that this one had `applied`.
    pub fn shards_with_fewer_copies(&self, wanted: usize, applied: &[CopyEnd]) -> io::Result<BTreeSet<u32>> {
        let ends = |copies: &[CopyEnd]| BTreeMap::from_iter(copies.iter().map(|it| (it.shard, it.end)));
        let applied = ends(applied);
        let own = self.cluster.shards_on(self.node).filter(|it| {
            !it.is_pending && (!it.joining.contains(&self.node.0) || applied.contains_key(&it.id))
        });
        let mut holders = BTreeMap::from_iter(own.map(|shard| (shard.id, BTreeSet::new())));
        let patience = if self.has_broker { Duration::ZERO } else { SEARCH_FOR_COPIES };
        self.ask_until(patience, |_, answer| {
            let copies = ends(&answer.copies);
            holders.retain(|shard, nodes| {
                let has_copy = answer.cluster_id == self.cluster.id
                    && copies.get(shard).is_some_and(|end| Some(end) >= applied.get(shard));
                nodes.extend(has_copy.then_some(answer.node));
                nodes.len() < wanted
            });
            holders.is_empty()
        })?;
        Ok(holders.into_keys().collect())
    }

    /// If any member refuses this release, waits until most members accept it. False if the node was stopped first.
    pub fn await_upgrade(&self) -> io::Result<bool> {
        let (mut accepts, members) = (BTreeMap::new(), self.cluster.members.len());
        let note = |accepts: &mut BTreeMap<String, bool>, address: String, answer: Greeting| {
            let verdict = versions::check(&address, answer.versions());
            if accepts.insert(address, verdict.is_ok()) != Some(false)
                && let Err(why) = verdict
            {
                tracing::error!("{why}. This node waits, and the earlier release still opens its folder");
            }
            2 * (accepts.values().filter(|&&it| it).count() + 1) > members
        };
        let is_accepted =
            self.ask_until(Duration::ZERO, |address, answer| note(&mut accepts, address, answer))?;
        if !is_accepted && accepts.values().any(|&it| !it) {
            self.ask_until(Duration::MAX, |address, answer| note(&mut accepts, address, answer))?;
        }
        Ok(!self.stop.load(Ordering::Relaxed))
    }

    /// Asks everybody, once and then again for as long as `patience` lasts. Says whether some answer `settles` the question.
    fn ask_until(
        &self,
        patience: Duration,
        mut settles: impl FnMut(String, Greeting) -> bool,
    ) -> io::Result<bool> {
        let (began, own_ip) = (Instant::now(), self.listener.local_addr()?.ip());
        let mut ask_all = || {
            loop {
                let (sender, answers) = crossbeam_channel::unbounded();
                for member in self.cluster.members.iter().filter(|member| member.id != self.node.0) {
                    let (sender, address, tls) =
                        (sender.clone(), member.address.clone(), self.config.tls.clone());
                    let ask = move || {
                        let answer = Greeting::default().ask(own_ip, &address, tls.as_deref()).ok()?;
                        sender.send((address, answer)).ok()
                    };
                    std::thread::Builder::new().name("ask".into()).spawn(ask)?;
                }
                drop(sender);
                while let Ok((address, answer)) = answers.recv_timeout(2 * TIMEOUT) {
                    if settles(address, answer) {
                        return Ok(true);
                    }
                }
                if began.elapsed() >= patience || self.stop.load(Ordering::Relaxed) {
                    return Ok(false);
                }
                std::thread::sleep(PAUSE);
            }
        };
        match self.has_broker {
            true => ask_all(),
            false => while_answering(self.config, &Greeting::default(), self.listener, |_| ask_all())?,
        }
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::summary::LogEnd;
    use runnel_proto::wire::Member;

    use super::*;

    #[test]
    fn a_copy_counts_only_if_it_has_all_that_this_node_had_applied_even_as_a_joining_one() {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        listeners.iter().for_each(|it| it.set_nonblocking(true).unwrap());
        let member =
            |it: &TcpListener| Member { address: it.local_addr().unwrap().to_string(), ..Member::default() };
        let mut cluster = runnel_cluster::control::found(1, listeners.iter().map(member).collect(), 2);
        let own = cluster.members.iter().find(|it| it.address == member(&listeners[0]).address).unwrap().id;
        cluster.shards[2].joining = vec![own];
        let copies = |indexes: [u64; 3]| {
            Vec::from_iter(
                (0..).zip(indexes).map(|(shard, index)| CopyEnd { shard, end: LogEnd { term: 1, index } }),
            )
        };
        let (config, stop) = (&Config::default(), &AtomicBool::new(false));
        let canvass = Canvass {
            config,
            cluster: &cluster,
            node: NodeId(own),
            listener: &listeners[0],
            stop,
            has_broker: false,
        };
        let answer = Greeting { cluster_id: cluster.id, copies: copies([9, 8, 8]), ..Greeting::default() };
        // A busy machine may let a whole search pass without an answer.
        let mut searches = (0..20).map(|_| canvass.shards_with_fewer_copies(1, &copies([9; 3])).unwrap());
        let lacking = while_answering(config, &answer, &listeners[1], |_| searches.find(|it| it.len() < 3));
        assert_eq!(lacking.unwrap(), Some(BTreeSet::from([1, 2])));
    }
}
