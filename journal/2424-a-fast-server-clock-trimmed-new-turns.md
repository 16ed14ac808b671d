# A fast server clock trimmed new turns

**How it showed.** An independent test of turns and adapters found it. A server two days ahead, with a `keep` of one, deleted turns that were seconds old (`a-fast-server-clock-trims-new-turns`).

**Cause.** The engine compared its host's clock with the times of records.

**Fix.** An inspect's answer has the cluster's `time`, and the engine goes by that. Each load begins with an inspect. Earlier clients ignore the field, so the protocol keeps its version.

**Test.** `test_a_server_s_wrong_clock_trims_nothing_and_ends_no_wait[2]`.
