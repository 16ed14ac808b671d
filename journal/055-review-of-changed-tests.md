# A review of the tests that were changed after they failed

## The problem

When a test fails and its author changes the test, the change may hide a bug. So someone who had written neither the broker
nor the tests set each such change in [040](040-what-the-simulator-asserts.md), [041](041-bugs-found-by-simulation.md) and
[050](050-audit.md) against the promises. **In each case the test had been wrong.** Three replacements were looser than they
had to be, and one page promised more than was tested.

## The verdicts

| | Change | Was the test wrong? | Is the replacement as strict? |
|---|---|---|---|
| 1 | Parking may outlast the commit that clears attempts | Yes: a channel is parked until `resume`. | It was not. It allowed parking after a commit without requiring it, and the judge's own model of a broker lifted it. Now parking must last until a `resume` or `delete`, or until the channel may have expired. |
| 2 | The recorder rounds a suspension's end as the library does | Yes: it dropped nanoseconds before it rounded up, and so could record a millisecond less than was asked. | Yes. No tolerance changed. |
| 3 | A durable later term counts as a durable vote | Yes: a replica never votes in an earlier term. | Nearly. It also excused a durable vote for someone else in that term, and no longer does. |
| 4 | The window of an unseen rollback ends at the sync of the last confirmed write, and memory counts only with half of the witnesses | Yes: a repeated confirmation adds nothing to lose, and a starting node need not hear from every witness. | Yes, but the guarantees said more: see below. |
| 5 | Service during a fault is not required while damage waits to be found | Yes: finding it takes a second replica out of a shard. | Yes. Such seeds are still healed, read back and judged. |
| 6 | Clocks step only with three nodes or more | Half: two nodes can't outvote a clock that is behind, but ignore one that is ahead. | It was not. Clusters of two now get steps ahead, and the guarantees say what holds for two nodes and for one. |
| 7 | Healing ends a slow pace of the application | Yes: no broker can make an application take its messages. | Yes. The 10 s stand. |
| 8 | Two of the client's tests expect a ping after 5 s | They pinned the old interval, and the client was changed to fix a bug. | Yes. Both still name every ping, and one the millisecond. |
| 9 | The audit waits for a holder to reconnect before it asks who holds | Yes: losing the connection ends delivery. | Yes. The wait ends after 60 s, and the same rule is applied whether or not the holder came back. |
| 10 | The plants `late_view`, `overrun_window` and `expire_late` | Yes: a position in a later life has not fallen, and the other two asked more of a channel than their rules need. | Yes. No rule changed, and a plant that finds no channel still fails the run. `overrun_window` now tests the window's very edge, but only where no credit was given. |

## The window

The guarantees said that a rollback within 900 ms goes unseen only if the nodes that the writes were confirmed to have crashed.
That holds for three nodes. With five, a node starts on the word of three witnesses, and the fourth may be the one leader that
knows, alive but cut off. The simulator never rolled a disk back in that case. It also allows a second, which is 900 ms on a
clock that runs a tenth slow. The page now states the window that the simulator tests.

## Hostile input

The same review added property tests of [the decoder, and of a leader under arbitrary requests](../crates/sim/tests/hostile).
They found no panic. Reading found three bugs, and each has a test that failed before its fix.

- **A flood of connections stopped a node.** They used up its open files, and the store could not make a segment. Connections
  now leave it 1,024 files, or half of the limit.
- **One frame could take 1.6 GB.** A million `status` requests fit in 4 MiB, and all were answered before the connection's
  backlog was looked at. A connection is now closed once a turn has 64 MiB for it.
- **A listing could exceed a frame.** 256 channels with 32 held groups, all with the longest names, came to 4.4 MB, which no
  client would take. A listing now ends at 1 MiB, as a page of messages does.

## Later: the recorder and a group that is added again

Seed 132740 (see [041](041-bugs-found-by-simulation.md)) led to one more change, at 4cf40d4. Someone who had not written it read it, and found
the test really wrong and the replacement as strict: a group that keeps its id is judged as before, and no setting's range is wider.

## Later: the end of zeroed spares

ba6476d stopped filling spare files with zeros, and removed the simulator's `Prepare` step, its trap, and a test of the store. Someone
who had not written it read it. **The step and the trap checked only code that went with them.** What remains of spares runs in
reclaiming and in the log's sync, which are both still trapped. The other traps are each drawn a little more often.

**The test lost one check of code that remains:** it was the store's only one to require that the log takes a spare. The simulator's
2,000 seeds still required that, as they do of every counter. The store's crash test required only that a file was recycled, and
now requires that the log has used one.
