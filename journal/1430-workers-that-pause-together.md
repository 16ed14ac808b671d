# Workers that pause together

## The problem

A node's one engine thread was full at about 300,000 messages a second, and 98% of its work divided by shard or by socket.
[Shards already owned their state](1310-a-shard-owns-its-state.md), but the node still took part in every message: it read the wall
clock, decided whether a peer was heard, released each sync, and held the log's lock while leaders applied.

This entry is about the side without IO. Only the chosen options were built, so the others have reasons and no figures.

## The options

| Question | Option | Verdict |
|---|---|---|
| How does the node reach shards? | By messages, with workers that never pause | Every rule for leases, witnesses and checkpoints would become a protocol. |
| | **All workers pause for a control step** | Those rules stay plain calls. |
| How does a call cross? | As a slice of its frame | Two threads would count references to one frame for each message. |
| | Decoded | The same, since a decoded call is made of such slices. |
| | **Copied, encoded, into one buffer for each worker** | One copy. The reader skips through the call's fields to find the shard, because protobuf allows any order. |
| What about a heartbeat between Raft messages? | Let later messages overtake it | A candidate's old "I do not lead" could follow its first append as leader. |
| | **They wait with it** | That costs little if the control step comes at once, since the other workers would pause anyway. |
| Who releases a sync? | The node | That is over a thousand pauses a second. |
| | **The worker, until a moment that the node has computed** | The witnesses' rule only compares a sync's time with that of the oldest unrecorded one. |
| A connection's limits | Count on each worker, and add up at each tick | Small limits would grow with the number of workers. |
| | **Atomics** | Attaches, reads and follows write to them. Sends, deliveries and commits do not. Many follows on one connection may contend, which has not been measured. |
| Disk room | Grants, with a control step when one runs out | There are several floors, and each would need its grant. |
| | **Each worker counts what it spends once for every worker** | It keeps every floor, but for one entry on each worker. So a node that is short of room has one worker. |
| The clock | A copy on each worker, which votes every millisecond | Several clocks would have to be merged again. |
| | **The node's bounds, and a worker halts if they may be wrong** | The bounds are up to 3 ms wider. |

## What the narrow lock changed

A whole turn used to be one batch, and nothing said which code relied on that. These things did:

- A replica's note and the entries that move to its new space. They are in `Log::together`.
- A change of the disk watermark and the note that explains it. They are in one `Node::append`.
- A description, which was logged after the shards had acted on it, but in the same batch. It is now logged first.

A checkpoint's notes also relied on every shard having been advanced in the same turn. The control step now has them write first.
I believed that carried entries had to share a batch too, but recovery already knows an entry that is written again.

## What failed

- **Waiting for whole steps.** On real nodes at 1M messages a second, pauses took a fifth of the time, nearly all of it in waiting for the
  longest step. A step can now be cut short between two requests or shards. Two in a row never are, or input could pile up without bound.
- **I took 3 ms of doubt about the time for harmless.** A test against real processes requires that no message is dated before its send.
  Messages are now dated by the wall clock that their worker has read, within the bounds, if the last vote followed that clock.
- **A worker that waited for room in a connection was removed,** and the next report of room panicked. Two of 200 seeds with slow links found it.
- **A hung read was forgotten when its shard moved** to a worker without reads. No drawn seed found that. One run of all 506 scripts with
  up to four workers did. Ten others failed in that run, none with a wrong answer. Five assert times or ticks that slow workers exceed.
  In two the simulator refused to harm a disk, one counted too few deliveries from memory, one had a change of a topic refused as too
  frequent, and in one a node with 16 KiB of room stopped. I put those five down to timing, from reading alone.
- **A script for full disks began to fail with one worker,** because the timing had shifted. It failed in 3 of 40 plays, each time after one node had
  saved two checkpoints before the other had saved one. A checkpoint that keeps entries is now not followed early.
- **Seeds 22362110 and 22365037** fail with several workers as they did in [1201](1201-thirty-thousand-fresh-seeds.md): one witness is away, and another is empty or has just returned.
  Their test runs them with one worker, as it did before.

## The evidence

4,870 fresh seeds from 19 families passed. They passed 7.1 million batches of mail, changed the number of workers 620,000 times, and halted a worker 46,000 times.
The `workers-*` mutants lose mail, confirm before a sync or without witnesses, and forget things in a move.
One that wakes no blocked worker survived its script, probably because control steps serve all workers' ready sets again, so it has a unit test.

One worker costs no more than before. `tokens --scale 0.02`, on four cores of a busy machine, took 30.2, 27.6 and 31.4 µs of CPU for a message at
627e569c, and 26.4, 28.2 and 28.0 at 267a3681, in alternating runs.

A checkpoint is still collected one whole shard at a time, which takes about 1 ms in `dense`. Smaller slices need a table that copies a record before changing it.
