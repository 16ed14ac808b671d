# The check of the promises after tails, handovers and rows

No run lost, doubled, skipped or reordered a message. The checker wrote none of the code. [The list of promises](../tests/audit/PROMISES.md) has eight new rows.

All runs used development builds, on shared cores with a load of 75 to 250. Seeds are 3960000 plus the number given.
"The record" is the checker of [3660](3660-the-check-of-deaths-restores-and-clocks.md), with four more kinds of client and 14 more plants:

- Tails with windows from 1 byte to 1 MiB. Some are slow, and some are dropped and resumed on another client.
- Readers of server-sent events, which go on from their last id at any node.
- Writers, with and without a flush interval.
- An open loop of sends. In an *overload* it offers 40,000 to 60,000 a second, while all nodes share one core and are frozen for 80% of the time.

Single nodes are killed, paused, cut off, emptied, and frozen for 80% of every 40 ms. They lose what they have not synced, and their syncs hang. Meanwhile shards split, and a member is replaced.
The plants are made in the record, and not in the broker. Replicas were compared, and agreed, except where the table says otherwise.

| Commit | Run and seed | Faults and splits | Events | Plants caught | Verdict |
|---|---|---|---|---|---|
| `5293ebca` | The record, 31 | 51 | 1,409,595 | 31 of 31 | held |
| | With overloads, 32. About 719,000 sends were refused. | 43 | 2,454,968 | 31 | held |
| `98f5b72c`, and one more metric | The record, 21 | 68 | 614,592 | 31 | held |
| | With overloads, 29 and 22. In 29 about 822,000 sends were refused, and in 22 none for overload. | 35, 45 | 2,806,610 and 1,177,782 | 31 each | held |
| | Three nodes, 200,000 channels and a hot spot, with 18 and 60 shards, 30 and 23. Leaders were placed by load in both. | 45, 42 | 1,235,607 and 776,970 | 31 each | held |
| | Beside 30 senders of 1 MB, with `--max-half-sent-bytes 8MiB`, 24. The logs kept 115 files of hashes. | 45 | 825,945 | 31 | held |
| | Finalized to format 9 under load, 25. At least 99,000 sends were rows. | 48 | 1,162,287 | 31 | held, not compared |
| | The audit's `http` and `faults` with `--splits`, 26 and 27 | 21 each, and splits | 77,529 requests and 517,189 events | 44 and 57: all | held |
| `d4587884`, with leaders placed by load | Format 9, 14, and with overloads, 15 | 70, 41 | 1,236,272 and 2,216,469 | 31 each | held, not compared |
| | The record, 9 to 12 and 16, and the audit's `faults`, 13 | 8 to 64 | 0.8 to 1.8 million each | all | held; see below for 9 |
| `37212bd8`, with tails, placement and slices | The record, 4, 5, 7 and 8, and the audit's `http`, 3 | 21 to 59 | 0.9 to 2.0 million each, and 127,564 requests | all | held |

`runnel compare` refuses format 9, which no release has yet. So only clients' answers were judged there.

## Watchers move leaders

The rule of [3696](3696-a-node-hands-over-when-its-input-waits.md) measured what a node gets done by its sends alone. A leader that is busy with follows takes fewer sends than its peers, and so took itself for slow.
Five nodes had a core each, and 8,000 sends a second from bystanders. One channel had 40,000 watchers and 200 messages a second, for 16 s. Steal was not measured.

| Build | Leaders that moved | Bystanders' sends that were refused |
|---|---|---|
| `6ce9ddb5` | 0, 0 | 5,150 and 12,146 |
| `37212bd8`, as above | 8, 13, 11. Two nodes in turn said `short of CPU`. | 6,320, 8,403 and 18,800 |
| `5293ebca` | 0, 0, 0 | 4,716, 0 and 0 |

`b3a89c45` has removed that half of the rule. Floods of small sends or of 100 kB to one channel moved no leader in either of the later builds, nor did 320 MB a second over all shards.
In every build, such a crowd raises the bystanders' p99 to over a second. No tokens or quotas were in use, so all were one subject.

## Also found

- The manual named `rebalances_total`, which no node served. That is mended.
- The audit's client took the new event `unheard` for one of the control group's, and dropped its connection. It now skips it, and the protocol's page says to skip unknown events.

## The check's own mistakes

- Seeds 1 and 2 read untyped channels as JSON, so the rules for events and writers failed on base64. The channels are now made as JSON, and no rule changed.
- Seed 6 sent 90 MB a second through the process that delays packets, and nearly all calls failed for 80 s. The first guess was the admission of frames. But without that process the same flood left
  bystanders a p99 under 40 ms with the small budget, and with it they could stall under the default too. That run had no wrong answer. Later ones sent 25 or 35 MB a second.
- Seed 9 first ended with some replicas left out of the comparison. The nodes had been stopped at once after the clients, where the manual asks for 15 s. With that wait the seed compared whole.
  The first folders were not kept, so this cause is inferred.

## Not covered

- Waits: promises 9, 11 and 12 beyond what the audit's two acts judge, how long an overloaded send waits, and whether background work is starved.
- Handovers in an even overload. The runs with overloads had other faults that move leaders.
- Tokens, quotas and promise 13, and so the room that is kept for small subjects' frames.
- Clocks, erasure, backups, restores, buckets, full disks, mixed versions and earlier formats.
- The Python, TypeScript and Go clients, turns, and tails of closed channels or whose readers stall for over 30 s.
- Merges of the index were not counted. Relays and elections on slow disks met only random faults.
- The simulator's seeds, and any commit after `5293ebca`.
