# Stopping a node without a stall

**The problem.** In a rolling restart no channel may stall over 200 ms. A handover on SIGTERM existed, but had never been measured.
The first run of `rolling` (9 nodes, 133,000 holds on each, four stops, 32 EPYC cores) stalled for 354 to 371 ms at every stop, and up to
148 ms when the node was given its shards back.

**What it was.** Four stalls within 17 ms of each other are a timer and not load, and the nodes had counted 88 fenced answers. The node
handed over all its shards at once, and ended as soon as it led none. That is the moment at which it is asked for its vote, so it never
told a successor that it followed. A new leader that has not heard from every member waits 330 ms for the old lease to end before it answers
an attach. Beneath that, every holder presented its tokens to the same few nodes at once.

| | `733e6ee` | `3889e17` |
|---|---|---|
| Longest stall at a stop | 354 to 371 ms | 87 to 100 ms |
| The p99 of that second | 101 to 133 ms | 35 to 42 ms |
| Longest stall as shards come back | 104 to 148 ms | 88 to 104 ms |
| Worst-window p99 | 30.3 ms | 19.6 ms |
| Fenced answers | 88 | 0 |

**The choice.** Three changes, which were measured only together:

- The node lingers for as long as a fence after its last handover. Waiting for each successor's word would be quicker, and needs more
  state to save a third of a second that nobody waits for.
- It hands over one shard at a time, and pauses 8 µs for each hold, up to 200 ms. Idle shards thus go all at once. A node with a slow
  or damaged disk still gives up everything together, since there each moment costs.
- Each shard of a returning node has its own moment, 200 ms after the one before. They come from several nodes, whose probations all ended together.

**A wrong guess.** We expected the returning node's cold table to be the limit, since every hold's record comes from the index. One shard's
22,000 cost about as much cold as warm, so nothing is warmed ahead.

**A node that is needed** stops all the same, after a second and with a warning that names the shards. It can't tell a mistake from a whole cluster
being shut down, whoever sent SIGTERM will soon send SIGKILL, and stopping loses nothing. The guard against the mistake is `runnel cluster wait`,
before the signal.

**`runnel cluster wait`** needs nothing new from the nodes. A replica has caught up if it has applied what its leader had applied at the look before,
250 ms earlier. It also waits for leaders to be home: otherwise a restart of every node would pile the shards onto those that went first.
Its first version took any 1.5 s without a move for rest, and the audit caught it in a pause of the evening out. Running the planner in the command (`f0e9572`) mended that, but a node of another version might plan otherwise. It now asks the control group's leader whether more is to come.
