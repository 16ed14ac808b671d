# 3161. The first suspension after an upgrade recounted every topic

**Found by** an independent test of the fix in [3154](3154-new-durations-passed-for-format-6-s.md), which had caused it. A full topic of 200,000 channels stayed full for 20 s after its backlog had gone, because a channel of another had been suspended.

**Cause.** Marking times of day began an era, and so a recount, in every topic of the shard.

**Fix.** Only a topic that has a suspension running begins one. Such a topic is still counted again once, and stays full meanwhile if it was.

**Rejected.** To begin the era without a recount would leave its records uncounted, since a record of an earlier era is so by definition.

**Tests.** `marking_times_of_day_recounts_only_topics_with_suspensions`, and the case `a-first-suspension-keeps-an-upgraded-topic-full`, which needs a build of that release.
