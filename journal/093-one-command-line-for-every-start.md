# One command line for every start

## The problem

A node's command line is written once, into a unit file or a template, and is then used for years: with a kept disk, with an
emptied one, and long after the nodes that it names are gone. The node refused to start if `--peers` named a non-member, and
judged whether a damaged disk could be rebuilt by the cluster as it was founded.

## The options

Only the choices were built.

| Question | Not chosen | Chosen |
|---|---|---|
| Who is an emptied node? | An id on the command line: one more thing to get wrong, and a template can't know it. | The member at its address. If there is none, `--join` makes a new one, and `--peers` is an error. |
| How does it find a cluster whose named nodes are gone? | Have operators keep `--join` up to date. | Members dial it anyway, and now hand it the description when it says that it has none. |
| And a kept disk that knows only removed nodes? | Dial all members all the time. | After 2 s out of touch it asks the named nodes and the members in turn. Whoever has an address now will answer. |
| Where is the present cluster known, if the log is damaged? | Only from other nodes, which may be down. | Beside the log, rewritten when members change. If that file is the damage, it asks. |
| A stale member says that the address is still a removed node's | Ask the control group first: a wiped node could not start while that is down. | Take the id, and on being told that it was removed, before ever serving, start again as new. |

Rebuilding needs three settled replicas of each of the node's shards, not just three members. A cluster that has just grown
from one has three members and one copy.

## What can't be made right

The first node of a cluster that grew from one names nobody. Emptied, it can't tell a first start from a later one. So a
node listens for 500 ms before it founds anything, which every new cluster pays once. Its neighbours beat every 100 ms.
In 40 starts with an emptied disk, after 0.2 to 4.4 s away and on a machine with a load average of 50 to 240, it was called
in time in all 40. If it is not, as when it is cut off, it founds a second cluster, which a new client could write to, and stops when two
members of the first call. `--join` removes the risk, and the docs say so. A cluster now [insists on it](130-founding-only-once.md) before it grows.

## What the tests found

- With 15 nodes the control group's seats were nodes 1 to 5, neighbours on the ring. Any majority of them was also a shard's, so
  messages could never outlive the control group. A new cluster of ten or more now sets its seats apart. One that has grown keeps its oldest nodes.
- A drained node kept its recycled segments, up to 128 MiB. It now drops them.
- I expected `--move-rate` to hold back all of a move. 16 MiB at 2 MiB/s moved in 4 s, because it had just been written: what is newer than
  a shard's last checkpoint comes from the leader's log, at full speed. A checkpoint's 128 MiB bounds that, so it stays.
