# 2222. A clone pruned its original

**How it showed.** [Entry 2204](2204-a-copy-pruned-its-original.md) left it open. A clone of a running machine deleted a channel and pruned, and the original lost that pack.

**Cause.** Only a node's own machine was asked whether it was a copy. But the two also share the bucket.

**Fix.** Each node keeps a mark there, under its disk's id, and notes it in its folder first. A node that finds a mark which its folder does not know writes `copied`, and no copy prunes until an operator chooses one.
The clone finds one if the original has started, packed or run for a minute since the cloning. Otherwise the running original finds the clone's, for which a prune allows 10 s after each member's first mark.

**Rejected.** A prune could announce its list, for running clusters to veto. Each would have to scan all of its records within the prune's wait, and one that was stopped just then would lose its packs.
A heartbeat that is written every few seconds costs ten times as much as one that is read, and fills a bucket that keeps versions.

**What no fix can cover.** Let the original be stopped, or cut off from the bucket, from the cloning until the prune. The clone's disks, machine and bucket then give exactly the inputs of the original after a restart, when a prune must work.

**Tests.** `cold_history::a_clone_may_not_prune_once_its_original_has_run`, and the case `a-clone-prunes-its-running-original`.

**Cost.** Each node reads an object every 2.5 s, and writes one a minute, or at each check while it packs. A prune waits until every node has run for 10 s.
After a drill with a hand-made copy, or after a snapshot was put back, the original needs `--abandon-other-copies` once.
