# 2203. A prune took what a salvage needed

**How it showed.** An independent test of cold history trimmed a conversation and pruned while one node was down, and then lost the other two. After the salvage the untrimmed turn was `DAMAGED`.

**Cause.** The prune went by the leaders' records alone.

**Fix.** No pack goes while any member may refer to it. After its census the prune waits until every member answers, and each of its replicas has applied and synced the census's entry. The applied index alone would not do, since it may be ahead of the disk.

**Tests.** `cold_history::a_prune_deletes_nothing_that_an_absent_member_refers_to`, and the case `a-prune-takes-what-a-salvage-needs`.

**Cost.** Nothing is pruned while a member is down or a replica is being built.
