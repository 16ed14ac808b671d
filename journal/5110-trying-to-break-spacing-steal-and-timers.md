# Trying to break spacing, steal, catching up and the timeout's floor

An independent test of `956cde15`, on twelve cores of a machine whose load was 70 to 360. So times are noisy, and only counts were compared. Nothing was lost, and no answer was wrong.

## What broke

None of these shows with nodes of `38686322`, which ignore steal.

| Case | What it shows | Cause |
|---|---|---|
| `steal-that-all-share-moves-leaders` | The same steal on all six nodes made three to five hand their shards over. One node was left with 12 of 24. | `observe_symptoms` confirms at the first sight. Each node measures another second, so the first to see a rise, or the last to see a fall, stands out. One node's loss of half a second moved a shard too. |
| `a-node-takes-shards-back-while-its-cores-are-stolen` | Under a lasting steal of 60%, a node kept its last shard for many seconds, and took all four back after 14 to 25 s without any. | A node that is under a quarter busy reports no steal, and giving up shards makes it so. |
| `a-writer-s-message-waits-for-a-slot` | A writer's message waited up to 11.9 ms, where the semantics say 5. | `enlist_spaced` puts a writer's departure off to the next slot. |
| `recurring-stalls-of-links-replace-leaders` | With a stall of 400 ms on the links every 22 s, every third had leaders replaced, against only the first. | Only a stall of a leader's process prolongs the floor. [5001](5001-the-timeout-comes-back.md) names that price, but the manual says "until none has recurred for 45 s". |

A pause of 700 ms every 24 s also cost a second election, in one run. `learn_from_own_stall` adds a heartbeat to it, and then drops what reaches 800 ms.

## What held

| What was tried | Result |
|---|---|
| A recorded load on 3 to 9 nodes with drawn slots, under overlapping kills, pauses, cuts, slow links and disks, splits and power cuts. Some clusters began with `38686322`, and some had TLS and tokens. | No violation. Two alarms were the checker's: it timed an abandonment by a tail that began over 20 s later. |
| `runnel bench` with faults, through an upgrade and back, on 3 and 9 nodes. Clients of either build, against nodes of the other. | No violation, and the replicas agreed. |
| `more-promises` with tokens and drawn slots, and 1,200 greetings | No violation in two runs, and no `spacing` came before a `Welcome`. A third run had no verdict, probably since its shell ended beside a frozen child. |
| 300 clients, 50,000 messages a second and jittery links, with faults | No violation. The median was 31 ms in both builds. |
| Programs in Python and TypeScript that close right after their sends, 15 times each | All was stored. Those that exit without closing lose their last messages with or without slots. |
| Leaders' peak memory while they feed a follower, with 60 shards, and with 120 over narrow links | 253 and 551 MiB, against 271 and 522. |
| Feeding through a leader's uplink of 200 Mbit/s, with a `--move-rate` of 2 MiB | Other sends took 47 ms in the median for about 12 s, against 14 to 31 ms. No leader was suspected. |
| Loss of 5 to 15% on all links, and round trips of 160 ms | About as many elections. |
| One cut link, and 15% of loss on the others | The terms rose by 58 and 55, against 27 and 31. Sends waited no longer. |

The kernel had no `netem`, so the jitter came from the harness's links. The nodes only read that cores were stolen, and lost none.

## The scripts

- **`relief.rs` is weaker than its promise.** Its shared steal reaches all nodes at the same instant, and `report_steal` goes on reporting for a node that has become idle. So it hides both faults above.
- **`failure_timers.rs`** stalls only processes, by 350 ms. It is as strict as before for those, but not as strict as the manual. Nothing guards the shortened wait for a pre-vote beside a cut link.
- **`catching_up.rs`** has tighter or equal bounds, and more faults. The script about readiness now needs strained leaders, so none shows that a node which is behind for a slow link is unready. Real nodes were.
- **`writers_keep_to_the_slots_too`** requires the wait that the semantics forbid.
- **The mutants** still plant their bugs, by reading. There is none for steal, spacing, `learn_from_own_stall` or `ECHO_ALLOWANCE`.

## Not tried

Real steal, and a Rust writer's first message after a pause, which by reading waits if another send has used the slot. A Python writer's did not.
