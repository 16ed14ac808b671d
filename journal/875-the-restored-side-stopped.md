# After a salvage and a restore, the restored nodes stopped

**How it showed.** The tester of [830](830-a-restore-forks-the-history.md) found it. In `restore-after-a-salvage`, a backup from before a salvage is restored while one machine is off. When that machine returned, a restored node stopped as `undone`. No data was deleted.

**Cause.** Each history seemed to undo the other, one by its salvage and one by its names, and the earlier won.

**Fix.** Across a fork, the side that was restored or salvaged last goes on. A first attempt let names decide alone, and stopped both restored nodes when an older snapshot was followed by a newer one.

**Tests.** `history::tests::a_later_restore_undoes_a_salvage`, and the cases `restore-after-a-salvage` and `second-snapshot-restore`, also with `NEWER=1`. It cost nothing.
