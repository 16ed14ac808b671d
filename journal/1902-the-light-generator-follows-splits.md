# The light generator follows splits

Benchmarks turned automatic splits off, because the light generator stopped at one. So they did not measure the default configuration.

| Option | |
|---|---|
| Learn of a split from descriptions and from `Opened`, as the library does | Two ways, and a rule for a description that is older than what is known. |
| **Learn of it only from the parent's `Opened`** | Every agent has a session in every shard, and a split closes them all, so none is missed. The upper half's channels also wait until the lower half has a leader. |

Only the second was built. A thread forks all its agents' sessions at once. At 40,000 messages a second on three crowded cores, nine splits beside a kill and a pause had no violation.
The longest stall was 283 ms with the kill, and 889 ms with the pause.

## The judge of availability

It knew only the founding shards, so a run with splits was refused. It could watch a child from the end of its pending state, but a child that never elects a leader may never get there.
So it watches from the order on, with its parent's record, and the half that lacks the probe's channel gets another. The simulator's seeds with lasting faults still order no splits.
