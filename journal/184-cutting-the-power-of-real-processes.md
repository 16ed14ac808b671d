# Cutting the power of real processes

**The problem.** With `File::sync` and `sync_directory` made into no-ops, all 710 Rust tests passed. The process tests that said "lose power" only
sent SIGKILL, which spares the page cache. The simulator does discard unsynced writes, but on a disk and an index in memory, so nothing tested the
code that touches real files, or the syncs inside `lsm-tree`.

**The options.** These were weighed by reasoning, and only the last was built.

| Option | For | Against |
|---|---|---|
| A block device that drops writes (`dm-flakey`, `dm-log-writes`), or a virtual machine | It tests a real file system. | It needs root or a hypervisor, so `cargo test` cannot run it. One file's sync may also commit a journal that holds other files' names, which hides a missing directory sync. |
| A FUSE file system, such as LazyFS | It sees every write, however it is made. | It needs `/dev/fuse` and a mount, which containers often lack. |
| A lossy `Disk` behind a flag of the binary | It is portable. | It replaces the very code that was untested, and `lsm-tree` does not go through it. |
| **A preloaded library that records what each sync makes durable** | The binary is unchanged, and the test needs only a C compiler. | It works only on Linux, and sees only syncs that go through the C library. |

**The choice** is the library, `volatile_disk.c`. At a sync it copies the file's contents, or the directory's entries, to a record. After the nodes
are killed, the test deletes their folders and rebuilds them from the record. The library copies at the sync and does not follow each write, so a new
way of writing needs no support. A new way of syncing, such as `io_uring`, records nothing and makes the tests fail, which is the safe way to be wrong.

A cut has two forms. One loses everything that is unsynced. The other keeps every name and a random half of the unsynced sectors, which catches a file
that is renamed into place before it is durable. Neither keeps some of a directory's unsynced changes and loses others; only the simulator does that.

Replication can hide a missing sync, because a node that finds damage is rebuilt by the others. So all nodes lose power at once, and an error in any
node's log fails the test. Three tests use a single node, and cut its power at each `fsync` of a start in turn.

Five mutants each remove one kind of sync: `log-is-not-synced`, `index-is-not-synced`, `directories-are-not-synced`,
`segment-names-are-not-synced` and `kept-segments-are-not-synced`.

**A bug that is fixed with it.** A node synced its data folder's parent only if it had just created the folder, and no directory above that. With
`--data a/b/c`, or with a folder that an operator had just made, a power cut could take the whole folder and every acknowledged message in it.
A node that starts on a blank folder now syncs every directory above it on the same file system. `directories-above-the-folder-are-not-synced` puts the bug back.
