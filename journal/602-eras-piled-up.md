# Open: eras pile up

**How it shows.** By reading, after [321](321-many-settings-stalled-every-shard.md). A topic's admin who makes `idle` longer again and again, or replaces groups, grows every replica's memory and checkpoints by up to 200 bytes each time.

**Cause.** Each such change leaves an era, which a record that has missed it must still be walked through.

**What failed.** Commit 2aaa4ce refused those two kinds of change once a topic had 500 eras. The case `group-churn` then failed: a deployment that gives each new pod a group was refused
from the 500th pod on, and could go on only by dropping all its newer groups at once. That is worse than the growth, so the limit was undone. A higher one would only put the refusal off.

Merging eras was rejected. In one direction an expired channel comes back, on just those replicas that have not dropped it yet. In the other a channel ends early.

**What is left to try.** Forget the eras that no record is in, after a recount has rewritten the records, as [251](251-a-summary-in-pieces.md) considered.

**Test.** `an_idle_that_gets_longer_and_longer_leaves_few_eras` is expected to fail.
