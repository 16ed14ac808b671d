# 4300. Packed answers

**The problem.** A streamed answer stayed hundreds of messages for as long as it was kept. Each had its own head, checksum and share of the index, and the same JSON around one word.
An answer of 400 chunks took 48 kB on each replica even after sorting, where a backup of it took 3.4 kB. Among 5,000 streams its reload read 11 places. The range scan of 4172 had landed already.

## The design

A block is framed as one stored message, and is listed at the position of its last. A life's messages die oldest first, so the checks, the scrub, the accounting and the judging of segments take it for one message, and needed almost no change.
Packing happens at one place, where a haul goes to a kept segment. The rest is in [the module](../crates/store/src/blocks/mod.rs).

| Question | Chosen | What lost |
|---|---|---|
| Which channels | Any consecutive messages that shrink by a quarter | Only closed or quiet ones. That needs a lookup, which a nameless message can't have, and buys nothing: a block is as unchanging as a message. |
| The contents of a segment | One item for a block | One for each message. A packed segment would list 2.5M or more, in memory, for each scrub and erasure. |
| The key | One for all blocks among 1,024 positions, read and written again under the lock of kept commits | One for each block. That needs a range scan, without Bloom filters, on the path of every moved message. |
| A partly dead block in an erasure | It is cut, in the commit that strikes it | To empty its segment. Any message there without a copy would have stopped the pass. |
| Transfers and repairs | They carry single messages, and the receiver packs | To carry blocks, which needs a new item and a rule for partly held ones. A receiver that did not pack would need 14 times the room that the sender reports. |
| Streams side by side | Each full kept segment is sorted once more | Only the log's windows, which have 36 messages of each of 5,000 streams |

The losers were reasoned about, and not built. The frame's content is a backup's extent, from the same functions, with gaps in place of times.

## Figures

Three nodes in memory-backed folders, on a shared machine of 32 cores with a load of 100 to 230, of which the host took 0.07 cores. Both builds were optimised without LTO, and ran at the same time. **CPU times are rough.**
Chunks have 78 B, with one word of four licences' text each. Channels have names of 43 B. Every reload was compared with what was sent. Places are merged reads, and not a device's requests.

| 20,000 answers of 400 chunks, 5,000 at once; two runs | `bab7579d` | With blocks | Target |
|---|---|---|---|
| Kept segments and index, kB an answer | 47.6; 47.7 | **4.5; 4.0** | 4 |
| The same on a rebuilt node, whose index has no garbage | 45.4; 45.4 | 3.6; 3.2 | |
| Places for a reload | 11.2; 11.3 | **2.7; 1.4** | 2 |
| Nodes' CPU for a reload by Python, ms | 1.43; 1.59 | **0.71; 0.59** | 0.5 |
| The same by HTTP | 2.23; 2.33 | **1.16; 0.71** | 0.5 |
| The same for the last message alone | 0.22; 0.22 | 0.19; 0.17 | |
| Nodes' CPU to write and sort all, s | 94; 97 | 111; 109 | |
| CPU of a rebuild, on all nodes, s | 11.0; 10.6 | 10.2; 11.6 | |

**The reload misses its target.** In a profile the threads that read had 28% of it. The workers and HTTP had most of the rest, for 400 messages that are encoded one by one.
The newest kept segment is not joined until it is full, which is why the first run has more places and bytes. The newest four segments of the log are not packed at all.

| One run each | Without | With blocks |
|---|---|---|
| 120,000 answers of 37 chunks, 20,000 at once: kB; places; ms by Python; ms by HTTP | 5.8; 5.0; 1.29; 1.73 | 1.4; 2.0; 0.27; 0.47 |
| Their CPU to write and sort; of a rebuild, s | 87; 7.0 | 116; 10.7 |
| 30 channels of 120,000 chunks, on an earlier commit and beside a build with LTO: MB on a rebuilt node; places; ms by Python | 366; 1,526; 168 | 18; 131; 163 |
| Their CPU to write and sort, s. Without blocks they were never sorted. | 14 | 29 |

| 3M random bodies of 200 B; two runs | Without | With blocks |
|---|---|---|
| Kept segments, MB | 658; 658 | 658; 658 |
| CPU to write and sort, s | 34.2; 41.2 | 36.9; 42.2 |
| CPU of a rebuild, s | 5.8; 6.3 | 5.6; 6.4 |
| A reload of 1,000 by Python, ms | 2.8; 2.3 | 3.2; 2.3 |

`tokens` was not run. Its topic's `history` is too short for sorting, so only what reclaiming copies anyway is offered to the compressor.

## Wrong guesses

- **That zstd gives up on noise for nothing.** Noise cost 41 s of CPU against 28, and its rebuild 7.3 s against 4.9 (that baseline had LTO). Now a haul tries only one group in 64 once eight in a row have failed. So where few channels of a node shrink, most of those stay unpacked.
- **That a transfer could leave blocks to its reads by position.** For short answers the senders took 14.5 s against 3.3. With blocks in the scan they take 4.8 against 4.0.
- **That a decompressor is cheap to make.** It asks the processor for its features, which a virtual machine traps. That was a sixth of reclaiming's time, so each thread keeps one.
- **That larger windows of kept segments could only help.** They gave one place for each answer, but joined their own output again after each restart ([4460](4460-trying-to-break-blocks.md)).

## Tests

The simulator's bodies are mostly dots, so 200 seeds wrote 10,693 blocks, unpacked 18,897 and cut 71. Its disks then filled less, and a known issue's seed passed. So one seed in four now packs nothing, and stands for noise.
Searches for erased text look into zstd frames, or they would have passed whatever was left. Ten mutants are killed. One survived at first, because its test ended within a stamp's width of the `history`.

Seed 31000005 failed for a real cost of blocks: **one flipped bit takes up to 1,024 messages, where it took one.** Three of a damaged block's four had never reached the isolated replica, and the third node was down.
The nodes waited and named it, as they do for a bad sector. The judge allowed that only for a sector, and now also allows it for a flip inside a block.

`packed_answers_move_to_a_bucket_leave_the_disks_and_read_back` failed once at a load of 160, and its message was not kept. It passed 60 further runs, and the cause is not traced.
