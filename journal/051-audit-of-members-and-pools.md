# The audit of members, pools and salvage

## The problem

Since [the first audit](050-audit.md), nodes had learned to join, drain and be healed, and there were pools and salvage. Someone who
had read none of that code listed [the new promises](../tests/audit/README.md), and added two acts and a load of pools.

**No run lost, repeated or reordered a message, outside what a salvage is allowed. Three other promises were broken.**

## Findings

1. **Without the control group's majority, shards that had their own stopped.** A cluster that had grown to seven nodes lost three
   of its five seats. Three of the four survivors had those three among their four witnesses, so they confirmed nothing, and no shard
   answered until the nodes were back. It happened again on nine nodes, for some shards. With one more leader killed it also happened
   on six and eight; the audit excuses that case, since [guarantees.md](../docs/guarantees.md#old-disks) states the rule for witnesses.
2. **A loan was recalled as overrun right behind two commits that were ok,** and lent to another. They had been sent 250 ms
   before, and its deadline was 1 s. The log was slow. A guess is that a commit renews a deadline only when it is applied. Seen once.
3. **`cluster wait` ended partway through evening out.** A healed node had returned, and had 5 of its 16 replicas. Another node had
   just been deaf for 1.6 s. A guess is that a pause between moves passes for rest. Seen once.

The documents were silent on four things:

- A salvage from a leader that had been cut off revives the end of its log. Sends that were retried with its successor, and
  acknowledged there, come back at other positions, and a later message can outlive an earlier one.
- `extend` can be refused with `LOAN_OVERRUN`. The protocol now says so.
- A retried borrow whose loan has been overrun or displaced can be told `LOAN_ENDED`.
- Between a handover and the `reattach`, `inspect` shows no holder.

## The runs

`audit/run --act A --nodes N --seed S`, several at once, on a 32-core machine whose load average was 60 to 1,800. An act of `members`
adds three nodes to these. "Held" means every promise, with every plant caught.

| Commit | Act | Nodes | Seed | Also | Sends | Loans | Result |
|---|---|---|---|---|---|---|---|
| d9dfca8 | faults | 3 | 1 | | 188,640 | 16,049 | failed by mistake 1, below |
| 7f327d0 | faults | 5 | 2 | | 127,316 | 13,212 | held |
| 7f327d0 | faults | 3 | 6 | | 144,842 | 15,737 | mistake 3; held when judged again |
| 04e04ae | faults | 6 | 7 | 48 shards | 144,626 | 13,113 | held |
| c6d505c | faults | 3 | 1 | | 129,936 | 14,532 | failed by mistake 6 |
| c6d505c | faults | 3 | 1 | that mended | 151,590 | 16,199 | held |
| d9dfca8 | members | 5 | 1 | | 1,070,098 | 95,589 | mistake 5; held when judged again |
| b876042 | members | 3 | 2 | | 1,145,614 | 114,732 | every promise held; failed by mistake 5 |
| b876042 | members | 7 | 3 | no zones | 847,581 | 84,752 | **finding 2** |
| 7f327d0 | members | 4 | 4 | 48 shards | 543,358 | 51,954 | **finding 1**, and mistake 3 |
| 04e04ae | members | 6 | 7 | 48 shards | 566,006 | 53,727 | **findings 1 and 3** |
| c6d505c | members | 3 | 8 | 48 shards, no zones | 511,728 | 53,670 | held |
| d9dfca8 | salvage | 5 | 1 | | 291,484 | 27,010 | mistakes 2 and 5; no violation when judged again |
| b876042 | salvage | 3 | 2 | | 212,715 | 18,858 | held |
| b876042 | salvage | 7 | 3 | | 244,269 | 21,847 | failed by mistake 4 |
| 7f327d0 | salvage | 9 | 5 | no zones | 130,616 | 13,313 | held |
| 04e04ae | salvage | 6 | 7 | 48 shards | 157,844 | 14,630 | held |
| c6d505c | salvage | 5 | 1 | | 170,217 | 19,280 | held |
| c6d505c | salvage | 3 | 9 | | 149,274 | 17,150 | held |

Each run of `members` had 32 or 34 faults and steps, and 12 to 14 of its faults fell within moves. An act plants 39 to 50 violations.
A salvage of three nodes plants only 12, since it leaves no shard whole.

## The audit's own mistakes

1. A member that had died went on making calls, which a healed cluster could not answer.
2. It took a salvage to lose only the end of what was acknowledged, and knew only two refusals that end a hold. See the first two
   silences. It also forgot that a holder had been told, if that was during the time in doubt.
3. It judged the `Interrupt` behind a retried borrow as if the member had been connected throughout.
4. A paused node died of the SIGHUP that comes when the shell that started a run ends. That was reproduced with `sleep`.
5. Three plants found no channel to suit them, two because all were too long.
6. The first audit's first mistake, by another way: a shard was handed over between the wait for a holder and the `inspect`.
7. Twice a recorder did not exit after closing its record, and was ended by hand.

## What it does not show

Outages are judged at 4 s, so it says nothing of the 200 ms of a rolling restart. No power was cut, and all clocks were one.
The load is about 1,600 sends a second. The audit's page lists [the rest](../tests/audit/README.md#what-is-promised-and-not-checked).
