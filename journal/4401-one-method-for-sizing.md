# One method for sizing

**Problem.** The guide multiplied a rate by the CPU for a message, and had three such figures. For one load they gave 4, 16 and 116 cores.
Each was a total divided by a rate, and so mostly measured how idle that cluster was: a node with spare time spends it on shorter steps and more syncs ([4054](4054-what-stands-between-three-nodes-and-3m.md)).

**Choice.** One core for each node, and a cost for each kind of call that is taken from a busy cluster. The result is doubled. A curve would fit better, but nobody could check it by hand.

| Cost | Source |
|---|---|
| A streamed message: 8 µs, and 470 B written for 100 | `tokens` at 2M ([4295](4295-rows-zones-and-the-limits-of-the-machines.md)) |
| Its bytes between zones | Random bodies without packing in [4130](4130-packed-frames.md): two copies of S + 42, and two thirds of 2 S + 134 to and from clients |
| A committed message: 30 µs | `chat-capacity` at 600,000 a second ([1610](1610-the-closing-measurements.md)) |
| Its bytes | Fitted to `dense` (2,989 to 3,678 B written, and 2,200 between zones), so that load does not check them. Forty lightly loaded nodes wrote twice as much. |
| Agents' CPU | [4152](4152-where-a-turn-s-time-goes.md) for turns, and `clients/costs` for messages |
| A chunk between zones | The 517 B of an append of turns in 4130 |
| A turn and a chunk on the nodes | The runs below. A turn's bytes between zones are computed from its log and its clients' bytes. |

## Turns

The 122 to 140 µs for a token in 4152 were of nearly idle nodes, and would have made a chunk cost 600 µs. So I measured a busier cluster: three release nodes of `91586223` and one Python process that sent, answered and watched, all on two cores.
The machine had a load of 105 to 131, and about 0.1 cores were stolen. Each shape ran twice, for 4 to 12 s, and every answer's text was checked.

| At once | Tokens; messages of a turn | Nodes' CPU, ms | Agent's CPU, ms | Logged on all nodes, B | Clients' bytes |
|---|---|---|---|---|---|
| 100 | 1; 7 | 0.80, 0.74 | 0.82, 0.75 | 3,458, 3,567 | 2,690, 2,744 |
| 400 | 400; 104 | 5.45, 5.33 | 11.3, 11.1 | 32,325, 32,131 | 26,969, 26,763 |
| 200 | 100; 29 | 2.47, 2.89 | 3.25, 3.67 | 10,579, 10,902 | 8,298, 8,377 |

The first two rows give 0.8 ms and 3,500 B for a turn, and 50 µs and 300 B for a chunk. For the third they predict 10,100 B, and 1.9 ms, which is a quarter to a third too low. Its nodes used only 0.2 cores, well within the core that each is allowed.

## What is not checked

The guide compares the method with `dense` (4295), `tokens-events` (4130) and `tokens-fleet` ([4020](4020-where-the-time-goes-on-forty-machines.md)). For `tokens` itself it gives 19 cores, where 16 were used.
No load of turns has filled a core on each node. The sizes of disks and memory are the earlier guide's, and were not measured again. Cores are all that it estimates: it says nothing of a p99.
