# A follower catches up with what is to spare

## The problem

With a fault every 8 s, shards on forty machines waited for 6.3 s. An independent test got such stalls on one machine only while the third replica was still behind after an earlier fault.
A leader whose input waited 3 ms fed a follower at 1.5 times the traffic, so an absence of 5 s took up to 10 s to make good. That the forty's leaders waited so long is inferred from their 6 ms in socket and mailbox.

## Method

`tokens-faults` has three nodes of two cores at 225,000 messages a second, folders in memory, and disks capped at 125 MiB/s. Each writes about 31 MiB/s. A fault of 5 s comes every 8 s, and the report has the longest lag before each.
The machine's load was 40 to 150 on 32 cores, and **that noise is as large as most differences below.** Builds were for release, without LTO but for `12d643ee`. No run had a violation.

There the leaders' input waits for under 3 ms, so the old pace hardly binds. A *harder* variant therefore added 15 ms to each sync and 4 ms to the input wait that the pace saw, and had the first five faults. Variables switched each change.

## What each change gains

| The harder variant, one figure a run | Longest wait, ms | Faults that found a replica behind, of four | Cores stolen |
|---|---|---|---|
| Before | 1,401; 1,393 | 4; 4 | 0.05; 0.05 |
| **No pace unless the leader is strained,** which is 20 ms | **823; 905** | **0; 1** | 0.03; 0.09 |
| That, with up to four appends on their way | 1,491 | 2 | 0.03 |
| Only the rule for late commits | 2,327 | 4 | 0.03 |
| All of these, and entries that wait in memory | 1,360 | 2 | 0.16 |

Sixteen earlier runs, without priority over the machine's compilers, gave 1.0 to 3.2 s with no order among the variants. In two of them all changes together were the worst.

| The simulator: catching up on 6 s at 2 MB a second | Without the change | With it |
|---|---|---|
| The leader's input waits 5 ms | About 10 s | 0.22 s |
| A strained leader's other follower confirms steadily, but 350 ms late. **A commit that is 200 ms late now lifts the pace.** | 10.2 s | 0.22 s |
| Reads take 15 ms. **The leader now keeps 4 MiB in place of 2 while a follower that it feeds lacks no more.** | Not within 18 s | 0.95 s |

The last is the lead that a follower never rejoins the stream. Such a follower never counts as keeping up, so it is given no shard.

| `tokens-faults` as it is, with [5001](5001-the-timeout-comes-back.md) | `12d643ee` | After |
|---|---|---|
| Longest wait, ms | 1,024; 1,090; 762 | 893; 831; 950 |
| Faults that found a replica over 100 entries behind, of eight | 1; 4; 1 | 1; 1; 0 |
| Cores stolen | 0.01; 0.04; 0.01 | 0.03; 0.01; 0.01 |

The order was old, old, new, old, new, new, because of a rebuild. A first run of `12d643ee` without priority had 1,516 ms.

**The cost.** Six nodes of one core lost a zone for 20 s, which then copied its shards. The worst window's p99 was 46 and 46 ms before, and 62 and 107 ms after, with 0.01 cores stolen. The longest waits were 109 and 139 ms, against 143 and 252.
The 62 is of the build with four appends. Both later runs were slower before the fault too, so this is an upper bound.

## What failed

- **Four appends on their way** (`a51e7bde`), while neither the follower's disk nor the link had a queue. I expected the round trip to be the limit. But a node's shards already overlap each other, and runs with it were more often behind. I did not trace why.
- **A leader that counts itself as current while its disk hangs** needed 1.07 s in the simulator with and without the rule for late commits. The likely reason is that it hands over after 1 s.

## What stands in the way

- **The follower's own speed.** It took in 70 to 85 MiB/s, or 650,000 to 700,000 calls a second, where the disk's limit is 125. So 5 s of absence take 2.6 to 3.5 s, and a fault 3 s later may find a rest.
  It applies each append before it takes the next. Storing first would be quicker, but it could then be elected with seconds of entries to apply. That was not built.
- **A leader that hears nobody** steps down after 1 s. That was the longest wait in four of the six runs above.
- **Whole copies** after an absence longer than `history` are as before, and so are the steps of a returning node. A follower that ignores appends beside 2 GiB of unsaved work was not tried.
