# A merge without room cut tables that a view held

**Found by** an independent test of transfers: `a-full-disk-in-a-sweep-cuts-a-transfer-s-tables` and `full-disks-in-a-sweep-set-every-copy-aside`.

**How it showed.** A disk was full for a second during a sweep. A transfer later read a table of length 0, and the node took its sound index for damaged.

**Cause.** A merge that is given up removes what it has written, and took every table for its own that was new and not listed by the tree. But a sweep gathers
the checkpoints' tables as it goes. Those are new and no longer listed, and older views still read them.

**Fix.** No file is cut or removed while a view holds it. The index remembers every table that it has put into a snapshot since the merge began, and leaves those to `lsm-tree`,
which removes one when its last holder lets go. To unlink without cutting would not do, since tables are opened again by name. The only other caller removes one table that never was in a version.

**Test.** `index::tests::a_merge_that_runs_out_of_room_spares_the_tables_that_a_snapshot_holds`.

**Cost.** A set of table ids, which each snapshot adds to.
