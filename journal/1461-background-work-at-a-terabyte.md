# Background work at a terabyte

## The problem

- Reclaiming read and looked up every message that had been unread at its checkpoint, or was older than a change of settings. Holders of streams commit a few times a second,
  so that was most messages. At 1M a second its thread was full on every node, and the disks grew.
- Every old segment was assessed every 15 minutes, and after any change of any topic.
- The scrub read one message at a time at a fixed pace, which is 23 days for 1 TB, and began again at each start.

## The options for judging messages

A segment's contents have positions and no names. The roofline is decoding them, at some tens of nanoseconds a message.

| Option | Result |
|---|---|
| Trust the topic's statistics, which know the oldest unread message | Not built. One abandoned channel defeats it, and a wrong count would lose unread messages. |
| Scan the topic's records, as erasure does | Right when many channels have few messages. By arithmetic, 1.2M records every 2 s cost four times the lookups that streams need. |
| Remember each lookup for its channel's other messages | Right for streams. On cold segments the lookups still read nearly every page. |
| **Both: scan once recent lookups have cost as much** | Chosen |

My first rule made one lookup in 32 messages free. Lowering `history` then never led to a scan, and read 861 of 1,125 MB ("Make reclaiming and the scrub fit a terabyte").
Lookups now count for as long as a scan would be of use, which is the age of the messages being judged.

## Figures

32 cores of an AMD EPYC, three alternating runs of each, with only these changes between them.

| | Before | After |
|---|---|---|
| `tokens` at 1M a second for 12 s: CPU of the three reclaiming threads, preloading included | 34.3 to 36.4 s | 21.3 to 22.6 s |
| Held on the three disks at its end | 6.3 to 6.5 GB | 2.9 to 3.0 GB |
| Worst p99, with the cores stolen | 471 (0.19), 96 (1.22), 71 ms (0.02) | 90 (0.33), 89 (1.23), 71 ms (1.15) |
| `scripts/background-work 400 free`: time; CPU; read | 4.7 to 9.6 s; 2.7 to 3.3 s; 377 MB | 5.4 to 5.9 s; 0.3 s; 43 MB |
| The same with 4,000 | A quarter in 15 s, at 72 MB/s; 9.2 to 10.1 s; 1,270 MB | All in 6.5 to 8.7 s; 1.0 to 1.3 s; 138 MB |

The times for freeing include the wait for a checkpoint, which is up to 10 s. The later build had run erasure on its data first.

**The first row misses its aim.** It is 1.8 µs a message over three nodes, where profiles on a shared machine at 200,000 to 300,000 a second showed 0.65. I have not found the difference.
In those profiles lookups took up to 40%, the search for garbage in the index 20 to 24%, and measuring sizes 17 to 30%. Sizes were measured again after each step of reclaiming,
and now only after a checkpoint. That change has not been timed. Nothing was measured at 3M a second.

## Idle nodes

A segment that is over two hours old now waits for a known time, a change of its own topics, or a spot check. With 0.27 and 3.1 GB, a change of another topic
caused 9 and 94 looks before, and 2 and 2 after. An idle minute took 1.1 and 0.8 s of CPU, against 1.1 and 1.1 s before, in one run each on a busy machine.
The price is that scattered deletions among old messages free their room later.

The scrub can't be independent of the size. It reads in the order of the file, at 2.3 MB/s for each TB.

## A burst that outran the room for a merge

A script of the simulator failed after unrelated changes of timing: two leaders together accepted an index of 114% of the free room. Each counted the other's calls only once it had applied them.
A leader now refuses calls that add to the index if the headroom would not also cover as much again as its node has promised in the last two heartbeats.
With that rule for all uses of the headroom, the worst of 40 seeds was 89%, but recounts slowed. So it applies only to clients' calls.
