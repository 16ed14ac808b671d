# What we take from RocketMQ, TiKV and WiscKey

Written before anything was measured. The sources are these projects' issue trackers and papers.

## RocketMQ's LiteTopic

It has our shape: one commit log for all topics, a key-value index in place of a file for each queue, and a set of
ready events for each consumer in place of polling. We keep all three. Its bugs say where the shape is weak.

- **A lost wake-up** (apache/rocketmq #11191). An event for a channel was dropped as a duplicate of one that the same
  pull had handled, and the channel stuck. The event *was* the state. Here an event carries nothing: it only makes
  `Leading::wake` look at the record and decide what the hold waits for, and a hold is always in exactly one `Wait`.
  Waking twice is harmless, and everything that ends a wait ends in `wake`.
- **An evicted consumer that kept reading** (#10384). Exclusivity lived beside the data. Here the token is in the
  channel's record, and every commit passes it inside the state machine.
- **Expiry by scanning**, and positions copied on a timer. We make death a function of the record and the log's
  time, and commits entries of the same log as the messages.
- **Deleting a topic had to load all its queues** (#9457), since they are loaded lazily. Here a topic's id is never
  used again, so deleting it is one entry, and compaction finds the rest.

## TiKV's raftstore

- Raft's thread does no IO; a writer thread syncs many groups' entries at once and reports back, and a leader sends
  before its own write is durable. We do the same.
- **Hibernation** was added to quiet idle groups, and has a long tail of bugs: down peers misreported (tikv #10017),
  one dead node keeping every group awake (#19070), a storm when they all wake (#17101), wake-ups missed during a hung
  disk (#16408). They come from a group having two modes. So our groups have none: Raft's clock is never ticked, and
  one beat between two nodes carries a few bytes for each shard that they share. See [005](005-beats-leases-and-fences.md).
- TiKV writes a value twice, to the Raft log and to the state machine. We write it once.

## WiscKey

Keep values in a log and only keys in the LSM tree, and then the tree needs no log of its own, since the value log can
be replayed. We take both. Its cost is garbage collection, which reads the old log and looks up every key. Nearly all
of our messages are read and then age out together, so we keep a table of contents for each segment and usually drop
a segment without reading it. See [storage](../docs/internals/storage.md).
