# Judging promises 11 and 12 while faults last

## The problem

The simulator's faults lasted at most 8 s, and those of `chaos` mostly 6 s, so neither could break a promise with a limit of 10 s. Service during a fault was
required only after the storm, with one fault or one outage at a time. Nothing compared status with what clients got.

## The options

| Option | Why not, or what it costs |
|---|---|
| Judge the history afterwards | A history has neither the cut links nor the status, and a lull in a shard's traffic looks like an outage. |
| Excuse a shard whenever its nodes say that they wait | A node that waits needlessly would excuse itself. |
| Lengthen the faults of the existing seeds | It changes the timing of fault tests that pass, and their tiny budgets cause overloads that the promise does not cover. |
| New seeds, and a judge that works from the injected faults | It needs a second statement of the rules for witnesses, in about 100 lines. |

The last was chosen. The judge is in the `check` crate, so the simulator and the benchmark share it. `chaos` uses it with its faults unchanged, and `chaos-long`
has faults that are long enough for promise 12.

The promise does not say how slow a link may be before two nodes no longer "reach each other". The judge and the table of failures draw the line at a round
trip of 600 ms. Witnesses must record a write within 900 ms, and seeds with 910 ms served only on and off.

## What it found

The first 2,500 seeds found five defects in the broker. Each has a script or a unit test, and a mutant.

| Defect | Fix |
|---|---|
| A leader that lacked witnesses and reached one follower kept its shard for good. It could not count its own copy, while the two followers reached each other. | Such a node is reluctant to lead, like one whose disk hangs, and hands over. |
| A leader had excused its only reachable follower as a witness. It ignored that follower's confirmations, but stayed in office on its heartbeats. | An excused node's heartbeats no longer count towards a quorum, so the leader steps down. |
| Elections that failed over slow links backed off for up to 34 s, and the back-off outlasted the fault. | It is at most 6 s. |
| A new leader fitted its lease to a quick follower whose disk hung, and which therefore granted none. The other follower's grants came too late, so sends were acknowledged and never delivered. Status named the stalled lease. | The lease is fitted to the followers that have confirmed an entry. |
| A node that had waited to start took its peers' clock readings from 9 s earlier as exact. With a fast monotonic clock its time ran 0.7 s ahead, and a suspension ended early. | Old readings are widened by the possible drift. |

For the second, any leader that has committed nothing for 3 s could have been made to step down. That was rejected without being built: when every disk is slow,
it would turn a slow shard into one that only holds elections.

It also found three flaws in the new status: a stall whose timer began again, shards that kept changing leaders and were given no cause, and a deaf node that was
not named.

## Where the judge itself was wrong

These were corrected while it was being written, each after a seed had failed.

- The workload suspended and failed the probes' own holds.
- A hung disk was taken to rule out any commit. What it had synced earlier can complete one when another fault ends.
- A shard that delivered one probe quickly between long waits was taken to be serving, so status seemed to raise a false alarm. It must now be prompt for 4 s.
- Status was required to foretell that an idle shard behind 2.6 s links would choke under load, although it did commit a single entry. That check now skips links
  slower than 600 ms. The shard must still be named once it has failed to serve.
- Transfers had chunks of a few hundred bytes, so catching up over a slow link took a round trip for each. The promise excuses a replica that is catching up. The judge
  does not, so these seeds use the production size of a chunk.

## Limits

A node with a bad disk is excused until the harm has gone, so the judge puts no limit on a repair. Faults that only slow a disk or drop some packets are left
out of these seeds, since no simple rule says whether a shard must then serve.
