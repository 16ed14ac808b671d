# A majority with slow links or a slow disk did not serve

**How it showed.** With one node down, `one-down-on-slow-links` had 735 elections in two minutes, and `slow-disk-and-one-down` waited for 38 s.
In `very-slow-links`, with a round trip of 1 s, almost no send was acknowledged.

| Cause | Fix |
|---|---|
| A node with one write that had gone unwitnessed for 900 ms confirmed nothing, not even writes that were witnessed. Under load it nearly always had one. | It confirms every write that was synced within 900 ms of the oldest unwitnessed one. That is the limit that [the guarantees](../docs/guarantees.md#old-disks) state. |
| Followers gave up after at most 800 ms, and leaders after 1 s, whatever the link. | Over a link of 100 ms or more, followers wait one round trip longer and leaders two. |
| Two replicas that asked for pre-votes together granted each other's, and split the vote. | The one with the worse log, or else the higher id, withdraws. It does so once for each election, since the other may be unable to win. |
| Elections were timed by the quickest voters, even if their disks hung, and allowed nothing for slow syncs. | They are timed by the voters that keep up, and get 3 s more if they need one that does not. |
| Each node in turn found its witnesses late, and handed all its shards to another. | It allows one round trip more before it hands over. |
| A lease of 1 s had ended before it was granted. | A lease outlasts its round trip by 400 ms, up to 2 s in all. |

**Tests.** They are in [`slow_links.rs`](../crates/sim/tests/simulation/slow_links.rs).

**Cost.** A replica that restarts must assume that it had granted 2 s, and not 1 s. If it votes at once while a third node is down, attaches and suspends wait a second longer.
Over slow links a failure is noticed a round trip later. No format changed, but nodes with the two limits on leases must not be mixed.

**What is left.** From a round trip of about 1.5 s on, the few trips that an election and an attach need no longer fit in 10 s, and the timers allow for no more.
