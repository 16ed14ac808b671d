# The leader invites holds back after a failover

## The problem

After an election or a handover, each client presented all of its fencing tokens at once. In `dense` a new leader needed 0.6 to 1.1 s for
200,000 reattaches, and new sends waited behind them, although the election took under 40 ms. Nearly all of those holds were idle.

## Options

Only the last option was built. The others were rejected by reasoning, so they have no figures.

| Option | Why not |
|---|---|
| Clients pace their own reattaches | A message waits until its hold's turn, and a client cannot know how many others share the node. |
| The leader delivers from the record's token, with no reattach | The leader knows neither the window nor how far the application has got. A displaced holder must still ask. |
| The leader hands out permits at a fixed rate | A slow client would fall behind its permits, and its own sends would wait behind them. |
| **The leader names holds that have news, and invites the rest in batches that the client confirms** | |

The background batches reach every hold, so naming is only an optimisation. Its memory can therefore be bounded, at 65,536 tokens for each shard.

## What we got wrong

We first kept a pool from a deferred hold by looking at the pool's own queue. A script showed that a worker can take an *earlier* leader's offer, of which the
new leader's queue knows nothing. Such an offer is now refused while any session has deferred holds.

## Results

These are single short runs of the optimised debug build on a 32-core machine, with each scenario's own cores and rates but without the class `idle`. The engine
still had its 2 ms batching delay. Each run had one fault and no violation.

| Scenario | Longest stall | Longest attach |
|---|---|---|
| `dense-failover`, the second of the kill | 238 ms | 239 ms |
| The same run, when the killed node came back and caught up | 348 ms | |
| `tidewell-failover`, a kill | 175 ms | 189 ms |
| `rolling`, one node | 56 ms | 37 ms |

After a kill the longest stall is close to the longest attach. We take it to be a message whose channel's attach waits for the old leader's lease, but have not traced it.

## The price

A displaced holder whose notice was lost with the old leader is told only when its batch comes, or when it next makes a call. A node invites 50,000 idle holds
a second, so that is up to 4 s in `dense`. Its calls are refused all the while.
