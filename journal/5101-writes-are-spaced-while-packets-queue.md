# Writes are spaced while packets queue

**Problem.** On forty machines [every packet waits in a queue](5100-between-a-proposal-and-its-commit.md) that 12,000 connections fill with two or three messages to a packet. Holding a write back for 5 ms saves more than that, because a message crosses the queue four times.
On one machine, or with quiet chat, the same wait would be a plain loss. So something has to know when.

**Choice.** The node decides. It takes the mean excess of its heartbeats' round trips over their least, and asks busy clients for one write in 4/3 of that time, from 4 to 12 ms. It keeps to the same slots itself.
The median fell from 58 ms to about 40 ([the table](5190-forty-machines-before-and-after.md)).

## How long

| Fixed waits, with 0.2 cores stolen | Median, ms | p99 | The echo beside it |
|---|---|---|---|
| None: the load writes every 2 ms or when it can, and the node every 1.6 | 77.1 | 217 | 23.5 |
| The load every 5 ms | 68.8 | 212 | 17.0 |
| The load every 8 | 66.6 | 176 | 13.7 |
| Both every 8 | 60.1 | 159 | 9.9 |
| Both every 12 | 59.7 | 157 | 7.4 |
| Both every 16 | 60.7 | 225 | 8.7 |
| The load every 8, and one worker that steps every 4 | 71.0 | 193 | 11.0 |

These also delay reading, which gains nothing. A node that read every 3 ms and wrote every 9, beside clients that wrote every 10, had 51 against 77. The best is flat from 8 to 12 ms, so the rule need not be exact.

## Who decides

| Signal | Verdict |
|---|---|
| A part of the call's round trip, in each client | It needs no protocol. But a distant client or a slow disk would pay without any gain, and the node would still need a rule of its own. Not built. |
| A part of a commit's time | A sync of 10 ms would add 5 to each way. Not built. |
| TCP's round trip on the links | A link with little traffic counts its delayed acknowledgments. Not built. |
| **The heartbeats' excess** | Distance and disks do not show in it. It was 11.7 ms without spacing and 9.2 with it, so the rule does not switch itself off. |

It also takes 80 clients and 10,000 sends a second. [088](088-fewer-packets.md) found no gain at a tenth of that. Slots count from the time of day, so the clients of one machine write to a node together.

## What each part gains

| With 0.36 cores stolen | Median, ms | | On other machines, with 0.15 | Median, ms |
|---|---|---|---|---|
| No spacing | 59.6 | | Spacing | 58.0, or 56.5 without the first turn |
| **Spacing** | **48.9** | | That, and writes in the order of the clients' hosts | 56.8 |
| That, without the workers' pace | 48.9 | | That, and two workers keep their roles | 56.8 |
| Slots of 10 ms, and fixed roles | 47.4 | | That, without the pace | 55.1 |
| The same, with slots that are not aligned | 47.9 | | The order and the roles together | 52.9 |
| The same, and only clients are spaced | 48.8 | | **All three** | **51.3** |
| Slots of 10 ms, with three workers | 53.6 | | **All three, and slots of 4/3 of the excess** | **48.4** |

The three small changes gain little apart and 5 ms together. I take the reason to be that spaced writes come in bursts: a shard on the clients' worker waits behind them, and so does the pace, which grows when a burst makes a worker wait for a core.
All three apply only while writes are spaced, since they were not timed elsewhere. The switches are in `468c65b5`.

The generator obeys the same code as the libraries. But their writers already gather for 5 ms, and are promised no more, so slots apply only to plain sends and appends. My first version spaced writers too, which an independent test found.
An application that streams through writers starts from a better place than this load, and gets only the node's half.

## The price

A message that is not the first of its slot waits up to 12 ms each way, and only while the node's packets already queue. Clients of `38686322` skip the event, and get only the node's half.
A node with one worker tells its clients, and does not space its own writes. A single node has no heartbeats, and never spaces.
The simulator has no such queue, and its nodes never ask for spacing. So 2,000 seeds of 25 families ran once with every client's slot fixed at 12 ms, and all passed. The machine's tests script it, and `--shuffle-workers` draws it at random in the tests of real processes.
