//! What a running node does about being a member: it remembers the cluster beside its log, looks for the
//! cluster when it has lost touch, asks for its zone, and stops when it has been removed.
//!
//! Nothing here makes the engine wait for a disk or a name.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use runnel_cluster::identity::Relation;
use runnel_cluster::peer::{Item, Kind};
use runnel_engine::Node;
use runnel_engine::life_cycle::{Run, can_rebuild};
use runnel_proto::NodeId;
use runnel_proto::versions::DISK_FORMAT;
use runnel_proto::wire::Cluster;

use crate::greeting::Greeting;
use crate::{Config, Error, versions};

/// A node that has been out of touch for this long asks around. Restarts and failovers take less.
const OUT_OF_TOUCH: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_secs(1);

pub struct Membership<'a> {
    config: &'a Config,
    pub node: NodeId,
    own_ip: IpAddr,
    /// The newest description that the broker has had.
    latest: Cluster,
    /// To the thread that writes the identity.
    to_remember: Sender<Cluster>,
    /// The format with which that thread is known to have stamped the folder.
    pub stamp: Arc<AtomicU32>,
    stamp_asked_at: Instant,
    run: &'a mut Run,
    process_began: Instant,
    in_touch_at: Instant,
    zone_asked_at: Instant,
    /// The answer to the question that is under way, and how many there have been.
    asking: Option<Receiver<Greeting>>,
    asked: usize,
}

impl<'a> Membership<'a> {
    pub fn new(
        config: &'a Config,
        node: NodeId,
        own_ip: IpAddr,
        latest: Cluster,
        to_remember: Sender<Cluster>,
        run: &'a mut Run,
        process_began: Instant,
    ) -> Membership<'a> {
        let (in_touch_at, zone_asked_at) = (Instant::now(), Instant::now());
        let (asking, asked) = (None, 0);
        Membership {
            config,
            node,
            own_ip,
            stamp: Arc::new(AtomicU32::new(latest.stamp())),
            stamp_asked_at: in_touch_at,
            latest,
            to_remember,
            run,
            process_began,
            in_touch_at,
            zone_asked_at,
            asking,
            asked,
        }
    }

    /// To be called a few times a second. `has_links` says whether any other node is connected.
    pub fn keep(&mut self, broker: &mut Node, has_links: bool, now: Instant) -> Result<(), Error> {
        if let Some(required) = broker.unreadable_format() {
            return Err(Error::Outdated { required, newest: DISK_FORMAT.newest });
        }
        if (self.run.has_served() || broker.serves()) && (has_links || broker.cluster().members.len() == 1) {
            self.in_touch_at = now;
        }
        self.ask_around(broker, now);
        self.remember(broker);
        self.keep_stamp(broker, now);
        self.run.observe(broker, now - self.process_began);
        if broker.is_removed() {
            return Err(Error::Removed(self.node));
        }
        let zone = &self.config.zone;
        let has_other_zone = broker.cluster().member(self.node).is_some_and(|member| member.zone != *zone);
        // A node that does not serve yet may go by an old description.
        if has_other_zone
            && !zone.is_empty()
            && self.run.has_served()
            && now >= self.zone_asked_at + ASK_AGAIN
        {
            self.zone_asked_at = now;
            broker.ask_for_zone(zone.clone());
        }
        Ok(())
    }

    /// Takes from a broker that has ended what the next one, or the process, must know.
    pub fn broker_ended(&mut self, broker: &Node) {
        self.remember(broker);
        self.run.end(broker);
    }

    /// The log has every description, but the log may be what is damaged.
    fn remember(&mut self, broker: &Node) {
        let cluster = broker.cluster();
        if cluster.version <= self.latest.version {
            return;
        }
        let gist =
            |cluster: &Cluster| (cluster.last_node, cluster.members.len(), can_rebuild(cluster, self.node));
        if gist(cluster) != gist(&self.latest) {
            self.to_remember.send(cluster.clone()).expect("the thread outlasts this");
        }
        self.latest = cluster.clone();
    }

    /// Has the folder stamped as the cluster requires. A full disk may fail that, so it is asked for until it has happened.
    fn keep_stamp(&mut self, broker: &mut Node, now: Instant) {
        let stamp = self.stamp.load(Ordering::Relaxed);
        broker.set_stamp(stamp);
        if stamp < self.latest.stamp() && now >= self.stamp_asked_at + ASK_AGAIN {
            self.stamp_asked_at = now;
            self.to_remember.send(self.latest.clone()).expect("the thread outlasts this");
        }
    }

    /// The broker calls only the few nodes that it depends on, and all of those may have been replaced.
    fn ask_around(&mut self, broker: &mut Node, now: Instant) {
        match self.asking.as_ref().map(Receiver::try_recv) {
            Some(Err(error)) if error.is_empty() => return,
            Some(Ok(Greeting { node, cluster: Some(cluster), is_current, .. }))
                if broker.meet(NodeId(node), &(&cluster).into(), Default::default()) == Relation::Peer =>
            {
                if is_current && cluster.member(self.node).is_some() {
                    self.run.confirm_membership();
                }
                broker.handle_peer(NodeId(node), Item { kind: Some(Kind::Cluster(cluster)) });
            }
            _ => {}
        }
        self.asking = None;
        if now < self.in_touch_at + OUT_OF_TOUCH {
            return;
        }
        let others = self.latest.members.iter().filter(|member| member.id != self.node.0);
        let leads: Vec<&String> = self.config.named().chain(others.map(|member| &member.address)).collect();
        // Each node that is out of reach costs seconds, and a removal may come meanwhile.
        let heard = self.latest.members.iter().find(|it| self.asked == 0 && broker.hears(NodeId(it.id)));
        let next = leads.get(self.asked % leads.len().max(1)).copied();
        let Some(lead) = heard.map(|member| &member.address).or(next).map(|lead| lead.to_string()) else {
            return;
        };
        let (own_ip, (sender, answer)) = (self.own_ip, crossbeam_channel::bounded(1));
        let tls = self.config.tls.clone();
        let ask = move || {
            let greeting = Greeting::default().ask(own_ip, &lead, tls.as_deref()).ok()?;
            versions::check(&lead, greeting.versions()).ok()?;
            sender.send(greeting).ok()
        };
        self.asking = std::thread::Builder::new().name("ask".into()).spawn(ask).is_ok().then_some(answer);
        self.asked += 1;
    }
}
