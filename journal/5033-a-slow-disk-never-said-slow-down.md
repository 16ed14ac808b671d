# A node with a slow disk never said `slow_down`

**How it showed.** The measurements of `38686322` offered 3M a second to three nodes on one disk. Sends waited for 15 s, where they should be stored or refused within 3.

**Cause.** A client [finds an overload](3742-old-sends-are-refused-in-an-overload.md) by a node's `slow_down`, which means that it is behind in reading. A node whose disk is behind reads in time, and only refuses sends, which the client repeats until their deadlines.
One run had 468,000 such refusals and 103 `slow_down`s. Whenever a session had a send of over 3 s, its client knew of no overload at all.

**Fix.** A refusal with `OVERLOADED` that names no limit counts as a `slow_down` does, but cuts no window. One that names a limit is about a share, and a sender still waits that out.

**Test.** `sends::a_node_that_refuses_all_sends_is_pressed_though_it_never_says_slow_down`.

Each row is one run on the disk, with under 0.2 stolen cores. The disk fell behind at different times, so the overloads differ.

| | Offered | Worst finite p99 of a second | Failed sends |
|---|---|---|---|
| Before | 3.1M for 25 s | 2.7 s | 0 |
| The node says `slow_down` to its heaviest senders while it refuses | 3.1M for 25 s | 5.7 s | 0.26M |
| **The client counts refusals** | 3.1M for 25 s | 2.2 s | 2.6M |
| The same | 3.2M for 35 s | 2.9 s | 5.4M |

**Still open.** In the last run the longest wait of a delivered message was **7.6 s**. A client sees pressure only once its unanswered calls have set five records, since that is what tells an overload from a burst or a sender that bounds itself.
I infer that a mild overload which comes and goes sets them slowly, while the fastest channels wait longest, because channels take turns. A strict 3 s would have to refuse bursts too.
