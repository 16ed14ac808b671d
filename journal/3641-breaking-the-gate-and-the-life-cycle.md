# Breaking the gate of formats and a disk's life cycle

**The gate held** on real processes. It was tried with one node and five, a cluster that 34fe1255 founded, a node put back during and after `finalize`, a join that raced it, and a removal.
It was also tried with a salvage, a backup and a restore before finalizing, a full disk, TLS, three kinds of token, and old and empty folders. No acknowledged send was lost or doubled.

**One hole.** The new release on a rolled-back disk rebuilt it, and served with the old stamp in three starts of three, since it stamps up to a second later.
Killed then, it left a folder with the new format that the old release would open. The simulator had checked only that no old release serves.
Now no node begins to serve before it has the stamp that its description requires. Its witnesses were stamped before the format became active, and their answers count only once it has their description.

**Left for the first new format.** `cluster init` founds a cluster with the newest format of the program that calls it, and not of the nodes. Backups are [sealed in the same way](3380-the-gate-of-formats.md#what-is-not-shown-yet).

**The life cycle** was read path by path against 34fe1255. No path differs in what it keeps, sets aside, marks or deletes.
The test of counting copies that moved there is as strict about the count, and also refuses another cluster's copies. It no longer sends a greeting over a socket, which leaves that to the tests of processes.
