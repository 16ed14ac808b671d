# The attack on the fixes to topics, salvage, witnesses and pools

Someone who had written none of them tried to break the fixes of journals 310 to 315 and 430 to 437. Journals 470 to 472 have what broke.

| Tried | What happened |
|---|---|
| Deleting a topic to free the full disks of seven nodes, two of them down | The call ended as unknown and `topic list` still showed the topic, but the living shards took sends again at once. |
| `Turns.open` meanwhile | It works for topics that exist. For a new name it ends as unknown twice, once for each topic, and then succeeds. |
| A TypeScript client with holds and leases through restores, with clocks an hour ahead or a day behind | Positions and tokens were exact. By reading, the largest product is a version times 1,024, which fits in 64 bits. |
| Making `emptied_version` delete a replica that counts | By reading only, no way was found. A dead node is given a shard only after it has noted that version, and a salvage takes no source that the description has dropped. |
| The witness model | 120,000 histories of each kind passed: the seeds from 70,000 to 99,999 in each of the first four hundred thousands. Longer runs were stopped unfinished, with no failure. |
| 2,500 new seeds with pools, streams, slow links and relays | None failed. |
| A relay that pauses, or loses its links, for 8 s | No attempt was counted. |
| An `extend` that keeps a loan for ever, and starving either queue of a pool | By reading only, no way was found. |
| Taking back a real death | By reading, this needs an operator's `resume` between a false verdict and a real one, and then loses one attempt. |

## A late `fail` without a round still counts

The case `late-fail-without-a-round` shows what journal 313 left open. A lease's `fail` that names no round counts against the message after a skipped one.

The broker cannot tell which message such a call is about. It could refuse one until the lease has followed again, but a holder may read by other means, and would
then be refused for good. An open follow also hears of the new round while the handler is still busy with the old message. Refusing the first `fail` after each skip
would tell a holder that a message is gone when it is not, and the holder might commit past it. Counting one attempt too many loses nothing, so that stayed, until [journal 570](570-a-late-fail-without-a-round.md) refused the call as ambiguous.
