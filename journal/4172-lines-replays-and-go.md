# Many lines at once, replays, and Go's start

The figures are from 8 cores of a machine whose other 24 had a load of 60 to 110. Three nodes had 6 of them and kept their data in memory, and the build had no LTO.
The channel had 1M chunks of about 90 B, and every output was compared with the input or checked for its order.

## `send --lines`: 280 a second, and now 290,000 to 315,000

The trial pipelined plain sends. That is safe after a refusal, but not after an unknown outcome: once all sends under way have run out of time, the next names no predecessor, and can be stored behind a hole.
Looking before each send leaves a race. A writer sends nothing after any failure, but gave no positions, so it has got `send`. The command can then always say "up to line N, and perhaps up to M".
Its own 2.5 to 2.9 µs of CPU for a line are the limit.

## `consume`: 5,700 a second, and now 560,000 to 700,000

It gathers up to 64 KiB, and writes them in parts of `PIPE_BUF` that end at a message's end. A pipe takes such a part whole or not at all, so after Ctrl-C the commit is of what was written, and no short message is cut.
One write of all would have left up to 64 KiB printed and not committed. On the loaded cores, both commands managed only 170,000 to 180,000 a second.

## Replay

Asking a page ahead was not enough by arithmetic: each read waits for a round of the log, and there are 1,000 of them. So a replay is a tail in the core, whose first call is a read and whose others are follows that go on.
That removed the three libraries' loops. A history still has each page as a read, which counts from the replay's start. `runnel read` keeps its own loop for its limits, and asks one read ahead.

| Seconds for 1M | Nodes that look keys up | Nodes that scan them |
|---|---|---|
| Python, by a loop of reads | 6.0 | 4.6, 3.1 |
| Python's `replay` | 4.9 | **3.1, 3.5** |
| TypeScript's | 2.5 | **1.8** |
| Go's | 2.0 | **1.4, 1.1, 1.2** |
| `runnel read` | 2.6 | 1.7, 1.6, 1.5 |
| CPU of the nodes' read threads, for all of those and a `consume` | 4.0 | 2.2 |

The scan gains more than asking ahead does here, where a sync costs nothing. Python misses 3 s. The other libraries show that the nodes are not what it waits for, and I did not profile it.
The trial scanned all three kinds of keys for each read. Now each is scanned when it is first needed, and only for 128 messages or more, since a scan has no Bloom filter.

## Go's `Connect`: 1 to 3 s, and now 0.53 s at first and 0.06 to 0.07 s afterwards

The first figure comes from compiling on eight threads, and the second from wazero's cache. That holds machine code, so whoever can write to it can run code as the user. The folder and all above it must therefore belong to the user or to root,
and be closed to others or sticky. A home that fails this is skipped for the temporary folder, and then for no cache. A damaged entry is removed. Entries of earlier cores stay until someone deletes them.
