# 4200. Export and import

**Problem.** History had no way in: raw records got today's date, their messages were answered again, and a bill would count them twice.

**The choice.** An import writes the records that a sender and a worker would have, in appends that require the last position and commit themselves. The `end` has the original times and `imported`.
So the broker needs nothing new, and the libraries of `388f9cfb` read the turns. They never report them either, since they see nothing uncommitted.

| Question | Options | Chosen, and why |
|---|---|---|
| One new record for a whole turn | It would halve the records, but earlier libraries would not see the turn. | Ordinary records |
| Where the mark goes | On the `message`, whoever may send could make a real turn free of charge. | On the `end` |
| What the feed says | An event `imported` would help a search index, but sinks take every type but `ended` for a removal. | Nothing |
| A commit is skipped while a worker holds the conversation | A lease would displace a turn that had just begun. | Wait until nothing is unread and nobody holds it. Uncommitted turns that have ended are reported first. |
| A title | A line of its own could come before its conversation, and a repeat would undo a rename. | A field of a turn's line |
| A turn larger than an append | Refusing it would stop a standby for good. | Several appends. A repeat writes all its records again, and readers ignore those that they have had. |
| A different turn under a stored id | Comparing ids alone dropped it. Comparing bytes would refuse a line that was parsed and written again. A stored digest would miss turns that were sent. | A repeat reads the stored turns, the last ones first and then all, and compares values. The repeats under Speed were timed without that read. With it, one run in Python at a load of 80 took 1.8 s for 30,000 turns in 3,000 conversations, but 15.4 s for as many in one, which each batch reads whole. |
| A trim's age | The records have the import's time, so `keep` would keep old history for another period. | The turn's own `ended_at` |
| A backup | A restored copy needs a node, and writes a plan to the archive. A second replay would repeat the rules of trims and copies. | The ordinary load, with its reads answered from memory |

An export leaves the client's memory out, since that may have results which an earlier token has read. It escapes U+2028, U+2029 and U+0085, at which Node's and Python's readers of lines split.

## Speed

`benchmark_export.py`, with three nodes built without LTO, on a shared host of 32 cores at a load of 90 to 155, and a steal below 0.1 cores. Each figure is one run, in seconds, with the client's CPU in brackets. A turn has 1.6 kB.

| Input | Interface | Import | Its repeat | Export |
|---|---|---|---|---|
| 10 turns, with the process's start | Command; Python; Node | 0.07; 0.34; 0.65 | 0.02; 0.29; 0.60 | 0.04; 0.26; 0.68 |
| 100,000 turns in 10,000 conversations | Command | 5.0 (2.6) | 3.0 (1.6) | 5.2 (1.9) |
| | Python | 7.7 (4.4) | 3.6 (2.2) | 3.7 (2.2) |
| | Node | 7.4 (5.7) | 4.3 (4.3) | 5.1 (4.4) |
| The same, with their conversations mixed | Command | 9.9 (4.3) | 6.3 (2.7) | 5.8 (2.0) |
| 30,000 conversations of one turn, in one folder | Command | 6.6 (2.2) | 4.2 (1.7) | 10.2 (1.8) |
| | Python | 8.2 (3.5) | 4.6 (2.6) | 4.9 (1.7) |
| | Node | 9.2 (5.2) | 5.9 (4.6) | 6.4 (3.6) |
| One conversation of 30,000 turns | Command | 2.1 (1.0) | 0.6 (0.3) | 1.7 (1.0) |
| | Python | 2.6 (1.3) | 1.0 (0.7) | 1.8 (1.1) |
| | Node | 3.0 (2.5) | 1.6 (1.9) | 3.9 (5.1) |

- **Mixed conversations were the worst gap,** since each batch loaded thousands of them again. The command took 14.4 s (7.0) and its repeat 15.2 s (6.9), on eight cores of their own. An import now notes where it has left each conversation, and an inspect confirms that.
- **An export of short conversations waited for round trips.** The command's rows have 64 loads in flight, and the libraries' rows the present 256.

Batches still run one after another, and a new conversation costs three calls, so neither side is near its CPU's limit.
