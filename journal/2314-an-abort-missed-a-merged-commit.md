# An abort missed a merged commit

**Found by** an independent test of the client libraries, as `an-abort-misses-a-merged-commit`.

**How it showed.** In an outage, a commit behind others that were not awaited stayed pending after its signal.

**Cause.** `Machine::cancel` looked only at a call's first caller, and not at commits that wait to be merged.

**Fix.** It numbers such a commit, and takes the cancelled callers out of it. They end as unknown, since the commit goes on for the others.

**Test.** `merging::a_cancel_ends_a_commit_wherever_it_is_merged_and_no_other`.
