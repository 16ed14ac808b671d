# The promises, checked again

**The problem.** At b01cabf, 48 of [128 promises](../tests/audit/PROMISES.md) were broken, and the black-box runs had found only 14. They lacked whole kinds of request and fault.

**The choice.** `aimed-faults` adds those kinds as seven modes, beside the load and rules of `overlapping-faults`, whose own seeds stay as they were. Against b01cabf,
each mode found the bug that it aims at. `full` did so only after its consumers were given longer, and its restarts were moved to the end, because a restart makes room.

## The runs

They shared 32 cores with builds and simulations, at a load of 100 to 330 except for the last row. Fixes landed meanwhile, so the commits differ.

| Commit | Held | Failed |
|---|---|---|
| 133fa38 | `topics` 117, `disks` 118, `calls` 119 | `balancer` 116 (a wrong rule) |
| b4fb10e | The audit's `failovers` 205, `agents` 209 | `secured` 206, `http` 207 (overload) |
| 35ca696 | `failovers` 8105 | `slow` 8213, `clocks` 8214 and 8301, `full` 8215 (bug 1); `full` 8215, `crowded` 8104 (bug 2); `members` 8101, `outages` 8102, `relays` 8103, `secured` 8106 (overload) |
| d06d982 | `http` 8107, `faults` 8108, `agents` 8109, `overload` 8110, `salvage` 8111, `full` 8112; `one-bad-node` 8125, 8126 | `relays` 8103 at normal priority (one status gave no report) |
| 4f21dee | `slow` 8413, `balancer` 8416, `topics` 8417, `disks` 8418, `calls` 8419; `overlapping-faults` 8420 to 8422, on 3, 5 and 6 nodes; `bench-notices-violations`; at normal priority, `members` 8401, `outages` 8402, `crowded` 8404, `secured` 8406 | `full` 8415 (bug 2); `CREEP=8` 8423, `CREEP=-8` 8424 (bug 3); `clocks` 8414 (two faults of the check, after whose repair it held) |
| 4126b2c | On a quieter machine: the mode `full` 8415, and the act `relays` 8503 | |

## What they found

1. **Deleting a name whose channel had gone ended its lease** (C26, D9, D10). A fix had just brought that in. It is fixed, and `delete-ends-a-lease` shows it.
2. **On a busy machine, full disks refused commits for over 30 s,** sends stayed refused for 45 s after a deletion, and SIGTERM took over 20 s (D25, D30).
   4126b2c runs compaction at the normal priority. The run that passed after it had far less competition, so it does not prove that fix.
3. **A drifting clock is followed while all clocks have leapt** (B8, C25, D12, D15 to D17, D45). It is as old as b01cabf. `drift-during-a-leap` showed it, and [540](540-a-drifting-clock-during-a-leap.md) has the fix.

**Overload.** The audit runs at a low priority, and starved. Its failures were waits, its own tokens and leases running out, and incomplete metrics. None lost, repeated or
reordered a message. Starvation is the likely cause, but is not proved. Two of them concern status and have no other evidence, so C33 counts as broken.

## Faults of the check

- For a while a `fail` was refused with `WRONG_POSITION` after a deletion, and the checker allowed it. Both have been undone, and the plant for it stays.
- C17 blamed a holder that was told 0.64 s after it was displaced, because the rule looked once, at any moment. It now looks no sooner than 3 s after the newest attach.
- The mode `clocks` first had tokens without TLS, for which nodes serve no streams. Its new clients then shared an event loop that they overloaded, and four
  missed their deadline. Each is now a process of its own.

## The named cases

At `b757f89`, 102 of the 103 cases that were expected to pass did. The other was `turn-behind-balancer` ([432](432-a-death-behind-a-relay.md)). With those results, 105 promises
held, 17 were broken and 6 were not checked. `records-grow-when-full` passed at `4ce6fde`.

## The check repeated at `4ce6fde`

`SEED=910000 audit/promises` ran beside the test suite. One later change, to how a clock coasts ([540](540-a-drifting-clock-during-a-leap.md)), is not in that commit. All twelve acts of
the audit held, and no run lost an acknowledged message. These four runs did not hold:

| Run | What it showed |
|---|---|
| The mode `slow`, seed 910013 | A shard waited for 22.7 s when a node died beside one with syncs of a second. It is `slow-disk-and-a-death-under-load`, and [590](590-a-slow-disk-and-a-death-under-load.md) has the fix. |
| `overlapping-faults` with `CREEP=-8`, seed 910024 | Messages had wrong times, and three streams were abandoned early. The first of each came just as a node was killed, which fits the open bug of `slow-clock-and-one-down`. |
| `overlapping-faults` with `CREEP=8`, seed 910023 | No verdict, because the checker missed its own plant for B14. |
| The mode `balancer`, seed 910016 | No verdict. The harness crashed on an incomplete line of its log of attempts. |

The first breaks the rule for C31 and D19 to D21. So 101 promises held, 21 were broken and 6 were not checked.

## Not covered

No mode cancels calls in the Rust library, or drives the adapters. `balancer` has only Python servers. D1 was tried only with rollbacks of 1.3 s on three nodes.
