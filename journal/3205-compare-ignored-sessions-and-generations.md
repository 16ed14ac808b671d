# A comparison ignored sessions and generations

**How it showed.** An independent test of the operator's tools saw it in the code. No run has shown replicas that differ only so.

**Cause.** `compare` took only some of a summary's counters.

**Fix.** It also takes the open sessions, the last one's number, the generations and the void offsets. Its replay therefore gives uncommitted entries no generation of their own. What each session remembers of its calls is still not compared.

**Test.** `comparison::shard::tests::replicas_differ_if_their_sessions_or_generations_do`.
