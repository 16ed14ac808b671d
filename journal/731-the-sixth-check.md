# The sixth check of the promises

**The problem.** The newer column of [the list](../tests/audit/PROMISES.md) described d143c8d, and many fixes had followed. The exact model of [730](730-the-fifth-check.md) was not in the project.

**The choice.** The runs used an optimised build of 38b86a5 with debug assertions, on 32 shared cores at a load of 15 to 125. No run under random faults lost, repeated or reordered a message.

## The usual runs

All 33 runs of `audit/promises` held at the first try, with `SEED=731400 JOBS=7`. Their seeds are those of 730, plus 1,300. `compat/test` passed.

## The exact model

It is now the case `exact-model`. Its model has two new rules: a holder cannot resume a parked message ([755](755-a-holder-ended-a-parking.md)), and a skip is refused after that message's commit ([813](813-a-skip-dropped-an-untried-message.md)).
Its groups never change, so it does not check [811](811-a-new-group-escaped-a-suspension.md). Six runs held, with 728,000 outcomes and 588 faults. With `PLANT=1` (731502) it failed, as it must.

| Seed | Nodes | `GAP` | `FAULTS` |
|---|---|---|---|
| 731501 | 3 | 2.5 | The usual ones |
| 731503 | 4 | 1.2 | `damage,damage_while_down,kill,drain,terminate,cut_one_link,fill_disk` |
| 731504 | 3 | 2 | `lose_unsynced,kill_in_a_sync,kill,isolate,freeze,fail_a_sync` |
| 731505 | 5 | 1 | The usual ones |
| 731506 | 3 | 1 | `damage,damage_while_down,kill_all,hang_syncs,lose_disk,roll_back,cut_power` |
| 731507 | 4 | 3 | `lose_unsynced,kill_in_a_sync,drain,lose_disk,terminate,isolate` |

## Scale

B17 to B19 rest on smaller scenarios of `runnel bench`, with 3 nodes and 30 agents: `idle` at 0.001 and 0.2 (seeds 731601 and 731602), `restart` at 0.05 (731603) and `churn` at 0.1 (731604). None had a violation.

## The cases

All 197 cases were started at d981993: 176 passed, 13 open ones failed, and the open `log-only-limit` and `since-rounds-up` passed by chance. These six failed:

| Case | Whose fault | Why |
|---|---|---|
| `turn-freezes-fleet` | **The system's** | See below. |
| `living-writer-abandoned`, `stop-during-a-suspension` | The set-up's | The TypeScript client had been compiled before their fixes. Both pass with a new build. |
| `client-cannot-reach-leader` | The case's | It required that a peer had dialled node 1, but either end may dial. It has been mended. |
| `records-grow-when-full` | The set-up's | It refuses to run without `LIMIT=1500`, and was not run. |
| `reads-hold-up-a-failover` | Unknown | It gave no verdict, since sends took 3.1 s before its fault, and it allows 3. The likely cause is its one event loop for 100 clients on an overloaded machine. It passed its one run at 38b86a5. |

At 38b86a5, 38 cases ran, among them those that use TypeScript's helpers: 33 passed, and 5 open ones failed. Five cases that were written separately against that commit were run too, and each showed its bug.
The first four have had fixes since, which this check did not cover.

| Row | What happens |
|---|---|
| D36 | After a loss of power, a salvage deletes two good copies and keeps a damaged one. |
| D37 | After a salvage and a restore, a machine that missed the restore stops the restored nodes. |
| C31 | Beside one slow disk, a long page fails at every try, and the node keeps its shards. |
| D60 | A distant server's stop is ok, but ends no turn. |
| D30 | SIGTERM to all nodes at once leaves HTTP appends unanswered. |

## A plain freeze was taken for a cut

In `turn-freezes-fleet`, a message freezes four servers. It should then be parked, but now and then it backs off for 10 minutes as after [a doubtful death](751-a-parking-that-ended-by-itself.md), and is shown as `running`. Nothing is lost.

| Build | Runs that failed |
|---|---|
| d143c8d | 0 of 20 |
| 38b86a5 | 2 of 11 |
| Two later builds | 5 of 20, and 4 of 20 |
| The last of those, with 10 ms taken off `tcpi_last_ack_recv` by a preloaded library | 0 of 30 |

So the cause is in `Link::is_acknowledged`. The system counts that age in ticks of 4 ms, so an immediate acknowledgment can look older than its probe. By reading, it is then believed only after 800 ms,
which [passes for a cut](757-a-short-cut-parked-a-turn.md). The comparison needs a margin of one tick.

## The verdicts

| Verdict | Rows | Which |
|---|---|---|
| Held | 81 | B17 to B19 only at the sizes above |
| Broken | 45 | B2, B8, B9, B14, B15, C3, C4, C25, C27, C28, C31, C33, C37, C38, C39, D1, D10, D12, D14, D15, D16, D17, D19, D20, D21, D23, D25, D28, D29, D30, D31, D33, D36, D37, D39, D45, D46, D56, D57, D58, D60, D61, D62, D63, D64 |
| Not checked | 2 | B16, C35 |

A row that a known issue of d9c2972 contradicts counts as broken. C24, C32, D8, D42 and D54 hold again. C3, C4, C27, D1, D20 and D36 are newly broken, all but D36 by known issues alone.
The known issue of `cluster wait` has no row. Changes after 38b86a5 have not been through this check.
