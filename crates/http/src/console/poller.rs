//! The one client with which a node looks at its cluster, and the rounds in which it asks every node how it is.
//! It begins with a visit and ends some minutes after the last, so a console that nobody opens costs nothing.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use runnel_client::diagnosis::Cause;
use runnel_client::{Builder, Channel, Client, Cluster, Failure, ShardId};
use runnel_node::Vitals;
use serde_json::json;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::alarms::Alarms;
use super::health::Health;
use super::history::{History, Point};
use super::lagging::Lagging;
use super::pace::Pace;
use super::recent::Recent;
use super::shapes::Written;
use crate::Problem;
use crate::roles::Role;

const ROUND: Duration = Duration::from_secs(1);
/// A round takes this much more for each node.
const ROUND_PER_NODE: Duration = Duration::from_millis(10);
/// A node that has not answered by then is shown as unreachable.
const NODE_PATIENCE: Duration = Duration::from_secs(2);
const CALL_PATIENCE: Duration = Duration::from_secs(5);
/// The first survey may have to wait for a silent node, and then for a stalled probe.
const FIRST_PICTURE_PATIENCE: Duration = Duration::from_secs(8);
/// The rounds go on so long after a visit, for the plots to have no hole after a look at another tab.
const LINGER: Duration = Duration::from_secs(300);
/// Between two calls of the search for lagging channels, in the whole cluster.
const PAUSE: Duration = Duration::from_millis(250);
/// The search rests once nobody has looked for so long.
const UNWATCHED: Duration = Duration::from_secs(10);

/// The node's poller, if it has one just now.
#[derive(Clone)]
pub struct Pollers {
    builder: Arc<Builder>,
    vitals: Arc<Vitals>,
    present: Arc<Mutex<Option<Arc<Poller>>>>,
}

pub struct Poller {
    pub client: Client,
    pub recent: Recent,
    pub lagging: Mutex<Lagging>,
    pace: Pace,
    walks_pace: Pace,
    visited_at: Mutex<Instant>,
    knows_cluster: bool,
    picture: watch::Sender<Option<Arc<Picture>>>,
}

/// What one round has seen.
pub struct Picture {
    pub health: Health,
    pub written: Written,
}

impl Pollers {
    pub fn new(builder: Builder, vitals: Arc<Vitals>) -> Pollers {
        Pollers { builder: Arc::new(builder.deadline(CALL_PATIENCE)), vitals, present: Arc::default() }
    }

    pub(super) fn visit(&self) -> Result<Arc<Poller>, Problem> {
        let mut present = self.present.lock();
        if let Some(poller) = &*present {
            *poller.visited_at.lock() = Instant::now();
            return Ok(poller.clone());
        }
        let cluster_id = self.vitals.cluster_id();
        let poller = Arc::new(Poller {
            client: Builder::clone(&self.builder).cluster_id(cluster_id).build().map_err(Failure::Refused)?,
            recent: Recent::default(),
            lagging: Mutex::default(),
            pace: Pace::default(),
            walks_pace: Pace::default(),
            visited_at: Mutex::new(Instant::now()),
            knows_cluster: cluster_id.is_some(),
            picture: watch::Sender::default(),
        });
        tokio::spawn(self.clone().keep(poller.clone(), cluster_id));
        Ok(present.insert(poller).clone())
    }

    async fn keep(self, poller: Arc<Poller>, cluster_id: Option<u64>) {
        let search = tokio::spawn(look_for_lagging(poller.clone()));
        let (mut history, mut alarms) = (History::default(), Alarms::default());
        // An empty node may first hear of a cluster that a restore has replaced. The next visit then makes another poller.
        while poller.unvisited() < LINGER && self.vitals.cluster_id() == cluster_id {
            let (began, mut pause) = (Instant::now(), ROUND);
            if let Ok(cluster) = poller.client.ready().await {
                pause = period(&cluster);
                // A client is not told of every step of a move, so the last survey may have found a newer description.
                let surveyed =
                    poller.picture.borrow().as_ref().map(|picture| picture.health.0.cluster.clone());
                let cluster = surveyed.filter(|it| it.version > cluster.version).unwrap_or(cluster);
                let survey = Builder::clone(&self.builder).deadline(NODE_PATIENCE).survey(cluster).await;
                poller.show(Health(survey), &mut history, &mut alarms);
            }
            tokio::time::sleep_until(began + pause).await;
        }
        search.abort();
        *self.present.lock() = None;
    }
}

