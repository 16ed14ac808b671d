# A second review of changed tests

## The problem

As in [055](055-review-of-changed-tests.md): when an author changes a test that has failed, the change may hide a bug. Someone who had
written none of them read every change to a fault test, to the simulator's judgements and to the checker since `ad085bd`, whether or
not its author had pointed it out. **Wherever a test was changed after failing, it had been wrong.** Five tests were looser than they had
to be, and four have been made stricter.

## The verdicts

| Commit | Change | Was the test wrong? | Is the replacement as strict? |
|---|---|---|---|
| `d8f24ec` | A full window's round trips don't count against a hold's 10 s | Yes: [no broker could pass](071-a-backlog-through-a-small-window.md). | Yes. The time from a credit to the next delivery still counts. |
| `0aa6a74` | The throttle's time doesn't count against a move's 40 s | Yes: the seed's own rate forbade it. | **It was not.** It allowed for every chunk to every node, though rebuilds are not throttled and each node has the rate to itself. Now it is the most that one node got for shards that are joining it (`595d29f`). |
| `223dd5a` | Audits and faults follow changing members | Nothing had failed. | **Nearly.** A node without channels was excused from reclaiming its last file in every run, and had not been before. Now only once members have changed (`595d29f`). |
| `9576846` | The bench's "whole" tolerates moves | Nothing had failed. | **It was not.** Only runs with changes must also come to rest, so any other could end with a move that never does. Those have the old check again (`595d29f`). |
| `6068052` | A destroyed voter leaves a cluster short | Yes: it went on to harm a second replica. | Yes. It asks for more before it calls a cluster whole. |
| `e176368` | An emptied, removed witness is a bad disk | Yes: that made two. | Yes, and the guarantees list the case. A removed node may now distrust an emptied disk, which costs nobody anything. |
| `6a0523c` | Three mistakes of the simulated operator | Yes: a copy that stayed full, a vouch withheld from a stranded node, and a drain that is rightly refused. | Yes. No assertion changed. |
| `78834d2`, `23d6200`, `9e66a3b` | Draws: fast clocks, returning nodes, offered descriptions | Nothing had failed. | Yes. Like any change of timing they change what an old seed does, so only a script keeps a bug fixed. |
| `39410dc` | The clock's two unit tests went with its interface | | Yes. Five took their place. |
| `03fb524`, `fe21c02` | The checker excuses unrecorded loans, and its model has no pools | Nothing had failed. | Yes. The excuses need a member whose pool covers the channel, loans have rules of their own, and the simulator must exercise those. |
| `239f69b` | `chaos` is longer, and `chaos-short` destroys its node later | Nothing had failed. | Yes. Healing still has 12 s of load. |
| `41ae177` | Python: many planted gaps, and no clock tolerance | Yes: its one gap had another explanation. | Stricter. |
| `d9a3651` | TypeScript: suspensions of 2 s | Yes: none was long enough to be judged. | Stricter, **but it had the tolerance that hid Python's gap.** That is now 0, and it passes. |
| `ee5b72f` | The census counts a parked channel only while it has something unread | The system was changed, and its new audit with it. | Yes. The allowance for late groups is now exact, where it had let a key be there or not. |
| `27342ca` | The audit judges an `inspect` during which the hold was attached | Yes: between a handover and the `reattach` there is no holder. | Yes. After 60 s it is judged regardless. |
| `a20e7c0` | The audit's new rules excuse a salvaged leader's tail, `LOAN_OVERRUN` as a refusal, and any cause behind a repeated borrow | They held the broker to pages that had left these out. The pages now say them. | Yes. Each excuse needs a retry, or is judged by another rule. |
| `a20e7c0` | It excuses nodes without half of their witnesses while the control group is down | Yes: such a node must stop. | Only since the guarantees state that condition, as they now do. With just the seats down, nothing is excused. |
| `9f938cf` | `chaos` sends no SIGTERM to a node that has yet to serve | Yes: it signalled one before any program could have a handler. | **Nearly.** It spared all of a recovery, where the first moment would do. |
| `92eaa80` | It doesn't drain a zone's last node | Yes: that is rightly refused. | Yes. Nothing changes without zones. |
| `7595357` | Rest needs witnesses that are spread over the zones | Yes: it took a pause in a change for its end. | Yes. A cluster that never spreads them now fails. |
| `0db257d`, `bde242e` | A client's own later commit explains no gap; the clients' tests share their set-up | Nothing had failed. | Stricter; the old tests' faults and limits are the same. |
| `6eeda7a`, `df6dfef` | The pods' test uses the HTTP probes; five seats need nine nodes | The system was changed. | Yes. |

