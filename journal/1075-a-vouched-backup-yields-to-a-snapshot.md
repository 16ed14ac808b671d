# A snapshot's machine stops a newer backup that was vouched for

**How it showed.** A tester of [1034](1034-a-newer-backup-without-a-vouch.md) found it, in `vouched-backup-yields-to-a-snapshot`. Node 1's snapshot is restored. Then a newer backup is put on nodes 2 and 3, and both are vouched for.
Machine 1 returns, and both stop as `undone`. Their data is kept.

**Cause.** A vouch counts as a restore only if another copy of the same disk has served on the other side ([904](904-a-vouch-chooses-a-branch.md)). Nodes 2 and 3 had empty disks there.

**Why it is open.** Old machines 2 and 3 that missed the first restore, and are vouched for in error, show just the same. To count every vouch would let them stop the restored cluster, which 904 rejected.
Only a vouch that says that it is a restore could tell the two apart. No change was tried.

**Test.** The case is expected to fail.
