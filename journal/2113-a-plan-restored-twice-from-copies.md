# A plan restored twice from copies of its archive

**How it showed.** An independent test of backups found it, with the case `a-plan-restores-twice-from-copied-archives`. An offset of the first cluster skipped messages of the second.

**Cause.** The marks went to the copies.

**Fix.** A plan records its archive's URL, or its folder's inode and time of creation, and is refused elsewhere. Giving each run its own generation through the nodes' first terms was rejected: both clusters would still have one id, and a node that is restored late would end all sessions.

**Cost.** Machines that share no archive get their folders restored elsewhere. A copy of a whole volume is not told from the original. Nor at first was a bucket of the same name at another endpoint, as `a-plan-restores-twice-from-a-mirrored-bucket` showed, so all nodes must now spell the endpoint alike.

**Test.** `restores::a_plan_works_only_in_its_own_archive_and_only_until_an_erasure`.
