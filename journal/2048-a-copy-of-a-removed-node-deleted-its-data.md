# A fix made an old copy of a removed node delete its data

**Found by** an independent test of the core: `a-vouched-copy-of-a-removed-node-deletes-its-data`.

**How it showed.** Snapshots of two removed nodes were started out of reach, were vouched for, and acknowledged a message. When they heard of their removal, both deleted everything.

**Cause.** [2213](2213-a-removed-node-kept-deleted-data.md) took a disk that had served for the one that had been drained.

**Fix.** A node deletes its data only if it has seen its shards leave, or else was not vouched for and has had heartbeats, since its start, from all of its remaining peers and most of the control group that the removal's description names. They send none to a removed node. Otherwise it keeps the data, and warns.

**What failed.** At first it had to have seen its shards leave. An independent test showed that a cut of 3 s then left deleted text behind: `a-short-cut-leaves-deleted-text-on-a-removed-node`.
The heartbeats alone were too weak, since the control group may be copies too: `rolled-back-seats-make-removed-copies-delete-their-data`. A restart forgets a vouch, so every peer must have been heard: `restarted-copies-of-removed-nodes-delete-their-data`.

The files that were kept had no replicas any more, since the node had followed the description that removed it: `a-removed-copy-s-kept-data-is-in-no-backup`. One that still has shards now only stops.

**Tests.** The last four cases, which `scripts/test` runs. The last includes the first.

**Limit.** A copy still passes if all of its witnesses, its other peers and the control group are copies too. An exact rule would have the removal name the process that it is for.

**Still open.** The rule on every peer caused a leak, which is less bad than the loss: `a-stopped-spare-leaves-deleted-text-on-a-removed-node`. An exact rule would have the removal name the process that it is for.
