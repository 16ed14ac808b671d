//! Keeps calling the machines that a restore has replaced.
//!
//! A node stops for good when it meets its cluster's successor. But the replaced nodes know only each other's addresses, and
//! would go on acknowledging messages among themselves.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use parking_lot::Mutex;
use runnel_cluster::identity::ClusterIdentity;
use runnel_proto::wire::Cluster;
use runnel_store::Identity;
use runnel_tls::Credentials;

use crate::greeting::Greeting;

/// The pause between two calls to one address. A replaced cluster that comes back serves until the next.
const PAUSE: Duration = Duration::from_millis(500);
/// The same while a node of any other cluster answers there.
const STRANGER_PAUSE: Duration = Duration::from_secs(30);

/// The calls end when this is dropped.
pub struct Calls {
    _end: Sender<()>,
}

struct Caller {
    identity: ClusterIdentity,
    own_ip: IpAddr,
    tls: Option<Arc<Credentials>>,
    /// Each has a thread of its own, since a dead machine takes seconds to time out.
    addresses: Mutex<BTreeSet<String>>,
    ended: Receiver<()>,
}

/// Tells the nodes of the clusters that the folder's restore has named that `cluster` has replaced them.
pub fn keep_calling(
    folder: &Identity,
    cluster: &Cluster,
    own_ip: IpAddr,
    tls: Option<Arc<Credentials>>,
) -> io::Result<Calls> {
    // A restore also succeeds the other clusters of its archive, which may be in service elsewhere.
    let identity = ClusterIdentity { replaced_ids: folder.named_ids.clone(), ..cluster.into() };
    let (end, ended) = crossbeam_channel::bounded(0);
    let caller = Arc::new(Caller { identity, own_ip, tls, addresses: Mutex::default(), ended });
    folder.replaced_addresses.iter().try_for_each(|address| caller.add(address))?;
    Ok(Calls { _end: end })
}

impl Caller {
    fn add(self: &Arc<Self>, address: &str) -> io::Result<()> {
        if self.addresses.lock().insert(address.into()) {
            let (own, address) = (self.clone(), address.to_owned());
            let call = move || {
                while own.ended.recv_timeout(own.call(&address).unwrap_or(PAUSE))
                    == Err(RecvTimeoutError::Timeout)
                {}
            };
            std::thread::Builder::new().name("predecessor".into()).spawn(call)?;
        }
        Ok(())
    }

    /// Gives the pause before the next call.
    fn call(self: &Arc<Self>, address: &str) -> io::Result<Duration> {
        // The address may be a member's by now, which would take a greeting with this identity for a peer's.
        let answer = Greeting::default().ask(self.own_ip, address, self.tls.as_deref())?;
        if !self.identity.replaced_ids.contains(&answer.cluster_id) {
            return Ok(if answer.cluster_id == 0 { PAUSE } else { STRANGER_PAUSE });
        }
        tracing::warn!("a node that a restore has replaced runs at {address}, and is told to stop");
        let identity = Some(self.identity.clone());
        let news = Greeting { cluster_id: self.identity.id, identity, ..Greeting::default() };
        _ = news.ask(self.own_ip, address, self.tls.as_deref());
        // Some of its members may have joined after the last backup.
        answer.cluster.iter().flat_map(|it| &it.members).try_for_each(|member| self.add(&member.address))?;
        Ok(PAUSE)
    }
}
