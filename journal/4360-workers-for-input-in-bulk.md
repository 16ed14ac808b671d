# Workers for input in bulk

## The problem

Batches over HTTP waited for seconds after the load had risen, because a node kept too few workers ([4175](4175-what-batches-wait-for.md)).

A trace of each review showed why. At 600,000 a second two workers were 79% busy, against the 90% that adds a third. Their mean step took 0.8 ms, against the 3 ms that count as behind.
Yet they spent 27% of their time in steps of 4 ms or more, and 48 to 83% in the half second after the second had been added. Each waits for the other's long step, so neither looks busy, and many empty steps hide the long ones in the mean.

That share tells the loads apart. Its median was 0% in `tokens`, `tokens-bursts` and `dense`, and in batches with four workers.

## The rule

Up to three workers are *late* if they are over 60% busy, and spend 30% of their time in steps of 3 ms or more. Two such reviews add one, and so does a single one at 60%. While a third of the cores is idle they become four at once.
None is removed if the rest would be late, since one overloaded shard would otherwise keep the number changing.

## Measured

Three nodes had 22 cores of an AMD EPYC that ran nothing else, and each rate lasted 4 s. Steal is in CPU seconds. The commit "Try the length of a long step, and the number that late workers become" has the trace and the scripts.
Each row of the first table is one run, of a first form of the rule that needed one review and steps of 4 ms.

| `WRITERS=50 bench/compare/http/run 600000 900000` | Steal | 600,000: p99 in ms; each second's; µs | 900,000: the same |
|---|---|---|---|
| The old policy | 0.7 | 267; 320, 184, 125, 113; 18.3 | 1,150; 712, 1,254, 1,224, 832; 17.3 |
| The rule | 7.8 | 115; 138, 52, 56, 49; 25.4 | 109; 110, 116, 79, 91; 19.5 |
| With five HTTP threads instead of eight | 3.6 | 119; 140, 42, 46, 44; 25.2 | 96; 89, 86, 110, 86; 19.5 |
| With steps of 2 ms, and four clients | 0.6 | 121; 145, 44, 44, 43; 25.6 | 95; 105, 96, 66, 71; 20.0 |
| Four workers from the start | 1.9 | 114; 136, 46, 43, 48; 25.7 | 79; 80, 80, 77, 66; 20.0 |

The first second at 600,000 is as slow with four workers from the start, so the policy is not its cause. The price at that rate is two fifths more CPU.

The second table is of `b59158ac` with the commit "Add workers when much of their time goes to long steps", which still let lateness add a fifth worker and more. The old policy is the same build with the rule switched off.
Steal was under 1 s in each run.

| | The old policy | The rule |
|---|---|---|
| From idle straight to 900,000: p99 in ms | Not run | 297; 146; 210 |
| Each second's | | 332, 226, 95, 111; 166, 107, 109, 74; 239, 72, 78, 72 |
| `dense`, 6 s: median and p99 in ms; µs | 4.5, 7.5; 86.2 | 4.4, 7.5; 85.7 |
| `tokens-bursts`, 9 s | 13.7, 30; 13.2 | 13.3, 34; **14.0** |
| The same for 18 s, with the first form | 12.9, 34; 13.6 | 13.4, 31; **14.3** |
| `tokens`, 8 s | 12.2, 26; 7.6 | **114, 1,753**; 6.6 |

## What it costs, and what is not known

- **`tokens-bursts` takes 6% more CPU,** for the same waits. Its preload makes every node late, and four workers that are 59% busy never go back to three. The old policy left most nodes at three.
  Giving the fourth back when three would be under 79% busy might mend that, but was not timed, and so is not in.
- **The one run of `tokens` was bad, and I did not trace it.** Its nodes went from six workers to seven and eight. They were only 62% busy and late for 5% of their time, and a message cost less than usual, which fits a wait for the disk.
  It also began right after the other run had written to that disk. But too many workers have hurt before ([1820](1820-what-makes-the-tail.md)), so lateness now adds none beyond the fourth.
  From four workers on, the policy adds as the old one did, and `tokens` has five or six. **That last form has not been timed.**
- **900,000 a second at 100 ms is met only in the better seconds.** The HTTP threads make the workers wait for cores 7 to 9% of the time, so nodes go back and forth between three and four.
  Fewer HTTP threads help where three nodes share a machine, but would cap a node that has its own, so their number stays.
