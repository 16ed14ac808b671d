# A shard owns its state

## The problem

`Host` had 38 fields, 36 of them public, and `leader/` and `replica/` used it in 539 places. Through `&mut Host` a shard adopted
descriptions, condemned the disk and changed its peers' records. So all shards had to run on one thread. The server and the
simulator also worked in different orders: the server sent before followers applied, and the simulator afterwards.

## First, a way to know that nothing changed

`cargo run -p runnel-sim --example traces` digests every byte that nodes send and when, the clients' history, and the counters, for
1,000 seeds from all 21 families. That takes 10 CPU minutes.

The order of work is now `Node::step`, which calls a `Driver`. The obvious simulated driver would launch packets and jobs as it is
given them. Each launch draws a latency, so that would have reordered the draws, and sent every pinned seed on another course. The
simulator's driver only gathers, and the world launches afterwards in its old order. No simulated time passes in between.
24 of the 1,000 traces changed, all in seeds whose members change. The likely cause is that a node now asks for its zone before
its step, as the server does; that was not confirmed. The rest was compared with those new traces.

## The options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| How does a shard see the node? | The worker owns a context with an `Arc<NodeView>` | One type would serve reading and writing. But every heartbeat changes the view, so the node would copy it, or take it back from each worker first. |
| | **It borrows `&NodeView` for one call** | The compiler then proves that the node changes nothing while a worker runs. It takes a second type, `ReadContext`, for callers such as `status` that have only `&self`. |
| Who holds the worker? | Nobody: each of the node's 196 methods takes it | Too wide a change for what it says. |
| | **The node** | `&mut Node` means that the worker is paused. A scheduler can lend workers to threads, and take them back for the node's step. |
| Limits for the whole node | A shard asks, and is answered in a later turn | Pulls, handovers and new spaces would each wait a turn, which changes behaviour. |
| | **The worker holds `Quotas`, which the node corrects at each tick** | The one worker gets everything. Dividing them is left for when there are several. |

## What failed

An event reaches the node later than a write did, and three things read their own writes.

- A shard that gives up its leader marks that peer as suspected, and the next shard times its election by that. `ReadContext::suspects`
  therefore also looks in the outbox.
- The control group commits a description, and shards that are advanced later in the same turn act on it. `Worker::step` returns
  `ViewIsOutdated`, the node takes the event, and the step goes on.
- The control group's own leader reads the description in the very call that applies it. I found one such place by reading, and
  believed that it was the only one. Then 3 of 1,000 traces differed: a client that opened shard 0 in that moment was not told of its
  move. `Leading::newest_cluster` serves both places, and then **all 1,000 traces were the same**.

## The cost

There was no quiet machine and no release build. These are development builds (`opt-level = 2`), on four cores of a machine whose
load was 60 to 160. The builds are the commits before "Give the server and the simulator one order of work" and after "Let a worker
take a call, and time a Raft message, without changing the node", so they include [the timers](1311-timers-in-tables.md).

| Three alternating runs of 15 s | Before | After |
|---|---|---|
| `dense --scale 0.2`, CPU for a message | 134, 91, 99 µs | 118, 92, 77 µs |
| The same, p99 | 10.8, 34.8, 15.4 ms | 25.6, 22.1, 24.4 ms |
| `tidewell --scale 0.05` on 8 nodes, CPU for a message | 429, 462, 495 µs | 426, 487, 485 µs |
| The same, p99 | 15.5, 7.3, 6.5 ms | 12.6, 7.6, 6.0 ms |
| The same, median | 0.78, 0.56, 0.56 ms | 0.86, 0.67, 0.64 ms |

The noise is larger than any difference in CPU. The median of `tidewell` was 0.1 ms higher in all three pairs, which needs a look on a quiet
machine. Instructions have no noise: under `cachegrind`, 21 seeds (`traces --count 1`) took 96.74 billion before the context and
97.32 after it, which is **0.6% more**. That counts the simulator's own work too, so the core's share has grown by more.
