# A restore was forgotten after 512 starts

**How it showed.** It was found by reading ([830](830-a-restore-forks-the-history.md)), and then reproduced with `STOPPED=1 QUICK_RESTARTS=180 old-machine-after-restore`.
An old machine no longer knew the runs that the restored nodes had used again. It was let in, and its records made them set their data aside.

**Cause.** Nodes keep 512 runs, and forgot the oldest first. The proof of a fork is in the first runs of its two branches.

**Fix.** A backup of all nodes takes a stop, and so does its restore. Both branches therefore begin with a cold start, in which nodes find each other waiting, or with a vouch.
A run notes that, and such runs are forgotten only when no ordinary one is left. Rolling restarts and crashes of single nodes push out none of them.

**Cost.** A run has one more field.

**What is left.** After 512 cold starts of a node, those are forgotten too. No node knows which cold start followed a backup, so any bounded memory can lose the one that matters.

| What was considered | Why not |
|---|---|
| Keep every run | The history is in every greeting and checkpoint, and two nodes that keep crashing would let it grow without limit. |
| Keep fewer runs the older they are | A machine that was lost a few runs after the backup knows only those few. |
| Take a later run with a lower number for a restore | One clock that steps back would then stop a sound cluster. |
| Refuse a node with which no run is shared | In a cluster of hundreds of nodes, that is any node that was away for a few restarts of the whole. |

**Tests.** `history::tests::a_restore_is_recognised_after_any_number_of_rolling_restarts`, with the mutant `restore-forgotten-after-rolling-restarts`.
`a_restore_is_recognised_after_any_number_of_cold_starts` is expected to fail.
