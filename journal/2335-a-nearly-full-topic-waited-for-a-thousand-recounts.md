# A nearly full topic waited for a thousand recounts

**Found by** an independent test of [2030](2030-a-split-lifted-a-topics-limits.md): `a-split-lets-a-nearly-full-topic-overflow`.

**Cause.** A shard counted one topic in a tick, however small. With 1,500 limited topics in use, the last was counted short for 37 s, although all their records take a fraction of a second.

**Fix.** Up to 32 such topics are counted at once, and share the same budget of records.

**Test.** `splits::a_split_lifts_no_limit_although_all_topics_are_in_use`.

**Still open** is a topic whose own recount takes over two seconds (`a-large-topic-passes-its-limit-in-a-recount`). The stats could carry the old count, and take each record off as it is written again.
That was not built: a split does not know how the bytes divide, so the half that has too many would refuse sends wrongly.
