//! The connections that have yet to prove who they are, and which of them goes when there are too many.
//!
//! To refuse the newest would let anyone lock everybody out by keeping sockets open. So the oldest goes, of the
//! host that has the most: a flood displaces itself, and a caller who is quick gets through it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

/// A place in the lobby.
#[derive(Clone, Copy, PartialEq)]
pub struct Ticket(IpAddr, u64);

/// See the module.
pub struct Lobby<T> {
    hosts: BTreeMap<IpAddr, BTreeMap<u64, T>>,
    /// Each host, by how many it has and then by how long its first has waited.
    crowds: BTreeSet<(usize, Reverse<u64>, IpAddr)>,
    entered: u64,
    len: usize,
}

impl<T> Default for Lobby<T> {
    fn default() -> Lobby<T> {
        Lobby::new()
    }
}

impl<T> Lobby<T> {
    pub(crate) fn new() -> Lobby<T> {
        Lobby { hosts: BTreeMap::new(), crowds: BTreeSet::new(), entered: 0, len: 0 }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Takes out the one that is to make room, if there are more than `most`.
    pub fn displace_beyond(&mut self, most: usize) -> Option<T> {
        if self.len > most { self.displace() } else { None }
    }

    /// Adds a connection from `host`.
    pub fn enter(&mut self, host: IpAddr, guest: impl FnOnce(Ticket) -> T) -> Ticket {
        self.entered += 1;
        let ticket = Ticket(host, self.entered);
        self.change(host, |guests| guests.insert(ticket.1, guest(ticket)));
        ticket
    }

    /// Takes a connection out, unless it has been displaced already.
    pub fn leave(&mut self, Ticket(host, number): Ticket) -> Option<T> {
        self.change(host, |guests| guests.remove(&number))
    }

    /// Takes out the one that is to make room.
    pub fn displace(&mut self) -> Option<T> {
        let &(_, Reverse(number), host) = self.crowds.last()?;
        self.leave(Ticket(host, number))
    }

    fn change<R>(&mut self, host: IpAddr, change: impl FnOnce(&mut BTreeMap<u64, T>) -> R) -> R {
        let crowd = |guests: &BTreeMap<u64, T>| Some((guests.len(), Reverse(*guests.keys().next()?), host));
        let mut guests = self.hosts.remove(&host).unwrap_or_default();
        if let Some(crowd) = crowd(&guests) {
            self.crowds.remove(&crowd);
        }
        self.len -= guests.len();
        let result = change(&mut guests);
        self.len += guests.len();
        if let Some(crowd) = crowd(&guests) {
            self.crowds.insert(crowd);
            self.hosts.insert(host, guests);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_displaces_itself_and_then_the_oldest_goes() {
        let (mut lobby, host) = (Lobby::new(), |last: u8| IpAddr::from([10, 0, 0, last]));
        lobby.enter(host(1), |_| "early");
        let tickets = ["flood 1", "flood 2", "flood 3", "flood 4"].map(|name| lobby.enter(host(2), |_| name));
        lobby.enter(host(3), |_| "late");
        assert_eq!(
            (lobby.leave(tickets[1]), lobby.leave(tickets[1]), lobby.len()),
            (Some("flood 2"), None, 5)
        );
        let order: Vec<_> = std::iter::from_fn(|| lobby.displace()).collect();
        assert_eq!(order, ["flood 1", "flood 3", "early", "flood 4", "late"]);
        assert!(lobby.len() == 0 && lobby.hosts.is_empty());
    }
}
