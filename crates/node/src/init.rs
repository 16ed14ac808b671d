//! Founding a cluster on an operator's order, which is `runnel cluster init`.
//!
//! An empty disk and silence from the others look the same at a first start as after a disaster. A node
//! therefore never founds anything, and this order is what tells the two apart. The order lives in no command line and
//! on no disk, so emptied founders cannot repeat it.
//!
//! The command greets each founder as a node would, describes a cluster of their present disks, and hands the
//! description to one of them. The others get it from that one, as any emptied member would.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use runnel_cluster::control::{self, MAX_MEMBERS};
use runnel_proto::versions::FIRST_ROLLING_FORMAT;
use runnel_proto::wire::{Cluster, Member};
use runnel_tls::Credentials;

use crate::greeting::Greeting;
use crate::versions;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Why [`init`] has not seen a new cluster come into being.
#[derive(Debug, thiserror::Error)]
pub enum InitError {
    /// A founder did not answer in time. Nothing was founded.
    #[error("{0}")]
    Unreachable(String),
    /// The nodes have a cluster already, or are not set up for this. Nothing was founded.
    #[error("{0}")]
    Refused(String),
    /// The description has been sent, and not every founder was seen to take it.
    #[error("{0}")]
    Unconfirmed(String),
}

/// A node that has no cluster, and where it answered.
struct Founder {
    at: SocketAddr,
    greeting: Greeting,
}

/// Founds a cluster of the nodes at `servers` and all those that they name in `--join` or `--peers`. Every one must answer, and none
/// may have a cluster. `tls` must be a node's credentials. Returns once all founders have the description.
pub fn init(servers: &[String], tls: Option<&Credentials>, patience: Duration) -> Result<Cluster, InitError> {
    let deadline = Instant::now() + patience;
    let founders = until(deadline, || find_founders(servers, tls))?;
    let cluster = describe(&founders)?;
    // Two commands at once choose the same node, which takes only one description.
    let first = founders.iter().min_by_key(|founder| &founder.greeting.address).expect("one has answered");
    let confirm = || {
        // The greetings below show whether it has arrived.
        let _ = offer(&cluster, first, tls);
        founders.iter().try_for_each(|founder| check_taken(&cluster, founder, tls))
    };
    match until(deadline, confirm) {
        Ok(()) => Ok(cluster),
        Err(InitError::Unreachable(why)) => {
            Err(InitError::Unconfirmed(format!("{why}; see `runnel cluster status`")))
        }
        Err(error) => Err(error),
    }
}

/// Repeats an attempt for as long as it fails only for want of an answer.
fn until<T>(deadline: Instant, attempt: impl Fn() -> Result<T, InitError>) -> Result<T, InitError> {
    loop {
        match attempt() {
            Err(InitError::Unreachable(_)) if Instant::now() < deadline => std::thread::sleep(RETRY_PAUSE),
            outcome => return outcome,
        }
    }
}

/// Following `--join` keeps an operator from founding a second cluster on one emptied member of the first.
fn find_founders(servers: &[String], tls: Option<&Credentials>) -> Result<Vec<Founder>, InitError> {
    let (mut names, mut founders) = (servers.to_vec(), Vec::<Founder>::new());
    let (mut asked, mut next) = (BTreeSet::new(), 0);
    while let Some(name) = names.get(next).cloned() {
        next += 1;
        if !asked.insert(name.clone()) {
            continue;
        }
        for founder in greet_all(&name, tls)? {
            check_founder(&name, &founder.greeting)?;
            if founders.iter().all(|known| known.greeting.disk != founder.greeting.disk) {
                names.extend(founder.greeting.join.iter().cloned());
                founders.push(founder);
            }
        }
    }
    match founders.len() {
        1..=MAX_MEMBERS => Ok(founders),
        _ => Err(InitError::Refused(format!("a cluster needs 1 to {MAX_MEMBERS} nodes"))),
    }
}

