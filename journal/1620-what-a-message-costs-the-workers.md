# What a message costs the workers

## The problem

At `a771935f`, `tokens` with all its channels topped out at 1.64M messages a second, for 10.8 µs each on three nodes. The workers had 72% of that. No function but `memmove` had over 3%.

## The roofline

This is for one message of 100 B on all three replicas, without the kernel. It is an estimate.

| Work | Amount | Time |
|---|---|---|
| Cache lines of a channel: the table, the slot, the name, and 11 for a decoded record | 3 × 17, at 6 ns if prefetched and 100 ns if not | 0.3 µs |
| Those of a session, a binding and a hold | 20 | 0.1 µs |
| Copies that cannot be avoided: into three logs and one delivery | 650 B at 8 GB/s | 0.1 µs |
| A checksum, a fingerprint and four hashes of the name | | 0.1 µs |
| Rules and encoding | About 2,500 instructions | 0.4 µs |

That is 1 µs, where the workers took about 6 outside the kernel. The prototype's marginal cost is 0.8 µs, with no rules at all.

## The wrong guess: a batch for each session

I expected to handle a frame's sends as one batch, with one envelope and one update of the session. But 300 agents and 60 shards make 18,000 sessions.
At 2M a second the mean session has one call in 9 ms, and a busy one has one in 2 ms. An entry of 100 calls is thus nearly 100 sessions and 100 channels, and there is nothing to merge.
What a batch can share is its cache misses. So the path kept its shape, and each stage now asks for a batch's memory before it needs it.

## What each change gained

I first timed each commit on four cores of a crowded machine, and got a tidy 5.5, 4.9, 3.9 and 2.9 µs outside the kernel. Then the last of those builds gave 4.9 and 2.8 in two more runs, so that series shows nothing.

The changes touch different functions, so the table instead compares those functions' samples in two profiles at full size: the run above, and the quietest run below. They were different machines of one type.
Inlining blurs the borders between rows. The figures are µs for a message on three nodes.

| Commit | Functions | Before | After |
|---|---|---|---|
| Apply sends in place, from commands that are decoded once | Fetching, copying and settling records | 1.00 | 0.49 |
| | Decoding commands | 0.42 | 0.14 |
| | Sessions | 0.46 | 0.37 |
| Take sends and commits in without prost and without allocating | Sorting and decoding requests | 0.50 | 0.31 |
| | The allocator | 0.21 | 0.12 |
| Copy an entry once on each replica | `memmove`, from the three pairs of runs below. A part of this is the first commit's. | 0.93 to 1.22 | 0.51 to 0.65 |
| Apply a stream's further sends without recounting their channel | The rules of a send, stats, slots and runs | 0.58 | 0.12 |

That last commit also lets followers apply 128 KiB at a time instead of 32, which was not measured apart.

Three findings were not obvious.

- **In place after all.** [1401](1401-decoded-records.md) gave that up, because a refused call left the record settled on some replicas only. Now a record is lent only if settling would change nothing. Otherwise the call gets a copy, as before.
- **A short-lived buffer is cold.** Allocation was 2% of the samples, mostly in the first touch of a block. I take it that the allocator goes through a page before it reuses a freed block. Workers now keep spare buffers.
- **`has_succeeded` had undone the batching of sessions.** Each pipelined send filed all outcomes so far, one cache miss after the other. Sends are pipelined most when the cluster is behind, so overload made each message dearer.

After the first three commits, the 45 hottest instructions had only 22% of the samples. So the rest was instructions and not misses, which is why `continue_stream` exists although it is a second path.
It calls the same rules. Development builds check its effect on the stats, and a property test compares its checkpoints, byte for byte, with those of a replica that decodes nothing.

## All together

`a771935f` alternated with that commit plus the four above and "Put the distance to a send's predecessor into its tag". Three nodes had 22 cores of an EPYC machine, with `perf` running for 4 s.

    RUNNEL_WORKERS=6 runnel bench scenarios/tokens.toml --set warm_up=3s --set measure=10s --set 'steps=[1]' --set read_back.untouched=0

**The host took too many cores for the rates to mean much, and no run held the 2M that were offered.** None had a violation.

| | Before | After |
|---|---|---|
| Stolen cores | 10.6, 8.1, 4.0 | 10.2, 1.3, 4.3 |
| Millions delivered each second | 0.64, 0.98, 1.39 | 0.77, 1.68, 1.24 |
| CPU for a message, µs | 13.8, 11.9, 10.7 | 8.9, 7.6, 8.3 |
| Of that on the workers | 9.1, 8.5, 8.3 | 6.0, 5.2, 6.2 |
| Of that outside the kernel | 6.6, 6.6, 6.8 | 4.2, 3.8, 4.4 |
| Disk writes for a message, B | 650, 619, 598 | 617, 569, 558 |
| `chat-capacity` with 600,000 offered, once: µs; stolen cores | 38.3; 10.9 | 28.3; 2.5 |

So the workers' share fell by a third, and not by the half that I aimed at.

## Later, and not in those runs

- **Appends keep a record decoded,** unless they have effects or make its producers grow. That was not timed.
- **Prefetching bytes lost.** The commit "Prefetch bytes that another core or an earlier step has written" did so for mail, for a follower's entries before the log's lock, and for a leader's messages.
  Measured against the checksum's samples, whose work is constant, the workers took 57 units with it, and 53 and 55 without. Delivering fell from 2.2 to 1.9, and applying rose from 3.6 to 4.3. The next commit removes it.

## Not built

| Idea | Why not |
|---|---|
| Keep a chat's record decoded from a send to its commit | Its encoding is 11% of `chat-capacity`. Half of that would go, less a copy of 700 B on each replica. |
| Keep a slice of the receive buffer as the recent entry | A small entry could keep a transfer's chunk of 1 MiB in memory, uncounted. Entries get their own allocations as they are decoded instead. |
| Write entries to peers without copying them into a frame | It is two of about sixteen copies, and changes what both drivers take from a worker. |
| A `Call` that borrows from its frame | It would save six atomic operations, about 2% of the workers' time, and touch every check of a call. |

What is left on the workers is the kernel (27%), copies (10%), applying (13%), sessions (7%) and delivery (7%).
