# The tenth check of the promises

**The problem.** The newer column of [the list](../tests/audit/PROMISES.md) described 9fadbe5, and many fixes had followed.

**The choice.** The column now describes 0e1486e. Fixes were still arriving, so the runs used four release builds, each with its own commit's clients. They shared 32 cores at a load of 30 to 155.
No run under random faults lost, repeated or reordered a message. Four runs failed, and one open case does not judge its bug.

## The runs

| Commit | Run | Seeds | Result |
|---|---|---|---|
| 66e4f1b | 243 cases | | 229 passed, and 12 open ones showed their bugs. The open `log-only-limit` and `log-only-full-of-sends` passed, as they do by chance. |
| 66e4f1b | `compat/test` | | Held |
| 66e4f1b | `idle`, `churn` and `restart`, at the sizes of [890](890-the-seventh-check.md) | 1300402 to 1300405 | No violation |
| 17e7130 | The other 67 cases, 7 new ones, and `a-restart-ends-a-quarantine` after its fix | `SEED=1300300` | 71 passed, and 3 open ones showed their bugs. `array-amplification` failed. |
| 0e1486e | `audit/promises`, with `JOBS=12` | `SEED=1300100` | 32 held. `audit-secured` failed. |
| 0e1486e | `exact-model`, with the six mixes of [731](731-the-sixth-check.md) | 1300201 to 1300206 | Held, through 354,000 outcomes and 519 faults. With `PLANT=1` (1300207) it failed, as it must. |
| 0e1486e | `tidewell-failover`, at the size of 890 | 1300401 | No violation. The longest stall was 1.1 s. |
| 0e1486e | One new case, and the fault of three slow disks | | The case passed. The fault stopped a shard. |
| f3c2968 | The acts `outages`, `faults`, `failovers` and `secured`, the modes `slow` and `disks`, and `overlapping-faults` and `one-bad-node` with 3 and 5 nodes | `SEED=1300500` | All 10 held. |
| f3c2968 | 3 new cases, 4 older ones of hung and slow disks, and the fault of three slow disks | | 4 cases and that fault passed. So did the open `slow-disk-and-a-hung-disk-under-load` and `one-read-beside-a-hung-disk`. `one-longer-sync-before-a-hang` failed. |

## Slow and hung disks

Another tester found that three slow disks lost their leaders ([1131](1131-a-needless-handover-between-slow-disks.md)). At 0e1486e, `SYNCS=4500,900,900 reproductions/run needless-handover-between-slow-disks` kept a message waiting for 15 s,
and 2 of 26 status reports left that shard out. After the fix, at f3c2968, the longest wait was 3 s.

`one-longer-sync-before-a-hang` failed at f3c2968, at a load of 30 to 50, with six waits of over 10 s. Entry 1131 leaves that bug open, but that commit does not list the case as an expected failure.

`one-read-beside-a-hung-disk` passed at f3c2968, although three of its six reads were never answered. Its verdict looks only at the sends, so the bug is there and the case does not fail for it.

## Arrays on starved cores

In `array-amplification`, at a load of about 110, one subject's arrays caused 43 elections, where the case allows none. No call of the bystander failed, and the slowest took 0.38 s.

| Control | Load | Result |
|---|---|---|
| 17e7130, four runs | 145 to 155 | Three failed, with 42 to 44 elections and waits of up to 1.3 s. |
| fd3bc17, four runs beside those | 145 to 155 | Three failed, with up to 83 elections and waits of up to 2.0 s. |
| 17e7130, three runs with the arrays and three with arrays of one element | 140 | All passed. |

So it is no regression since fd3bc17. The case passed in [the ninth check](1100-the-ninth-check.md). No cause was found, and it was not tried on a quiet machine.

## A handshake during the audit's flood

`audit-secured` (1300106) failed one check, "a node shows its newest certificate", at a load of about 90. The audit's handshake with the node that it was flooding did not end, so it saw no certificate at all.
The flood and that check share one event loop, at a low priority. A sleep of 2 s and a timeout of 2 s took 6.8 s there, so that loop was late. The same node showed its newest certificate before and afterwards.
Starvation of the audit is the likely cause, as in [1130](1130-the-audit-of-relays-on-starved-cores.md), but that is not proven. The seed was not run again, and the run stays recorded as failed. D67 counts as held, since no old certificate was shown.

## The verdicts

| Verdict | Rows | Which |
|---|---|---|
| Held | 81 | B16 to B19 only at the sizes above |
| Broken | 46 | B1, B2, B6, B8, B9, B14, B15, C1, C3, C4, C25, C27, C28, C31, C32, C33, C37, C38, C39, D1, D10, D12, D14, D15, D16, D17, D19, D20, D21, D23, D25, D26, D28, D29, D31, D37, D39, D45, D46, D56, D57, D58, D60, D62, D63, D64 |
| Not checked | 1 | C35 |

A row counts as broken if a run or a known issue of 45e21e3 contradicts it. B6 ([1180](1180-a-narrower-token-reset-an-attach.md)) and C32 ([1111](1111-damage-in-a-cluster-of-two.md)) are newly broken by known issues.
C33 and D28 are newly broken by the three slow disks alone, so with the fix in f3c2968 nothing known contradicts them. Several rows lost bugs that have been fixed, but each has another, so none holds again.
Changes after f3c2968 have not been through this check.
