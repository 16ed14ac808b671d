//! Who commits during an exchange and at its end. Replica 1 leads, 3 is going and 4 is coming.

use super::*;

/// Keeps nothing.
struct NoLog;

impl Log for NoLog {
    fn append_entry(&mut self, _: EntryHeader, _: &[u8]) -> Address {
        Address::default()
    }

    fn append_note(&mut self, _: &[u8]) -> Address {
        Address::default()
    }
}

/// As after a restart or a transfer in the middle of the exchange.
fn exchanging(id: u64) -> Consensus {
    let (voters, coming, going) = (vec![1, 2, 3, 4], vec![4], vec![3]);
    let summary = Summary { index: 1, term: 1, voters, coming, going, ..Summary::default() };
    Consensus::new(ReplicaId(id), EntryLog::after(1, 1), Vote { term: 1, for_replica: 0 }, 1, &summary)
}

/// A leader whose entry 2 is durable on itself and on `others`.
fn confirmed_by(others: &[u64]) -> Consensus {
    let mut leader = exchanging(1);
    leader.raft.become_candidate();
    leader.raft.become_leader();
    leader.write(SpaceId(1), None, &mut NoLog, |_, _, _| {});
    leader.raft.on_persist_entries(2, 2);
    for &from in others {
        let msg_type = MessageType::MsgAppendResponse;
        leader.step(Message { msg_type, from, to: 1, term: 2, index: 2, ..Message::default() });
    }
    leader
}

#[test]
fn an_exchange_needs_a_majority_of_the_old_and_of_the_new() {
    for (others, committed) in [(&[2][..], 2), (&[3, 4], 2), (&[3], 1), (&[4], 1)] {
        assert_eq!(confirmed_by(others).committed(), committed, "{others:?}");
    }
}

#[test]
fn at_its_end_only_those_that_stay_count() {
    use Membership::{Complete, Revert};
    for (other, end, committed) in [(3, Complete, 1), (4, Complete, 2), (3, Revert, 2), (4, Revert, 1)] {
        let mut leader = confirmed_by(&[other]);
        leader.change_members(&end);
        assert_eq!((leader.committed(), leader.followers().count()), (committed, 2), "{other}, {end:?}");
    }
}

#[test]
fn any_of_its_voters_can_be_salvaged() {
    for id in 1..=4 {
        let mut replica = exchanging(id);
        replica.change_members(&Membership::Salvage(ReplicaId(id)));
        replica.campaign();
        assert!(replica.leads() && replica.followers().count() == 0);
    }
}
