# The ninth check of the promises

**The problem.** The newer column of [the list](../tests/audit/PROMISES.md) described d74fd13, and 75 commits had followed.

**The choice.** The runs used a release build of 9fadbe5, on 32 shared cores at a load of 10 to 140. No run under random faults lost, repeated or reordered a message. Two faults kept shards waiting for over 10 s.

## The runs

| Run | Seeds | Result |
|---|---|---|
| `audit/promises`, with `JOBS=12` | `SEED=1100100` | 31 held. `aimed-slow` and `audit-relays` failed, as told below. |
| `exact-model`, with the six mixes of [731](731-the-sixth-check.md) | 1100201 to 1100206 | Held, through 582,000 outcomes and 606 faults. With `PLANT=1` (1100207) it failed, as it must. |
| `compat/test` | | Held |
| `tidewell-failover`, `idle`, `churn` and `restart`, at the sizes of [890](890-the-seventh-check.md) | 1100401 to 1100405 | No violation. The later restart took 310 ms and the earlier 68 ms, which is too little to judge a trend by. |
| The 13 open cases | | 10 showed their bugs. `log-only-limit`, `log-only-full-of-sends` and `two-second-links` passed, although nothing is known to have fixed them. |
| The other 269 cases | | 267 passed. `nested-reply-spoils-a-task` lacked its Python packages, and passed with them. `slow-disk-and-a-death-under-load` failed, as told below. |
| The cases of [978](978-a-waiting-empty-disk-confirmed-writes.md) and [979](979-slowly-returned-volumes.md), which others found | | They showed their bugs in 1 of 1 and 2 of 3 runs. |

## A hung disk beside a slow one

In `aimed-slow` (1100113), each sync of one node took a second, and then those of another hung. The six shards that the hung node led stopped for all 15 s of the hang. The other six served within 2 s, from the same two nodes.
That fault alone repeated it in 6 of 6 tries, and in 6 of 6 at d74fd13. Without the slow disk, all three tries held. Status named the shards.

By reading, a leader hands over only to a node that is not reluctant. The slow node is, and so is the sound one, since neither of its witnesses records its writes in time.

## A freeze over slow links

`slow-disk-and-a-death-under-load` failed in the fault of [590](590-a-slow-disk-and-a-death-under-load.md) that had once taken 10.1 s: round trips began to take 560 ms, and 3.4 s later a node froze. One message waited for 15.1 s.
That fault alone (1100701 to 1100704) took 10.7 s in one of eight tries on a quiet machine, and up to 8.8 s in the others. At d74fd13, eight tries took up to 9.8 s. No cause was found.
A second run of the whole case had no long wait. It broke three rules of time, since the virtual machine was paused and its wall clock moved 122 s against the monotonic one, which the checker takes to be fixed.

## The audit on starved cores

`audit-relays` (1100103) broke two rules. A pool had not lent 879 of 1,357 channels within 30 s, although it never stopped lending. And one `cluster status` failed after 6.7 s.
The audit runs at a low priority, the load was about 135, and at both times its clients' median call took 5 s or more. One control with the same seed held, at a load of 30 to 50. So starvation is the likely cause, but that is not proven. [Later runs](1130-the-audit-of-relays-on-starved-cores.md) support it.

## The verdicts

| Verdict | Rows | Which |
|---|---|---|
| Held | 85 | B16 to B19 only at the sizes above |
| Broken | 42 | B1, B2, B8, B9, B14, B15, C1, C3, C4, C25, C27, C28, C31, C37, C38, C39, D1, D10, D12, D14, D15, D16, D17, D19, D20, D21, D23, D25, D26, D29, D31, D37, D39, D45, D46, D56, D57, D58, D60, D62, D63, D64 |
| Not checked | 1 | C35 |

A row counts as broken if one of these bugs contradicts it, or a known issue of f5349e2. D20 and D26 are newly broken. C6, C29, C33, D28, D30, D36 and D40 hold again.
Changes after 9fadbe5, such as the fix of 978, have not been through this check.
