# Packed frames

## The problem

A message of 100 B sent 575 B across zones ([1900](1900-tokens-on-forty-machines.md)). At $0.02 a GB and $0.045 for a core's hour, one byte is worth 1.6 µs of CPU.
The targets were 465 B with random bodies and 200 B with a model's events. The plan was numbers for names from clients, and zstd on the links, if that could be made safe.

The benchmark got [five formats of events](../crates/bench/src/audit/events.rs) first, and the nodes got counters on their sockets (`2f0d8f8b`). The events have 135 B on average. Their ids change with
each answer, and their words, counts, times and padding with each event. They are modelled on the formats and are not recordings, and 45% of their words are made up.

## The contenders

An example in `2e727d03` packs and unpacks one link's traffic: 4,000 streams as rows, 20 to an entry. The times are of both ends, from one run on a core of a busy machine.
The last columns send a secret of 16 letters, and then a guess whose first half is right. They give the bytes that this guess saves over a wrong one.

| | Random: B; ns | Events: B; ns | Saved in another channel | In the same |
|---|---|---|---|---|
| Plain rows | 133 | 170 | 0 | 0 |
| zstd 1, one window for the link | 128; 794 | 63; 1,100 | **7** | **8** |
| zstd, each body with a public dictionary | 133; 1,262 | 89; 2,277 | 0 | 0 |
| zstd, each body with its channel's previous one | 133; 951 | 56; 1,625 | 0 | **7** |
| **Records, and whole fields** | 118; 555 | 31; 625 | 0 | 0 |

The two that take a body alone are not charged for zstd's header, and the dictionary was made from the benchmark's own formats. Both leave the rows' other bytes as they are.

- A shared window betrays text to any user who can see lengths, so it could not be the default. It is not even smallest, since a match far back costs three bytes.
- A dictionary cannot know an answer's id, which is most of what is left.
- The previous message as zstd's dictionary still lets a channel's writer find a text letter by letter, and builds its tables anew for each message.

## The choice

Both ends keep the last record of each key in a slot, and the next travels as the slot's number and its differences. That is one mechanism for names, numbers and bodies, on links and to
and from clients, so there is no separate call that binds a number to a name. It lies under the frames and gives back the same bytes. So failovers, splits, redirects, rights and
renewals cannot meet it, and a reconnect begins with empty slots. The simulator packs two in three client connections with too few slots, and checks a third of the links.

| Decision | Why |
|---|---|
| A key never spans channels. On links and from clients it also has the session and the payer. | A guess cannot be put beside another's text. A delivery's key is its hold, since a stored message does not name its sender. |
| Only whole fields are left out | A prefix and a suffix would save about a byte more, and let a guess be improved letter by letter. What remains is one test of equality for each field and message. |
| Slots are granted by a connection's rate, and never taken back | To take one back needs an acknowledgment. The node's 131,072 for clients bound its memory, and whoever gets none only sends more bytes. |
| A busy slot is never displaced | With more streams than slots, the least recently used would be the next one needed. |
| A link's packed frame has a CRC, and messages keep their own | A wrong slot would reach the log. To recompute the messages' would save 8 B, and end their protection from leader to reader. |
| A client's packed frame stands for at most 32 KiB, and counts at that size | Two bytes can stand for a call of 1 KiB. |
| Only with several zones, and `--no-packing` turns it off | It costs CPU. |

**Wrong guesses.** I expected 100 ns for a record, and it took 200 to 300 at each end, mostly in cache misses. In profiles with random bodies, packing had about 15% of the nodes' CPU at first,
13% with keys inside the slots, and 10% once the slots of 32 records were prefetched together (`e5a07002`). The example then took 315 and 558 ns. The plan also expected numbers to save CPU, by sparing the name's hash and the check of rights.
Under the frames they cannot: the shard still gets the name. To pass a slot on would need a cache in each leader that tokens, splits and topics invalidate.

## What it gains

`tokens-events` at `--scale 0.3`, which is 300,000 a second, with 30 agents and TLS. Three nodes in three zones had six cores and their data in memory. Runs of 6 s alternated, on a release build
of `e5a07002` without LTO. The steal was at most 0.08 cores, and the machine's other cores had a load of 75 to 110. No run failed a send or had a violation.

| | Between zones, B | Between nodes; from clients; to them | CPU, µs | Median; worst-window p99, ms |
|---|---|---|---|---|
| Random, format 8, at `2f0d8f8b` | 560, 564 | 341; 178; 150 | 14.0, 13.9 | 5.5, 6.5; 22, 32 |
| With rows, and `--no-packing` | 505, 509, 498 | 283; 181; 153 | 14.0, 12.7, 13.6 | 4.2, 5.0, 5.1; 11, 16, 28 |
| Packed | **393, 407, 409** | 251; 116; 118 | 10.6, 15.4, 15.1 | 12.4, 5.5, 5.2; 78, 18, 37 |
| Events, format 8 | 675 | 410; 213; 185 | 13.4 | 5.6; 29 |
| With rows, and `--no-packing` | 628, 621, 638 | 356; 218; 190 | 14.6, 14.1, 14.2 | 4.6, 4.7, 4.8; 24, 18, 23 |
| Packed | **120, 115, 122** | 79; 30; 31 | 16.0, 15.7, 16.1 | 5.5, 6.8, 5.7; 30, 35, 20 |

Of the 100 B that packing saves with random bodies, the clients' connections give 67 and the links 32. With events they give 230 and 280. Packing in format 8 gave 394 and 112, so rows add nothing on a packed link.
It costs about 1.6 µs of 14 and a millisecond of the median, and the generator 0.5 µs. **So random bodies do not come free:** the body costs one search, but the slot costs as much as for an event. The run with 10.6 µs is not explained.

| Other runs, one each unless stated | |
|---|---|
| Six nodes and 90 agents | 407 and 114 B |
| `dense` at a fifth of its size, in zones | 2,126 to 2,261 B in four runs, and 2,196 and 2,215 without. Packing had 2.6% of the CPU, which varied from 84 to 165 µs with it and from 86 to 107 without. |
| 100 turns in Python, with 1,000 appends a second | 393 B, and 517 without. Nearly each append has its own entry there, and Raft's headers are not packed. |
| A node of `388f9cfb` beside two new ones, through splits and kills | No violation |
| The generator of `388f9cfb`, through the same | Every answer was right. It counts one violation at the end, with `--no-packing` too, since it cannot compare folders of format 9. |
| The first packed run, at 100,000 a second on cores shared with builds | 593 sends failed at a median of 199 ms. Its baseline had 52 ms and failed none. |

It has not run on many machines, at the full rate, or with LTO. Where a write has a single message, TLS adds about 20 B to each.

## Outputs in the worker's zone

This is not built. The study expected up to 140 B from an output whose leader is in its worker's zone. After packing that is at most two thirds of a send and its answer: about 25 B for events, and 85 for random bodies.
An output's name follows from its conversation and its fencing token, and a later worker closes it by that name to fence the earlier one. A chosen name would have to be recorded, and the libraries of `388f9cfb`
would then close and read the wrong channel. Clients also do not know their zones. Raft's headers are the larger part of what is left at low rates, and would fit a record.
