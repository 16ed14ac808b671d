# 664. The attack on the shares, and the check of the changed tests

Somebody who wrote none of [600](600-one-subject-filled-the-disks.md) to [606](606-the-store-ran-out-of-files.md) attacked them, and found 660 to 663 and 665. No way was found to make a node exit or grow without bound.
Floods of the system's receive buffers, and a filler that takes hours, were not run.

| Tried in vain | How | Why it holds |
|---|---|---|
| Escaping the pace with appends of 100 messages | Run: 1.2 million messages a second | A bystander waited 0.21 s at most, with no election. The share counts them. |
| Delaying reads over HTTP | Run: 12,000 GETs of 1 MB every 4 s | Another user's slowest read took 0.15 s. |
| Forging or shedding `on_behalf_of` | Read | A connection with a token can't use it. The HTTP server always sets it, and a token's subject is always a valid one. |
| Breaking order, or refusing a call that takes effect | Read | Both refusals come before the log and never meet a retry, like those for full disks. A refused send breaks the chain of `previous`. |
| The pace against honest loads | Computed | Sends, and appends of up to 100 messages of 100 bytes, are free. Tokens of 6 bytes in batches of 150, under names of 60 bytes, reach it at 25,000 a second on one node. |
| Many subjects | Read | The table keeps 16,384 names of 255 bytes at most. |
| Slow readers under `TCP_NOTSENT_LOWAT` | Read | It closes nothing, and the timeout is set only when a connection ends. |
| Making replicas differ at the limit on eras | Read | Only the control group's leader refuses, and it does so before the log. |
| Passing that limit while that leader's node has no other replica | Simulated, in `topics.rs` | The control group keeps the eras of the confirmed topics itself. A fix was written and taken back when its mutant survived. |

## The changed tests

- **`records-grow-when-full` had become weaker.** Its attacker still made the channels, met its share on all three nodes, and the case counted those refusals as channels. An operator now makes them, in the short form too, and both
  require that all were made. The attacker's token still does the growing. The long form then passed, with all 1.5 million closes answered and no exit.
- **`invisible-leases` is stricter than before,** since it now requires that the names go.
- **The test of eras was as strict.** The limit and its tests have since been [undone](602-eras-piled-up.md).
- **`--end-leases` should stay.** If `--force` did it, a script that force-deletes a conversation with unread messages would end its hold, which must outlast the channel by promise 8.