impl Poller {
    pub fn unvisited(&self) -> Duration {
        self.visited_at.lock().elapsed()
    }

    pub async fn picture(&self) -> Result<Arc<Picture>, Problem> {
        let mut pictures = self.picture.subscribe();
        let picture = timeout(FIRST_PICTURE_PATIENCE, pictures.wait_for(Option::is_some)).await;
        let picture = picture.ok().and_then(Result::ok).and_then(|picture| picture.clone());
        picture.ok_or_else(|| {
            Problem::unavailable(match self.knows_cluster {
                true => "this node is still starting, and no other answers; see its log",
                false => "this node has found no cluster yet; a new one needs runnel cluster init, and otherwise see its log",
            })
        })
    }

    pub async fn role(&self, topic: &str) -> Result<Role, Problem> {
        Ok(Role::of(&*self.client.ready().await?, topic))
    }

    /// Makes a call to a shard when its leader has rested.
    pub async fn paced<F: Future>(&self, shard: u32, call: impl FnOnce(&Client) -> F) -> F::Output {
        let leader = self.picture.borrow().as_ref().and_then(|picture| picture.health.leader(shard));
        self.pace.call(leader.unwrap_or(0), || call(&self.client)).await
    }

    /// The same for a page of a walk through all names. Those queue apart, so that they delay nobody's look at a channel.
    pub async fn paced_walk<F: Future>(&self, shard: u32, call: impl FnOnce() -> F) -> F::Output {
        let leader = self.picture.borrow().as_ref().and_then(|picture| picture.health.leader(shard));
        self.walks_pace.call(leader.unwrap_or(0), call).await
    }

    fn show(&self, mut health: Health, history: &mut History, alarms: &mut Alarms) {
        let is_checking = alarms.hold_back(&mut health.0.diagnosis, Instant::now());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        history.add(now, &health);
        for node in health.cluster().members.iter().map(|member| member.id) {
            for pace in [&self.pace, &self.walks_pace] {
                pace.note_traffic(node, history.latest_of(node).map(Point::messages));
            }
        }
        let written = Written::of(&json!({
            "now": now,
            "period": period(health.cluster()).as_millis() as u64,
            "cluster": format!("{:016x}", health.cluster().id),
            "healthy": !is_checking && health.0.diagnosis.is_healthy(),
            "checking": is_checking,
            "problems": health.problems(),
            "nodes": health.nodes(alarms.is_new(Cause::Witnesses, Instant::now()), |node| json!(history.latest_of(node))),
            "shards": health.shards(),
            "topics": health.topics(),
            "history": history.points(),
            "lagging": self.lagging.lock().shown(),
        }));
        self.picture.send_replace(Some(Arc::new(Picture { health, written })));
    }
}

/// How often a healthy cluster gives a new picture.
fn period(cluster: &Cluster) -> Duration {
    ROUND + ROUND_PER_NODE * cluster.members.len() as u32
}

async fn look_for_lagging(poller: Arc<Poller>) {
    loop {
        tokio::time::sleep(PAUSE).await;
        let Ok(picture) = poller.picture().await else { continue };
        if poller.unvisited() > UNWATCHED {
            continue;
        }
        poller.lagging.lock().follow(&picture.health);

        let next = poller.lagging.lock().next_page();
        if let Some((place, after)) = next {
            let listing = poller.client.list(&place.topic, "").unread_by(&place.group);
            let listed = poller.paced(place.shard, |_| listing.page(ShardId(place.shard), after.clone()));
            if let Ok(page) = listed.await {
                poller.lagging.lock().listed(&place, &after, page.channels, page.next);
            }
            tokio::time::sleep(PAUSE).await;
        }

        // A long walk would otherwise go on showing a channel that has long caught up.
        let stalest = poller.lagging.lock().next_check(&picture.health);
        if let Some((shard, topic, name)) = stalest {
            let channel = Channel::new(name).in_topic(topic.clone());
            if let Ok(channel) = poller.paced(shard, |client| client.inspect(channel)).await {
                poller.lagging.lock().note(&topic, [channel]);
            }
        }
    }
}
