//! What a node asks all other members before it does something to its folder that it cannot undo.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use runnel_engine::life_cycle::{CopyCount, CopyQuestion};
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
    pub listener: &'a TcpListener,
    pub stop: &'a AtomicBool,
    /// A broker is running, and answers on the listener.
    pub has_broker: bool,
}

impl Canvass<'_> {
    /// The shards that lack copies.
    pub fn count_copies(&self, question: &CopyQuestion) -> io::Result<BTreeSet<u32>> {
        let mut count = CopyCount::new(question);
        let patience = if self.has_broker { Duration::ZERO } else { SEARCH_FOR_COPIES };
        self.ask_until(&question.cluster, question.node, patience, |_, answer| {
            count.add(answer.cluster_id, NodeId(answer.node), &answer.copies)
        })?;
        Ok(count.lacking())
    }

    /// If any member refuses this release, waits until most members accept it. False if the node was stopped first.
    pub fn await_upgrade(&self, cluster: &Cluster, node: NodeId) -> io::Result<bool> {
        let (mut accepts, members) = (BTreeMap::new(), cluster.members.len());
        let note = |accepts: &mut BTreeMap<String, bool>, address: String, answer: Greeting| {
            let verdict = versions::check(&address, answer.versions());
            if accepts.insert(address, verdict.is_ok()) != Some(false)
                && let Err(why) = verdict
            {
                tracing::error!("{why}. This node waits, and the earlier release still opens its folder");
            }
            2 * (accepts.values().filter(|&&it| it).count() + 1) > members
        };
        let is_accepted = self.ask_until(cluster, node, Duration::ZERO, |address, answer| {
            note(&mut accepts, address, answer)
        })?;
        if !is_accepted && accepts.values().any(|&it| !it) {
            self.ask_until(cluster, node, Duration::MAX, |address, answer| {
                note(&mut accepts, address, answer)
            })?;
        }
        Ok(!self.stop.load(Ordering::Relaxed))
    }

    /// Asks everybody, once and then again for as long as `patience` lasts. Says whether some answer `settles` the question.
    fn ask_until(
        &self,
        cluster: &Cluster,
        node: NodeId,
        patience: Duration,
        mut settles: impl FnMut(String, Greeting) -> bool,
    ) -> io::Result<bool> {
        let (began, own_ip) = (Instant::now(), self.listener.local_addr()?.ip());
        let mut ask_all = || {
            loop {
                let (sender, answers) = crossbeam_channel::unbounded();
                for member in cluster.members.iter().filter(|member| member.id != node.0) {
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
