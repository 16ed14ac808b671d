# A restore under fast clocks lowers the next one's fencing tokens (open)

**How it showed.** An independent test of the fix of 2133 found it, with the case `a-restore-on-fast-nodes-lowers-the-next-one-s-tokens`. That fix caused it for fast nodes. For a fast plan and a salvage it is older.

**Cause.** The first restored cluster has numbers ahead of the true time, and the archive learns of them only with its first backup.

**Fix.** None yet. The first restore can't tell fast nodes from a slow plan, so it must go wrong for one of them. The fix of 2133 stays, since one wrong clock is likelier than wrong clocks on most nodes.
A plan could leap by generations whenever an earlier plan has no backup. But then every repeated plan would number its cluster ahead of right clocks for months, in which two salvages from one copy, or a restore from another archive, give out numbers again.
To record each machine's time in its claim would cover the machines that restore their own folders, and has not been tried.

**Test.** The case, which is expected to fail.