/// One name may stand for several nodes, and for addresses at which nothing listens. At least one must answer.
fn greet_all(name: &str, tls: Option<&Credentials>) -> Result<Vec<Founder>, InitError> {
    let unreachable = |error: io::Error| {
        InitError::Unreachable(format!("every founder must be running, and {name} does not answer: {error}"))
    };
    let addresses: BTreeSet<SocketAddr> = name.to_socket_addrs().map_err(unreachable)?.collect();
    let (mut founders, mut last_error) = (Vec::new(), io::ErrorKind::AddrNotAvailable.into());
    for at in addresses {
        match greet(at, tls) {
            Ok(greeting) => founders.push(Founder { at, greeting }),
            Err(error) => last_error = error,
        }
    }
    if founders.is_empty() { Err(unreachable(last_error)) } else { Ok(founders) }
}

fn check_founder(name: &str, greeting: &Greeting) -> Result<(), InitError> {
    versions::check(name, greeting.versions()).map_err(InitError::Refused)?;
    let why = if greeting.cluster_id != 0 {
        format!("belongs to cluster {:016x} already", greeting.cluster_id)
    } else if greeting.disk == 0 {
        "has the damaged disk of a cluster's member".into()
    } else if greeting.wanted_id != 0 {
        format!("was started with --cluster {:016x}, and joins no other cluster", greeting.wanted_id)
    } else {
        return Ok(());
    };
    Err(InitError::Refused(format!("the node at {name} {why}")))
}

fn describe(founders: &[Founder]) -> Result<Cluster, InitError> {
    let greetings = || founders.iter().map(|founder| &founder.greeting);
    let mut addresses = BTreeSet::new();
    if let Some(twin) = greetings().find(|greeting| !addresses.insert(&greeting.address)) {
        let why = format!("two nodes call themselves {}; give each an --advertise of its own", twin.address);
        return Err(InitError::Refused(why));
    }
    if let Some(lone) = greetings().find(|greeting| greeting.runs_alone && founders.len() > 1) {
        let why =
            format!("the node at {} runs alone; restart it with --join and without --alone", lone.address);
        return Err(InitError::Refused(why));
    }
    let wishes: BTreeSet<u32> = greetings().filter_map(|greeting| greeting.shards).collect();
    if wishes.len() > 1 {
        return Err(InitError::Refused(format!("the nodes were given different --shards: {wishes:?}")));
    }
    let shards = wishes.first().copied().unwrap_or(control::default_shards(founders.len() as u32));
    let member = |greeting: &Greeting| Member {
        address: greeting.address.clone(),
        founding_disk: greeting.disk,
        zone: greeting.zone.clone(),
        ..Member::default()
    };
    let cluster = control::found(rand::random::<u64>().max(1), greetings().map(member).collect(), shards);
    // This program may be of a later release than a founder.
    let formats = greetings().map(|greeting| greeting.newest_format.max(FIRST_ROLLING_FORMAT));
    let format = formats.fold(cluster.format(), u32::min);
    Ok(Cluster { active_format: format, required_format: format, ..cluster })
}

fn offer(cluster: &Cluster, founder: &Founder, tls: Option<&Credentials>) -> io::Result<()> {
    let greeting = Greeting { cluster_id: cluster.id, ..Greeting::default() };
    let (mut line, answer) = greeting.call(any_ip(founder.at), &founder.at.to_string(), tls)?;
    if (answer.cluster_id, answer.disk) == (0, founder.greeting.disk) {
        line.send(&Greeting { cluster: Some(cluster.clone()), ..greeting }.to_frame())?;
        // The node hangs up once it has read that. To hang up first could reset the connection, and lose it.
        line.receive(&mut Default::default())?;
    }
    Ok(())
}

fn check_taken(cluster: &Cluster, founder: &Founder, tls: Option<&Credentials>) -> Result<(), InitError> {
    let address = &founder.greeting.address;
    match greet(founder.at, tls).map(|greeting| greeting.cluster_id) {
        Ok(id) if id == cluster.id => Ok(()),
        Ok(0) => Err(InitError::Unreachable(format!("{address} has not heard of the new cluster yet"))),
        Ok(id) => Err(InitError::Unconfirmed(format!(
            "{address} has become a member of cluster {id:016x} meanwhile"
        ))),
        Err(error) => Err(InitError::Unreachable(format!("{address} has stopped answering: {error}"))),
    }
}

fn greet(at: SocketAddr, tls: Option<&Credentials>) -> io::Result<Greeting> {
    Greeting::default().ask(any_ip(at), &at.to_string(), tls)
}

fn any_ip(to: SocketAddr) -> IpAddr {
    if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}
