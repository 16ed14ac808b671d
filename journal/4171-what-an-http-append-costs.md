# What an append over HTTP costs

The targets on 22 cores, at a p99 of 100 ms, were 900,000 messages a second in batches and 200,000 singly. **Both are missed.**

## The figures

`bench/compare/http/run`, with three nodes on 22 cores of an AMD EPYC, 3 s for each rate and no warm-up. The old and the new build took turns three times. Every acknowledged message was read back, and none was missing.
Each cell has the rate taken, the median and the p99 in ms, and the nodes' µs for a message. Steal is in CPU seconds for the whole run.

| Singly | Steal | 150,000 offered | 200,000 offered |
|---|---|---|---|
| Before | 0.9 | 136,000; 300; 402; 130 | 160,000; 387; 711; 119 |
| | 7.7 | 150,000; 21; 179; 121 | 153,000; 410; 896; 121 |
| | 18 | 149,000; 66; 178; 118 | 135,000; 646; 1,520; 129 |
| After | 0.2 | 150,000; 8; 143; 110 | **189,000**; 97; 187; 98 |
| | 25 | 149,000; 36; 221; 109 | 132,000; 738; 1,503; 118 |
| | 17 | 121,000; 450; 600; 114 | Not tried |

| In batches, from 50 writers with producers | Steal | 600,000 offered | 900,000 offered |
|---|---|---|---|
| | 0.1 | 588,000; 84; 290; 23 | **846,000**; 198; 424; 22 |
| | 0.2 | 590,000; 71; 244; 25 | 808,000; 349; 711; 20 |
| | 6.0 | 577,000; 140; 304; 24 | 772,000; 353; 669; 22 |

Of 1,200,000, one run took 852,000, and had to repeat 1,468 batches. No rate that was tried had a p99 under 100 ms, not even the old build's 150,000, which once had.
On 6 cores with the data in memory, 200,000 a second in batches had a p99 of 78, 149, 171 and 304 ms, beside a machine at a load of 100.

## The roofline, and what stands in the way

In a batch, the engine and the log take 40% of 21 µs, which the HTTP layer cannot change. The native client's part and parsing need perhaps 3 µs more, which is an estimate. So the limit is about 11 µs, or 2M a second, and we are at twice that cost.
Of the HTTP threads' samples, 40% are under the client's lock, 22% read the lines, and about 20% are the allocator, in both of those. 8% are `memcmp` on empty fields, in prost's encoding of an append, which a send's own encoder avoids.

At 600,000 a second the nodes used only 14 of 22 cores, so CPU does not explain that wait. A writer's next batch waits for the slowest of all shards, and each message waits for up to two batches. I did not measure which shard is last, or why.
Appends are also not rows, so each stores its channel's name and its terms.

A single append cannot cost less than a bare socket's 13.5 µs and the engine's 9. Its profile is flat, with 37% of all samples in the kernel's part of the HTTP threads and of the engine.

## What each change gave

| Change | Gain |
|---|---|
| A busy node's appends wait up to 2 ms for each other (`gather_appends`), and a few allocations less | Singly on 6 cores, 105 to 97 and 95 to 90 µs. On 22 cores, 118 to 130 µs became 98 to 118. The two were not measured apart. |
| A batch's messages are slices of its body, and not copies | 28.3 to 27.6 µs below the limit. At the limit, runs of 21.6 and 28.2 became 21.0, which is within the noise. |

Before gathering, nearly every append was a write of its own to the leader: that socket's task had 18% of the HTTP threads' samples. A client with at most 16 unanswered calls does not wait, so a lone caller loses nothing.
The writers' rule, which goes by the time since the last message, would have slowed a caller that posts one message after another.
