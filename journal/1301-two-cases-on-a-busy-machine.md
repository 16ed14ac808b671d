# Why `heavy-frame` and `unread-answers` failed on a busy machine

**How it showed.** `heavy-frame` failed once with 87 elections and passed alone. `unread-answers` could not be set up on the same machine.

## `heavy-frame`

We ran the whole case on one core, with and without its frame, three times each. The busy loops began just before the frame.

| Beside it on that core | Elections with the frame | Without | A bystander's slowest call with the frame | Without |
|---|---|---|---|---|
| Nothing of ours | 0, 0, 0 | 0, 0, 0 | 0.37 to 0.47 s | 0.04 to 0.06 s |
| 12 busy loops | 42, 40, 42 | 0, 0, 0 | 2.0 to 3.2 s | 0.7 to 1.6 s |

So it takes both. A frame is taken in slices of 10,000 calls, whatever time they need ([journal 411](411-frames-that-stalled-a-node.md)). The whole frame costs each node
only about 0.15 s of CPU. But with a tenth of a core, a share of that outlasts the shortest election timeout of 280 ms, and all the shards of a silent node have an election
at once. The single turns were not timed. [Journal 597](597-the-storm-test-on-a-starved-machine.md) found the same for handshakes.

Our first guess was that the frame costs 0.8 s, for copies of its 1,024 producers. That compared runs at different loads, and the controls refuted it.

Slices could be smaller, or end by the clock. Journal 411 tried 4,096 calls, which made the limit on waiting calls a race. No answer is wrong, so this is listed as a known issue.

## `unread-answers`

Its attack makes 1.8 million forbidden calls, and must end within 150 s. The refusals cost the node 32 s of CPU, and two thirds of the time outside the kernel go to escaping
the names that they quote. Large frames rest for as long as they took, so the attack needs 60 s at best. With four busy loops on its two cores, 147 of the 150 connections
were done in time, and the case reported that it was not set up. The node's memory stayed within bounds.

A table of ASCII escapes would make just this case faster, so we did not add one.

## The change

Neither case has changed. `reproductions/suite` had counted the machine's cores and not those that it may use, so under `taskset` it ran eight cases on as few as two cores.
It now counts the latter. And every case says when a node's engine has waited for a core longer than it has run, which changes no verdict.
