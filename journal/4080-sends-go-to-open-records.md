# Sends go to open records

## The problem

[Rows](3822-rows.md) saved bytes and no CPU. A profile of three real nodes showed why: no stage was large, and each waited for memory. The machine has no hardware
counters, so the waits were found by the instructions at which `perf annotate` had its samples.

`warm` fetched for 32 commands in four loops, each of which waited for the one before, and no work overlapped any of them. A [stream](3820-a-fold-repeats-its-sends.md) spared the record only to
push every message into it later, and sent every eighth the long way. The [ring](3821-outcomes-go-to-a-ring.md) filed nearly all that it took. A leader with pools copied the record for each message.

## The roofline

This is counted from the source, for one message on three nodes. Admitting touches about 7 lines that are in no near cache, each replica 14, and answering and delivering 9, which makes 58.
At an assumed 6 ns for a line that is fetched ahead, that is 0.35 µs. Some 1,700 instructions take 0.3 µs more, unless they overlap it. **So these stages need 0.35 to 0.65 µs.**

## Options

| Option | Verdict |
|---|---|
| A larger stream with the backlog's parts and the tail, whose fold takes constant time | Not built. It would touch 3 lines for the record's 13, but write the rules of stamps, backlogs and runs a second time, and serve neither appends nor pools. |
| Bodies apart from the rows | Not built. Preparing takes 0.035 µs a replica in all, which bounds the gain. |
| Rows in groups by session | Not built. In `tokens` most groups would have one row. |
| **No stream: a send goes to the decoded record, through `State::send`** | Chosen. A record is *open* while it needs no settling and its slot is unsaved and unread already. There are no folds, so nothing can differ between replicas. |
| **No ring** | Chosen. A session's streak of consecutive successes says how many outcomes to drop, without a look at them. |
| **Fetching in stages, five commands apart, between the applying of others** | Chosen. |

`decoded.rs` stays: it is what keeps a record from being decoded and encoded for each message. The leader has the record in hand, so its way for pools no longer copies it, and is the same as any other.

## What failed

The first version gained nothing. Its "prefetches" of a decoded record's entry and of a hold went through `Slab::get`, which reads the item's tag, and so waited for the very miss. Those two instructions and the read of the
handle had half of the samples of `apply_commands`. An `Arena` gives the address without a read, and the handle has a stage of its own.

## What each step gains

One profile each of `tokens` at 420,000 a second, with 300,000 channels, 12 shards, 6 cores for the nodes, data in memory and thin LTO. The steal was 0.02 to 0.1 cores, and the machine's other cores had a load of 100 to 140, so
the caches were crowded. These are µs for a message on three nodes.

| | Before | Open records, no ring, first stages | Those, the mended stages, and [batches](4081-rows-are-admitted-in-batches.md) |
|---|---|---|---|
| Decode and admit | 1.03 | 1.05 | 0.66 |
| Sessions, bindings, fingerprints | 0.25 | 0.23 | 0.20 |
| Leader: apply, answer, deliver | 1.03 | 1.13 | 0.92 |
| Two followers: prepare and apply | 0.86 | 0.85 | 0.76 |
| **In all** | **3.17** | **3.26** | **2.54** |

So taking streams and the ring out cost nothing that shows, the stages gain about 0.3 µs, and the batches 0.4.

At full size, on a machine of its own, in alternating runs of 10 s after 4 s of warm-up, with rows on in both builds. No run had a violation.

| | Before | After |
|---|---|---|
| **2M:** CPU, µs | 8.63, 8.30, 8.17 | 7.67, 7.62, 7.74 |
| Median, ms | 19.1, 24.7, 20.0 | 15.0, 28.3, 15.9 |
| Worst-window p99, ms | 50, 56, 47 | 35, 63, 39 |
| Steal, cores | 0.03, 0.36, 0.03 | 0.13, 1.61, 0.03 |
| **3M:** CPU, µs | 7.24, 6.02, 6.34 | 5.65, 5.64, 6.12 |
| Failed sends | 15.4M, 2.7M, 2.1M | 8.0M, 0, 10.1M |
| Steal, cores | 9.6, 0.18, 0.07 | 5.4, 0.65, 0.02 |

The last figures also have a list of locations that a busy shard uses again after a checkpoint. The kernel had cleared 0.1 to 0.2 µs worth of fresh pages for it.

## Smaller steps

These are one profile each of nodes with one worker, at their limit, on cores that other programs also used. The differences are no larger than the noise.

| Step | Before, µs | After |
|---|---|---|
| The contents' packer remembers its last two pieces, and keeps its map from piece to piece | 0.11 | 0.09 |
| Answers' and deliveries' heads are written without branches | 0.16 | 0.14 |

## What did not change

- **`dense`** took 90.7, 84.9 and 82.7 µs before, and 86.8, 84.2 and 85.4 after, in alternating runs of 8 s. Its entries have a few commands each, so nothing overlaps, and by an earlier profile these stages are under a quarter of it.
- **A topic with pools,** with 1,000 channels at 100,000 messages a second, took 18.0 and 16.3 µs before, and 15.6 and 19.6 after. Those runs made 56,000, 37,000, 48,000 and 92,000 loans, which hide the copy that has gone.

## What is left

Most samples in `apply_commands` now lie just behind a prefetch of a session, a hold or a record. That suggests misses in the TLB, but nothing here can count them. If so, the next step is to keep a streaming channel's hold beside its record.
Commits still go by name, locations are still listed for each message, and a checkpoint still sorts its runs. Each is about 0.1 µs.

**Neither build holds 3M, and these stages still take about four times their roofline.**
