//! Which gateway a client uses for each node.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::hub::Hub;
use crate::trunk::{OPEN, Trunk};
use crate::{Pipe, SETTINGS, number};

/// For how long new pipes avoid a gateway whose trunk has died. Those that are open stay where they are.
const AVOID_FOR: Duration = Duration::from_secs(5);

static PLAN: OnceLock<Plan> = OnceLock::new();

struct Plan {
    hub: Arc<Hub>,
    nodes: Vec<String>,
    groups: usize,
    host: Option<usize>,
    hosts: usize,
    shares: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Clients are numbered in the order of their first calls.
    clients: HashMap<usize, usize>,
    /// By client or host, and by gateway.
    trunks: HashMap<(usize, usize), Arc<Trunk>>,
    failed_at: HashMap<usize, Instant>,
}

/// Has this process's clients reach these nodes through gateways from now on, if the trial is on.
pub fn set_nodes(nodes: Vec<String>) {
    let Some(groups @ 1..) = number("RUNNEL_NEAR_GATEWAYS") else { return };
    let place = std::env::var("RUNNEL_NEAR_HOST").unwrap_or_default();
    let (host, hosts) = place.split_once('/').expect("RUNNEL_NEAR_HOST must be I/N or /N");
    let parse = |text: &str| text.parse().expect("RUNNEL_NEAR_HOST must have numbers");
    PLAN.get_or_init(|| Plan {
        hub: Hub::start(None).expect("a thread can be started").0,
        groups: nodes.len().min(groups as usize),
        nodes,
        host: (!host.is_empty()).then(|| parse(host)),
        hosts: parse(hosts),
        shares: number("RUNNEL_NEAR_SHARE").unwrap_or(0) > 0,
        state: Mutex::default(),
    });
}

/// Opens a pipe for the client that has this key. Gives nothing if the node is to be dialled directly.
pub fn connect(client: usize, address: &str) -> Option<io::Result<Pipe>> {
    let plan = PLAN.get()?;
    let target = plan.nodes.iter().position(|node| node == address)?;
    Some(plan.connect(client, target))
}

/// Writes what corked pipes have queued.
pub fn flush() {
    PLAN.get().into_iter().for_each(|plan| plan.hub.wake());
}

impl Plan {
    fn connect(&self, client: usize, target: usize) -> io::Result<Pipe> {
        let State { clients, trunks, failed_at } = &mut *self.state.lock();
        let (count, now) = (clients.len(), Instant::now());
        let client = *clients.entry(client).or_insert(count);
        let host = self.host.unwrap_or(client) % self.hosts;
        let group_of = |node| node * self.groups / self.nodes.len();
        let group = Vec::from_iter((0..self.nodes.len()).filter(|&node| group_of(node) == group_of(target)));
        trunks.retain(|&(_, gateway), trunk| {
            let is_dead = trunk.is_dead.load(SeqCst);
            failed_at.extend(is_dead.then_some((gateway, now)));
            !is_dead
        });
        // The two spares lie a third of the group apart, so with one group they are in the other zones.
        let first = host * group.len() / self.hosts;
        let choices = [0, 1, 2].map(|spare| group[(first + spare * group.len().div_ceil(3)) % group.len()]);
        let is_sound = |gateway: &usize| failed_at.get(gateway).is_none_or(|&at| now > at + AVOID_FOR);
        let gateway = choices.into_iter().find(is_sound).unwrap_or(choices[0]);
        let key = (if self.shares { host } else { client }, gateway);
        let trunk = match trunks.get(&key) {
            Some(trunk) => trunk.clone(),
            None => {
                let dialled = self.hub.dial(&self.nodes[gateway], SETTINGS.client_interval);
                dialled.inspect_err(|_| _ = failed_at.insert(gateway, now))?
            }
        };
        trunks.insert(key, trunk.clone());
        let (stream, mut routes) = (trunk.new_stream(), trunk.routes.lock());
        let (pipe, route) = Pipe::new(trunk.clone(), stream);
        routes.insert(stream, route);
        drop(routes);
        trunk.send(stream, OPEN, format!("{} {}", self.nodes[gateway], self.nodes[target]).as_bytes());
        Ok(pipe)
    }
}
