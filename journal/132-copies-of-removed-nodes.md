# Copies of removed nodes

**The problem.** The guarantees said that two removed nodes, restored from copies, could serve an old shard. No test had shown it. We
replaced and removed every node of a cluster in the simulator, and brought some back where they reached no member, ten times for each row.
`c` is a copy, all from one moment; `o` an older copy; `w` the node's own disk, switched off at that moment; `e` an empty machine that was given the
copies' description; `-` nothing. "Votes" means that a copy took part in a shard. Each row went the same way all ten times.

| Nodes | Before | Now |
|---|---|---|
| `c--`, `cc-`, `cc---`, `cce--` | wait | wait |
| `cee`, `coe`, `ceeee` | votes | waits |
| `ccee-`, `cceee`, `ccoo-`, `ccooo`, `ccwe-`, `ccce-`, `cccee` | vote | wait |
| `ccc`, `ccw`, `cce`, `cco`, `cwe`, `cccc-`, `cccw-`, `cccce` | vote | vote |
| `cc-`, and an operator vouches for both | vote | vote |

So two copies are not enough by themselves, and removal has nothing to do with it: drained members do the same. A witness that drops a removed
node's mark is harmless, since it answers that node only with the description. So is a new member at an old address, which has another id. The
hole was that **a witness which had lost its disk said "nothing against it"**, and even learnt the copy's mark from the copy.

**The fix.** A node notes what each witness has recorded of it, and tells nobody its mark until it has begun a run. A witness that knows less
than that has forgotten. So has one that starts from a mark below what the node has heard from it. Their answers don't count.

We first meant to have the witness say that it knows nothing. But one that was just appointed, or cut off, knows nothing and has forgotten nothing,
and after a loss of power during growth too many would be of that kind. Only the node that asks can tell the two apart.

At first this also held up the restore of three nodes from a snapshot of one, which is the row `cee`, and its test with real processes
failed. A salvage names a disk, so that disk's node now lets its witnesses off what they had recorded.

The note's new field has no new format. A release that drops it is as weak as it always was, and the next run learns it again.

## Why the rest can't be closed

Take a group of the fourth row, and two histories that are the same up to the moment of the copies.

1. All nodes lose power then. The group's nodes start again, one of them perhaps with a bad disk. The others stay off.
2. The cluster goes on and replaces them all. The group is started from the copies, and no packet from another node reaches it.

Its disks are the same in both, byte for byte, and so is all that it receives. Only the time of day may differ, and the outage in the first
can be as long as the second takes. So the group does the same in both. In the first it must serve: with five nodes and one missing by the design, and with all there and one bad
disk by the fault tests. So it serves in the second. To demand an operator at every cold start would only move the question to the operator.

One choice remains, for the rows with `e` or `o`: never to count a forgetful witness. Then three nodes need an operator whenever one restarts
while another has lost its disk. That failed three existing scripts, and would leave `ccc` and `ccw`. We kept the unaided start.

Beyond the window of a second, a copy that passes needs a second bad disk: half of its witnesses recorded a later mark, and it has heard from one of those.

The seeds from 3,000,000 on draw the groups outside that row. Their first check also failed a restored node that served with no replica, in
38 seeds of 300. Such a node has nothing to be wrong about and must be able to start, so the check now asks for a replica.
Five more seeds failed in the drawing itself, which drained a node without a zone or put two machines at one address. With the fix switched off, 31 of the first 60 seeds failed.
