# A removal names its process and its time

**How it showed.** Independent tests of the core found two cases. In `a-stopped-spare-leaves-deleted-text-on-a-removed-node`, a removed node kept its data. In `an-emptied-node-that-is-removed-at-once-joins-again`, one joined again.
They also noted that an old copy's last words said that the cluster "needs nothing in this data folder".

**Cause.** A removal named only an id. So a node had to guess, from whom it had heard, whether it was the one that had been removed, an old copy of that, or its successor.

**Fix.** The control group's leader logs the process that it has last heard under that id, and the description keeps that with the entry's time.
A node that has not seen its shards leave deletes its data only if it is that process. This replaces the rule on heartbeats, which old copies could also meet among themselves.
An empty node stops if the removal is later than its own start. The process can't decide that, since the leader may never have heard it. The message now warns of old copies.

At first a node that had been vouched for still kept its data. An independent test of the operator's tools showed that every grown single node is such a one: `a-vouched-founder-keeps-deleted-text-when-removed`. The leader now names only a process that it has heard serve, and the vouch no longer counts.

**Limit.** A node keeps its data, and logs that, if it was cut off throughout its drain and the leader has never heard it. [3202](3202-deleted-topics-displaced-a-node-s-removal.md) has lifted a second limit.

**Cost.** 18 bytes for each removed member in the description.

**Tests.** The three cases, which `scripts/test` runs beside those of removed copies.
