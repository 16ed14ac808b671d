# 829. An attack on forked histories

The fixes of [830](830-a-restore-forks-the-history.md) and [831](831-status-beside-a-frozen-node.md) were tried at commit 2feb90ab, with each node as its own process.
No tolerated fault passed for a restore, and no data was deleted. But if the machine that missed a restore knew of an earlier salvage, it stopped the restored nodes.

## What broke

In each case machine 3 is off during the last restore, and then returns. Each passes at commit 51686a9e, and without the first salvage or restore.

| Steps | Restored nodes that stopped as `undone` | Runs |
|---|---|---|
| A salvage, then a backup from before it | One of two | 3 of 3 |
| A snapshot of one node, then an older one of another | One of two | 2 of 2 |
| A snapshot, then a newer one from a later run | Both | 3 of 3 |

[875](875-the-restored-side-stopped.md) has the fix. Its first version, in commit 4ee1933f, mends only the first two.

## What held

- **Random steps under load.** Three runs made 51 joins, removals, restarts, wipes, salvages and restores. About as many rollbacks of one disk came between them, some with a power cut. No link was refused.
- **A sound node that is away.** In 16 rounds, other nodes were emptied or rolled back meanwhile. All 45,000 acknowledged messages were kept.
- **More than 512 runs.** 40 nodes, and 7 with TLS, made about 600 runs by power cuts just after each start, with `--max-hello-bytes 1KiB`. An emptied disk and a rolled-back one were then rebuilt.
- **The cases** `replaced-machine-wakes` and `status-beside-a-frozen-node` pass. The change of 831 was otherwise only read.

## The changed tests

| Test | Verdict |
|---|---|
| `a_machine_that_missed_a_restore_harms_no_restored_node_that_is_starting` | Stricter. It was expected to fail. It now needs the refusal, the old machine's exit and every message. |
| `restore_without_c` | As strict. It makes the same three runs. |
| The witness model and the simulator | Stricter, by one assertion each. A wiped disk now has a new id, as a real one has. |
| The mutant `restore-undone-by-a-waiting-node` | Its old code is gone. It now removes what replaced that. It was not run. |
| `replaced-machine-wakes` | As strict. It excuses status 5 in place of 1, as the documents say. Neither version requires that the old machine stops. |
| `status-beside-a-frozen-node`, which is new | It would also accept "is healthy" while a node is frozen. |
