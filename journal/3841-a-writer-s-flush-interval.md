# 3841. A writer's flush interval

## The problem

With [pushed follows](3840-the-standing-follow.md), a token still costs a push, a wake-up and a write to the browser's socket. Only fewer events make that cheaper.

## Options

1. **Keep messages in the writer, and make their calls later.** Not built. A kept message has no place in its channel's pipeline, so every later send, close, delete and refusal would have to look for it.
2. **Lengthen the connection's linger.** Not built. Any urgent call on the connection sends everything, and a busy server makes one every few milliseconds.
3. **Number the send as ever, but do not tell the connection that its shard has something.** Chosen. A timer for the shard does that at the interval's end. Order, refusals, deadlines and failover are untouched.
   A later call to the same shard takes the earlier sends along, as it must. That dilutes the interval only by that shard's share of the urgent calls.

All of a client's intervals count from one origin, so its writers share their packets. A writer's first message goes at once, and so does the first after a pause of the interval's length.

## Measurements

As in journal 3840, with 50 tokens a second in each answer. CPU for each token in µs, in three runs, and the median wait in ms in brackets.

| | No interval | 100 ms |
|---|---|---|
| Python relay, beside 83, 83 and 90 for plain events | 133, 145, 142 (5) | 97, 102, 105 (55) |
| Node relay, beside 48, 45 and 42 | 87, 87, 80 (6) | 60, 58, 53 (54) |
| The nodes, with 50,000 tokens a second to browsers | 53, 59, 55 (27) | 27, 23, 24 (69) |
| The same at 25,000 a second | 87, 86, 86 (11) | 32, 28, 36 (62) |

It is off by default, because the median token waits half the interval.
