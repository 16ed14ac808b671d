# A soak's memory is records changing size, and the scrub sought too often

[078](078-the-soak-and-its-host.md) left two things unexplained: memory rose by 2 to 3% in each third, and so did the cost of the thread that reclaims and scrubs.
These runs are of `383085b`, on a 32-core machine that was overloaded by other work, so only their memory and their shares of CPU mean anything.

## Memory

An allocator that counts by size, for all three nodes, in MiB:

| Minutes | Resident | In use | In pieces of 128 B | Of 144 B |
|---|---|---|---|---|
| 5 to 10 | 1,104 | 542 | 99 | 14 |
| 15 to 20 | 1,156 | 545 | 82 | 32 |
| 25 to 30 | 1,185 | 548 | 69 | 48 |

So nothing leaks, and held channels' records move to the next size. They leave holes that only their old size can use.

We guessed that they outgrow their room, and gave each 16 B more. They then moved from 144 to 160 B at the same rate. What moves a record is a change of holder: it
shrinks when it is let go, and the next attach gives it room by its present length. The preloaded ones had got theirs when all their numbers were short. At 100 moves
a second, 280,000 channels take hours to have had one each.

If so, twenty times the moves should get it over with, and they did:

| Minutes, with 2,000 moves a second | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|
| Resident | 1,291 | 1,306 | 1,330 | 1,335 | 1,331 |
| In use | 576 | 573 | 573 | 577 | 574 |
| In pieces of 144 B | 82 | 86 | 88 | 86 | 88 |

We left it. It ends by itself, and needs all conversations to have begun at one moment and none to end.

**An overload also leaves a mark.** When the machine starved the first run, with waits of over 15 s, resident memory rose by 135 MiB and what was in use by 30, and
neither came back. We did not look for which buffers keep their size.

## The scrub

Samples of that thread in 150 s, by what it was doing:

| Minute | Surveying the index | Judging segments | Finding the scrub's next piece |
|---|---|---|---|
| 10 | 1,212 | 486 | 271 |
| 20 | 1,137 | 396 | 480 |
| 40 | 1,202 | 645 | 846 |
| 60 | 1,132 | 992 | 945 |
| 20, after the change | 1,232 | 677 | 61 |
| 38, after the change | 1,508 | 1,292 | 102 |

We had blamed the survey, which does not grow. Abandoned messages are copied out a few at a time, so a kept segment has about a piece for each. The scrub sought each piece
afresh in every table of the index, and more and more of its round was such pieces. It now seeks once for each segment in a step (`1a4cde8`).

The judging of segments rose too, mostly after the overload. We suspected the look that one segment gets out of turn every 1.6 s, and made that wait in proportion to the
segment's pieces. The last two rows have that change too. It gained nothing, and was never committed.

In whole soaks on machines of their own, the thread took 3.5 and 3.4 µs for a message in the first third and 3.8 and 3.9 in the last at `662abb2`. At `aad163f` it took 3.5 and 3.6, then 3.2 and 3.3,
on hosts that had meanwhile got about a tenth faster.
