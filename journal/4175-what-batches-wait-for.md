# What batches wait for

## The problem

600,000 messages a second in batches had a p99 of 244 to 304 ms, with 8 of 22 cores idle ([4171](4171-what-an-http-append-costs.md)).

## The method

`WRITERS=50 bench/compare/http/run 400000 600000 900000`, with three nodes on 22 cores of an AMD EPYC and 3 s for each rate. The generator now prints each second's p99, the `Server-Timing` of the batches,
the nodes' stages, and their threads' times from `schedstat`. The old build is `e3897a2f`, and took turns with the new one three times. No acknowledged message was missing, where the output reached that far.
Runs this short hide merges, and each rate begins with a step. The commit "Try the numbers of workers and HTTP threads, and the allocator's delay" has the variants and the script.

## The table

These are of 900,000 a second, in ms: the median, and then the slowest 1%. The limit takes the native stages' limits from [4050](4050-where-the-time-goes-on-three-nodes.md), and 3 µs for each of a batch's 180 lines.

| | The limit | The new build | With 4 workers or more |
|---|---|---|---|
| Reading a batch's lines | 0.5 | 5.1; 38 | 3.0; 16 |
| From its first call to its last outcome | 8 | 38; 180 | 23; 44 |
| Of that, for one call: in the leader's socket | 1.0 | 2.1; 44 | 0.7; 5 |
| In the leader, until it is acknowledged | 3.0 | 18; 89 | 8.3; 23 |
| Of that, a write and its sync | 1.0 | 2.1; 7 | 2.1; 7 |
| Of that, one step of a worker, by bytes | 0.5 | 4.3; 40 | 1.3; 8 |
| Waiting for the client's write | 1.5 | 5.3; 25 | 1.8; 7 |
| The whole request | 9 | 47; 207 | 29; 56 |
| **A message, which also waits for its writer's last batch** | **14** | **107; 395** | **49; 104** |
| Each second's p99 | | 430, 297, 105 | 113, 74, 74 |
| Cores of 24 HTTP threads: running; waiting for a core | | 7.8; 3.6 | 8.6; 5.0 |
| Workers at the end; their cores: running; waiting for a core | | 9; 7.3; 0.4 | 12; 8.3; 1.2 |

**Batches wait for the workers' steps, because a node has too few workers for seconds after the load has risen.** A batch waits for the slowest of all shards, and a longer wait makes the next batch larger.

| Each is one run, but the first two | Steal, in s | 600,000: p99; µs | 900,000: taken; p99; µs |
|---|---|---|---|
| The old build | 7.3, 0.4, 0.9 | 152, 203, 147; 26.0, 25.0, 24.9 | 712,000, 845,000, 814,000; 1,189, 482, 642; 23.2, 20.8, 21.2 |
| The new build | 0.6, 0.7, 0.3 | 187, 184, 151; 19.8, 20.4, 19.4 | 883,000, 879,000, 883,000; 450, 395, 457; 18.5, 18.4, 17.4 |
| With its data in memory | 0.2 | 180; 18.6 | 888,000; 570; 17.7 |
| With freed memory kept for 10 s | 3.2 | 126; 20.7 | 863,000; 410; 19.0 |
| With 4 workers or more | 0.7 | **49**; 26.9 | 883,000; **104**; 20.0 |
| With 3 or more, and 4 HTTP threads | 1.2 | **52**; 24.8 | 883,000; **113**; 19.0 |
| With 4 or more, 5 HTTP threads and the memory kept | 0.4 | **50**; 25.7 | 887,000; **98**; 20.1 |

The rate taken leaves out what is under way when the 3 s end. In its fourth to sixth second at 900,000, the new build had p99s of 239, 132 and 95 ms. Of 1,200,000 it took 869,000, and refused 1,299 batches.
My guesses of the disk and of the allocator were wrong.

## What changed

A batch's lines for one client are now made in one turn of its lock and awaited as one, with no copy and no future for each. The few streams that need a second try have their lines parsed again.
Appends are encoded by hand, for the wire and for the fingerprint, which took `memcmp` from 7% of the samples to 1%. The two were not timed apart. Together they save a fifth at 600,000 a second.

## What stands in the way

- **The policy that adds workers is unchanged.** It goes by their mean busy share, and by their mean step. My guess is that input in bulk keeps both low while single steps take 40 ms. The stages count steps by their bytes, and the policy
  could do so too. But more workers cost a third more CPU at 600,000, so that change must be measured on `tokens` and `dense` as well, which I have not done.
- **Single appends gained nothing.** Of 200,000 a second the old build took 154,000, 163,000 and 174,000, and the new one 148,000, 182,000 and 153,000, at 100 to 113 µs. Steal was 1 to 13 s.
  The leaders answer in 4 to 5 ms. The HTTP threads take 13 to 14 cores and wait for 5 to 6 more, and their profile is flat. Five threads for each node, instead of eight, took 173,000 at 93 µs.
- **A token that a browser reads** was not made cheaper. At 50,000 a second, in batches of ten lines and all read as events, the nodes took 172 µs before and 169 after, with 22 cores to spend on small steps.
  That is not the load of [3840](3840-the-standing-follow.md), whose nodes had three cores and a native writer.
