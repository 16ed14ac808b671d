# An attack on the fixes to the operator's tools

This tested the fixes of journal 780 to 786 with nodes as processes, at commit 51686a9e. Each find was also tried at d143c8d, before those fixes.

| Find | Cause | At d143c8d |
|---|---|---|
| Of five nodes one was lost, two were emptied, one was behind and one was rolled back. The salvage ended well, and a shard that it had not named lost 20 acknowledged messages. No surviving disk had them. Channels that were born again had no higher `life`. | The salvage counts the vote of a waiting node, and since [780](780-a-salvage-that-left-a-survivor-waiting.md) vouches for it. | With 2 shards it failed, and that shard stayed stopped. With 24, both commits lost 67 messages so. |
| A frozen machine woke while its name still led to it. Its successor got the file `replaced`, and never started again. This showed for node 1, and not for nodes 2 and 3. | Since [781](781-a-replaced-machine-was-restarted.md), one answer at a stale address is final. | The successor came back once the name had moved. |
| A disk from when its node was alone was started after that node had been removed. It heard of the cluster, and still gave stale reads and acknowledged sends. | [786](786-a-disk-from-before-growth.md) ignores a later description by which the node cannot be rebuilt. | The same |

## What held

- Two random walks of 40 operations in all, under load and with rollbacks between them, lost nothing that a salvage had not named.
- A single node's backup was restored on purpose, and its cluster grew again. A disk from when its node was alone was rebuilt after 40 s away, after a cut of 20 s and after
  a loss of power. Beside a frozen node it was set aside, and gave no stale answer.
- With six, seven and eight nodes, the salvage of the first find lost nothing in the shards that it did not name. The old disk had been found out before.
- Rollbacks and damaged identities under `--advertise`, with and without TLS, left no file `replaced`.
- In 70 combinations of a file and the environment, no node started insecure that had not done so before.
- The console's skip button acted on the message that it named.
- Status and `cluster wait` counted copies truly during growth and after salvages. If a survivor is drained, shards stay short of a copy, and status says "degraded" without a cause.
  During the look for a later description, `cluster init` is refused, but calls the node's disk damaged.

## Changed tests and documents

| Change | Verdict |
|---|---|
| `a_machine_that_wakes_after_it_was_replaced_stops` expects status 5, and goes on to a restart. No other test was changed. | Stricter |
| `cluster wait` no longer says that any node could be stopped in a cluster of one or two. | Narrower words for the same exit status. Only the text warns, so a script cannot tell. |
| A salvage vouches by itself. | This narrows "shards that had a majority lose nothing", although that sentence is unchanged. See the first find. |
| A disk from when its node was alone "rebuilds if it hears that the cluster has grown". | Wider than before, and wider than the code. See the third find. |
| An empty variable counts as not set, and `--tls` gives only defaults. | The first is a change of behavior that the changelog names. The second describes what was so before. |
