# Sixty shards

## The problem

[082](082-how-many-shards.md) raised the default from 48 shards to 120, and found that nearly free. It had only an overloaded machine, on which
batches grow and hide what a shard costs. Changes of members, pools and the index's unread keys had not been measured against `dense` either.

## Options

25 s of `dense` after 15 s of warming up, in turn, on two 32-core EPYC machines that ran nothing else. Compare within a machine.

| Machine | Commit | Shards | Worst-window p99 (25 ms) | CPU for a message (80 µs) | For a channel replica (256 B) |
|---|---|---|---|---|---|
| First | `ad085bd` | 48 | 15.8, 13.8 ms | 75, 79 µs | **259, 260 B** |
| | `c89c071` | 48 | 14.7, 13.4 ms | **80.4**, 77 µs | 240, 238 B |
| | | 120 | 16.5, 18.8 ms | **86, 87 µs** | **272, 265 B** |
| Second | `ad085bd` | 48 | 12.3 ms | 68 µs | **262 B** |
| | `509a5a6` | 60 | 13.4, 13.1 ms | 73, 73 µs | 252, 244 B |
| | | 120 | 22.5 ms | 78 µs | **266 B** |

The new code costs no CPU that these runs can show at 48 shards, though it writes 6 to 7% more to the index. The shards do: with 120 there are 1.8 times as many entries, and each
shard has a session for each client. A profile of that run, the second at 120, was flat.

Gathering for longer might have won back the CPU, at the price of everyone's waits, but none of the memory. It was not tried.

## The choice

60, or four for each founder. `dense` meets all three targets with it, at 8% more CPU than the one run of `ad085bd` beside it. It divides evenly among 3, 4, 5, 6, 10, 12, 15,
20 and 30 nodes. The price is paid by a cluster that grows far: its busiest node leads up to 10% more than the mean on the way to 12 nodes, 27% to 24 and 45% to 40, against 5, 15 and 30%.
Whoever expects that should ask for more shards.
