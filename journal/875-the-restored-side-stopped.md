# After a salvage and a restore, the restored nodes stopped

**How it showed.** The tester of [830](830-a-restore-forks-the-history.md) found it. In `restore-after-a-salvage`, a backup from before a salvage is restored while one machine is off. When that machine returned, a restored node stopped as `undone`. No data was deleted.

**Cause.** Each history seemed to undo the other, one by its salvage and one by its names, and the earlier won.

**Fix.** Names decide if they show a fork, since a salvage's marks mean nothing across one. Between two salvages, the later wins.

**Tests.** The cases `restore-after-a-salvage` and `second-snapshot-restore`. It cost nothing.
