# Leaders leave a node that works badly

## The problem

A zone that lost 3% of its packets kept its shards, and their users saw a p99 of 230 to 310 ms for as long as that lasted.
A node gave up its shards only if its writes waited 100 ms for a sync, or its shortest round trip was 200 ms above a follower's.
Loss does not raise the shortest round trip at all.

Slow syncs turned out to be mostly solved already. At `a771935f`, with 100 ms added to one zone's syncs under 1M messages a second, the old rule
moved the leaders, and the settled p99 was 44 ms (one run, no stolen CPU). But status said nothing, the leaders came back 8 s after each lull, and syncs of 55 ms were ignored.

## How to see loss

| Signal | Why, or why not |
|---|---|
| Late heartbeats | Not built. A busy machine makes them late too. On a busy link TCP repairs most losses within a few packets, so few heartbeats would be late. The damage is on clients' thin connections, where a loss costs a timeout of 200 ms. |
| The leaders' commit times | Not built. They vanish with the leaders, so the node could find out that it has recovered only by taking shards back. |
| TCP's retransmissions on the links between nodes, less those that the receiver reports as duplicates | **Chosen.** It costs four system calls a second for each peer, needs no probes, and goes on while the node only follows. |

Both ends of a link see its loss, and loss in one direction is seen only by the sender. So heartbeats carry each side's figure, and a node's own loss
is that of its *best* link to another zone. A healthy node has a clean link to the third zone, and a lossy node has none.

## Who decides

The control group could have reordered each shard's nodes. That would send a new description to every client twice for each incident, and would need a control group
that may itself be led from the bad zone. Instead a node compares its own figures with those in its peers' heartbeats, and announces that it is *reluctant*.
The ordinary handover does the rest. A drained zone is the same signal with a higher rank, so `cluster drain --zone` needed only a list in the description.

I did not reuse `declines_leadership`. It also lengthens elections by 3 s, stops moves to the node, and makes it no successor at all, which is wrong for a zone that is drained for a day.
Both verdicts now come from one `Symptom` type, in one file that holds every reason not to lead.

## Wrong guesses

- **A link with too little traffic counted as clean.** With one busy shard and loss everywhere, the two followers' idle link made the leader look like the culprit.
  A period now waits until it has 200 packets.
- **Loss was the lower of the last two periods.** That ignores a single burst, as it should. But one lull then ended the verdict. In the simulator, a follower that gets few packets
  was cleared while it was still losing them, took its shard back, and was then blamed again. I first took that for stale figures alone, and made loss end after 4 s without any.
  That was right but not enough. The figure now falls, as well as rises, only when two periods agree.
- **`netem` for the benchmark.** Not every kernel has it. The fault uses nftables, which the tests need anyway.

## Figures

`gray-zone`, cut to its loss and to 18 s, on 32 cores of which the host stole 3.4. This is one run. The loss is on in seconds 1 to 3, 7 to 9 and 13 to 15.

| Second | 0 | 1 | 2 | 3 | 4 | 7 to 9 | 13 to 15 |
|---|---|---|---|---|---|---|---|
| p99 in ms | 36 | 243 | 230 | 189 | 105 | 31 to 50 | 28 to 49 |

The first spell shows what every spell used to cost. There were 21 handovers, one for each shard that the zone led, and no election. `settled_p99_ms` was 37, and the longest stall, in the first spell, 897 ms.

A thrifty leader was left as it is. It chooses one follower only at light load, and then waits 3 ms for it at most.
