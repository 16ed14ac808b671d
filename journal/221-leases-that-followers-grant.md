# Followers grant the leader's lease, and report it with their votes

## The problem

A lease lasted 300 ms, and a new leader held back attaches for 330 ms from its election ([005](005-beats-leases-and-fences.md)).
That was too long after a failure, and too short for a slow link: a leader with a 350 ms round trip acknowledged sends and never
delivered them, because each lease had ended before it was confirmed. Leases must therefore differ in length, and a new leader
must know how long the old one's can last.

## The options

| Option | Why not, or why |
|---|---|
| Shorter constants | They make slow links worse. The fixed timers of [220](220-timeouts-that-follow-the-heartbeats.md) deliver nothing when every link is slow. |
| The lease's length in the Raft log | It changes the replicated state, and the fence still counts from the election. After a pause, an attach would wait for the timeout and then for the whole lease: 280 + 169 ms before any other work. This was not built. |
| **Each append and heartbeat asks for a lease, and votes report what is left of it** | Nothing is stored. The fence counts from the last renewal, so it has passed when a silent leader is replaced. |

[`lease.rs`](../crates/core/src/replica/lease.rs) has the safety argument. A lease lasts three times the longest recent round trip to a
majority, from 150 ms to 1 s. Heartbeats alone do not keep a 150 ms lease alive, and they need not. A live message's own commit
renews it, and any other delivery that finds it lapsed probes the followers, which costs one round trip.

A replica that has restarted assumes that it had granted the longest lease. If it helps to elect a leader within 1.1 s of its
start while another replica is away, attaches wait for the rest of that time. Builds from before this change neither ask for leases
nor report them, and must not share a cluster with later ones. None of them was released.

## Slow links

Each replica reports its shortest recent round trip to a majority. A leader hands over if its own is twice a follower's and 200 ms
more. Two other things assumed a quick network: a follower "kept up" only if it answered within one heartbeat, and a peer's time of
day counted only within 300 ms, which a starting node needs. Both now allow for the link's round trip. A leader still steps down
when its majority's answers are a second old.

## What went wrong

- At first every new replica assumed the longest lease, founders included, so an early failover fenced attaches for a second.
  Five existing scripts caught that. Only a recovered replica can have forgotten anything.
- The first scripts for long leases killed none of their mutants, because the leader never had a long lease. It went by old round trips
  to a follower that it could hear but not reach. That was a bug too, and round trips now expire.

The simulator now asserts after every turn that no leader has a lease once a later one has lifted its fence, with monotonic clocks
that differ by up to 10%. The seeds from 8,000,000 on add slow links.
