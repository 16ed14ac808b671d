# The eighth check of the promises

**The problem.** The newer column of [the list](../tests/audit/PROMISES.md) described aaa8069, and 35 commits had followed.

**The choice.** The runs used a release build of d74fd13, on 32 shared cores at a load of 90 to 190. No run under random faults lost, repeated or reordered a message. They found one outage and three wrong tests.

## The runs

| Run | Seeds | Result |
|---|---|---|
| `audit/promises` | `SEED=1000100` | 31 held. `audit-failovers` and `audit-crowded` failed, as told below. |
| `exact-model`, with the six mixes of [731](731-the-sixth-check.md) | 1000201 to 1000206 | Held with one more rule, through 663,000 outcomes and 596 faults. With `PLANT=1` (1000207) it failed, as it must. |
| `overlapping-faults`, on 3 to 7 nodes | 1000511 to 1000514 | Held |
| A second exact model, in which groups, `idle` and `history` change while shards move | 1000302 to 1000304, 1000306, 1000307 | Held, through 21,000 changes and 370 faults. It noticed a planted deletion (1000305). It is not in the project. |
| A soak of pools while every node is replaced, also not in the project | 1000501, 1000502 | Nothing was lost. The second met the outage below. |
| `compat/test`, and the scenario `chaos` at 0.3 | 1000401 | Held |
| `idle`, `churn`, `restart` and `tidewell-failover`, at the sizes of [890](890-the-seventh-check.md) | 1000402 to 1000407 | No violation. The longest stall of the 40 nodes was 6.5 s, on starved cores. |
| The 11 open cases | | 8 showed their bugs. `log-only-limit` and `log-only-full-of-sends` passed by chance, and `stall-displaces-a-holder` because [960](960-a-stalled-log-counted-as-absence.md) has fixed it. |
| 60 cases of fixed bugs | | 59 passed. `topic-deletion-fills-disks` was not set up, because its disks filled too soon, probably by the bug of D25 below. |

## A death just after growth

A single node got two more, and was killed 1.6 s after every shard had three voters. Nothing was committed until it returned. The joiners' only witness is the first node, until all moves are over and the cluster is calm.
That repeated in 3 of 3 tries, and not once `runnel cluster wait` had ended. Status named the cause.

## Three wrong tests

- **`exact-model`** lacked the rule of [916](916-a-second-fail-blamed-the-next-message.md), so its first three runs disagreed about `fail` and nothing else. With that rule, the same seeds held.
- **`audit-failovers`** (1000105) wanted status 3 from a `send --lines` that had stored lines, which has been 1 since [892](892-a-command-with-an-effect-ended-as-refused.md). The same record holds when it is judged by that rule, which the act `overload` then used too.
- **`audit-crowded`** (1000104) charged three commits with 10.2 s in which the audit's own event loop stood still, between two windows, where it deletes the files that fill the disks. No commit of its pulses began meanwhile.
  Other recorders made 145 commits in those shards in that time, each within 0.14 s. Its other rules held, and it was not run again.

The change of the flood in cf7d502 is as strict as before. It still needs a caller to hear `OVERLOADED`, and the window in which good clients are timed can only grow.

## Bugs that others found

These were shown separately against the same commit, and were not run again for this check. Those of turns and adapters have entries of their own, from 1020 on.

| Row | What happens |
|---|---|
| B2, C3, C33, D37 | A restored single node that has restarted twice passes for current. All shards stop with no cause, and acknowledged messages are destroyed. |
| D25, D29, C38 | With 200 large topics and 240 shards, checkpoints use up full disks, and the cluster stops for good. |
| B2, C3 | A disk that a salvage left alone is rolled back, and serves although it has heard of a second node. |
| C6, D37 | A salvage follows wrong clocks instead of the restored node's right one, so lives go back. |
| D37 | Machines that missed a restore stop the restored nodes, if those needed no vouch, or make them set their data aside, if the snapshot's node was later removed. |
| D29, D37 | A plain file in `set-aside/` ends a node at every start. |
| D39 | Workers that are often replaced starve some shards, the loans that they never took, and pools beyond the 64th. |
| C37 | A worker that vanishes behind a relay costs no attempt if its deadline is 60 s or more, or its socket was full. |
| D30 | When all nodes stop at once, one without replicas cuts its HTTP requests. |
| None | `send --lines --json` does not print a refusal that follows a stored line. |

## The verdicts

| Verdict | Rows | Which |
|---|---|---|
| Held | 80 | B16 to B19 only at the sizes above |
| Broken | 47 | B1, B2, B8, B9, B14, B15, C1, C3, C4, C6, C25, C27, C28, C29, C31, C33, C37, C38, C39, D1, D10, D12, D14, D15, D16, D17, D19, D21, D23, D25, D28, D29, D30, D31, D36, D37, D39, D40, D45, D46, D56, D57, D58, D60, D62, D63, D64 |
| Not checked | 1 | C35 |

A row counts as broken if a known issue of d74fd13 contradicts it, or a bug of [890](890-the-seventh-check.md) that was not yet fixed, or one of those above. C6 is newly broken. C23, D6, D20, D33, D50 and D61 hold again.
Changes after d74fd13 have not been through this check.
