//! How a node with an empty disk finds its cluster, or helps to found it.
//!
//! The first of the peers founds the cluster, and only when every one of them says that it has none.
//! The description names each founder's disk. So a node that is wiped later is told of the cluster by
//! any other, sees that its disk is not the one named, and can never found it a second time.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use runnel_core::control;
use runnel_proto::frame::{self, Caller, PREAMBLE_BYTES};
use runnel_proto::wire::{Cluster, Member};

use crate::greeting::Greeting;
use crate::{Config, Error, link, versions};

const PAUSE: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(1);
const REMIND: Duration = Duration::from_secs(5);

/// Nothing if the node was stopped first.
pub fn find_cluster(
    config: &Config,
    disk: u64,
    listener: &TcpListener,
    stop: &AtomicBool,
) -> Result<Option<Cluster>, Error> {
    let own = Greeting { disk, peers: config.peers.clone(), ..Greeting::default() };
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                match listener.accept() {
                    // Clients are turned away, and try again.
                    Ok((stream, _)) => drop(answer(stream, &own)),
                    Err(_) => std::thread::sleep(PAUSE),
                }
            }
        });
        let found = search(config, &own, listener, stop);
        done.store(true, Ordering::Relaxed);
        found
    })
}

fn search(
    config: &Config,
    own: &Greeting,
    listener: &TcpListener,
    stop: &AtomicBool,
) -> Result<Option<Cluster>, Error> {
    let others: Vec<&String> = config.peers.iter().filter(|peer| **peer != config.listen).collect();
    let is_first = config.peers.first().is_none_or(|first| *first == config.listen);
    let mut reminded = Instant::now();
    for round in 0.. {
        let asked = if is_first { others.clone() } else { vec![others[0], others[round % others.len()]] };
        let mut founders = vec![(config.listen.clone(), own.disk)];
        let mut silent = Vec::new();
        for peer in asked {
            let answer = ask(peer, own, listener);
            if let Ok(greeting) = &answer {
                versions::check(peer, greeting.versions()).map_err(Error::Config)?;
            }
            match answer {
                Ok(Greeting { cluster: Some(cluster), .. }) => {
                    if !cluster.members.iter().any(|member| member.address == config.listen) {
                        return Err(Error::Config(format!(
                            "{peer} is in a cluster that has no node at {}",
                            config.listen
                        )));
                    }
                    return Ok(Some(cluster));
                }
                Ok(greeting) if greeting.peers != config.peers => {
                    return Err(Error::Config(format!(
                        "{peer} was given other --peers: {}",
                        greeting.peers.join(",")
                    )));
                }
                Ok(greeting) => founders.push((peer.clone(), greeting.disk)),
                Err(_) => silent.push(peer.as_str()),
            }
        }
        if is_first && silent.is_empty() {
            let shards = config.shards.unwrap_or(control::default_shards(founders.len() as u32));
            tracing::info!(nodes = founders.len(), shards, "founding a cluster");
            let founder = |(address, founding_disk)| Member { address, founding_disk, ..Member::default() };
            let founders = founders.into_iter().map(founder).collect();
            return Ok(Some(control::found(rand::random::<u64>().max(1), founders, shards)));
        }
        if stop.load(Ordering::Relaxed) {
            break;
        }
        if reminded.elapsed() >= REMIND {
            reminded = Instant::now();
            tracing::info!(
                "waiting for all of --peers to be up, to found a cluster; silent just now: {silent:?}"
            );
        }
        std::thread::sleep(3 * PAUSE);
    }
    Ok(None)
}

fn ask(peer: &str, own: &Greeting, listener: &TcpListener) -> io::Result<Greeting> {
    let mut stream = link::dial(listener.local_addr()?.ip(), peer)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.write_all(&[&Caller::Node.preamble()[..], &own.to_frame()].concat())?;
    read_greeting(&mut stream)
}

fn answer(mut stream: TcpStream, own: &Greeting) -> io::Result<()> {
    stream.set_nonblocking(false)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    let mut preamble = [0; PREAMBLE_BYTES];
    stream.read_exact(&mut preamble)?;
    if Caller::from_preamble(&preamble) == Ok(Caller::Node) && read_greeting(&mut stream)?.cluster_id == 0 {
        stream.write_all(&own.to_frame())?;
    }
    Ok(())
}

fn read_greeting(stream: &mut TcpStream) -> io::Result<Greeting> {
    let (mut received, mut buffer) = (BytesMut::new(), [0; 4_096]);
    loop {
        if let Some(frame) = frame::split(&mut received).map_err(io::Error::other)? {
            return frame::items(frame).next().and_then(Result::ok).ok_or(io::ErrorKind::InvalidData.into());
        }
        match stream.read(&mut buffer)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => received.extend_from_slice(&buffer[..count]),
        }
    }
}
