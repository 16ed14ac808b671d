# 5331. A standby that is behind passes for a deletion

**Found by** an independent test of [the provisos](5310-a-request-says-what-it-was-meant-for.md), which caused it. If a conversation began after the last export, a page's message that is pending during the failover ends with `UnknownOutcome`: 0 of 5 were stored, against 5 of 5 before. Nothing confirmed is lost, and the user can send again.

**Cause.** An attempt has had no answer, and the page then finds none of its turns. A deletion looks the same, and after one a repeat could bring the deleted message back.

**It is open, and no fix was built.** The page would have to learn that another cluster answers, which takes a new field in snapshots and in the 412 of three routers. Repeating regardless would restore the leak, which is worse than a clear error.

**Test.** "a page's message reaches a standby that is behind" is expected to fail.