## Broken brokers

Where a judgement had been relaxed, the broker was broken in that very place, and run against the simulator as it is now.

| The broker | Seeds | Failed |
|---|---|---|
| does not wake a hold on credit | `0..60` | 15 |
| moves shards at a hundredth of the rate that is set | `1000000..1000100` | 1; most moves there carry few bytes |
| takes no witness's word that its disk is old | `0..100`, `1000000..1000100` | 9, 13 |

With the stricter checks the sound broker passes `0..2000`, `1000000..1001500` and `2000000..2004000`. One of those seeds first found
[a real fault](116-what-a-loan-costs.md#a-seed-that-failed).

## From `175b7c8` to `8e72ca0`

Another reader, who had written none of these either, went on to the last change of code. No limit, workload or seed of a fault test
was changed, and the simulator and the checker were not touched but for one new script.

| Commit | Change | Was the test wrong? | Is the replacement as strict? |
|---|---|---|---|
| `4fd8091` | The test of metrics waits for a death to be counted | **Not clearly.** Leaders counted once a second, but no page said so until this commit. | **It was not:** any delay passed. `8e72ca0` made the broker count a deletion at once, so the wait is gone again (`9164ec7`). 24 copies at once on 2 cores pass, where 8 had failed. |
| `e0137d3` | It waits for the preferred leaders before it begins | Yes: nodes that are scraped in turn can't give an exact sum during a handover. | Yes. All 18 figures are still exact, and are read once. |
| `3e629d1` | The console's test finds a suspension under `paused` | Yes: `inspect` has no such field where it looked, so it could never pass. | Yes. It needs both answers, no before an admin's call and yes after it. |
| `7c10d48`, `1c7986c` | A full topic stays full through kills; an expired certificate is logged once | No. The system was mended, and the tests gained a check each. | Stricter. |
| `e335c7d` | The pods' test runs with TLS and tokens | The manifest was changed. | Yes. The same steps, and the probes must be HTTPS. |
| `74ef63b` | The audit accepts the three new limits' refusals | Nothing had failed. | Yes. Only for topics with those settings, which no older act has, and a new rule judges each refusal that comes before the healing. |
| `74ef63b` | [Five mistakes](052-audit-of-security.md#the-audits-own-mistakes), mended before the first commit | All but one, as they are told. **The fourth can't be shown:** its record doesn't say whether a certificate was missing or wrong. | The rules as committed fit the pages, with 2.2 s for "two seconds". A missing certificate and a wrong one both still fail. The first drafts are not there to compare. |

`9f938cf`, above, was mended later: `chaos` spares a node only until it listens, which is before it recovers its disk.

## The audit's count of seats, `0a8564b`

A third reader, who wrote neither this nor `df6dfef`. **The old rule was wrong.** It wanted five seats from seven nodes on, as the
operations page did until the system was [mended](084-witnesses-that-change.md); the contract names no number, and the design says only three or five.
In the two failed records it fails at 25 of 53 rests, each with seven nodes and three seats. The new rule passes all 53, and all 26 with ten nodes have five seats.

**The new rule is as strict, but for one case.** It wants an exact count of distinct seats, where the old took any more. But with nine or more
members, of which only seven or eight are not drained, it takes three or five. At eight, a broker that gave up two seats too soon would pass.

The page and the rule both leave out three things that `seats.rs` does: drained nodes don't count, five seats are kept down to eight nodes, and three or more
zones that can't hold five, at two to a zone, have three. So a cluster that shrinks to eight would fail the rule wrongly. Neither record has any of these
cases at the threshold. Since then the page states them, and the rule asks for one number.
