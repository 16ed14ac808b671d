# A full node restarted just as another failed

**How it showed.** In `full-node-restarts`, shards with two running replicas took no commit.

**Cause.** A replica becomes [log-only](239-a-replica-that-keeps-only-the-log.md) only after an entry that is in both other copies. The full node forgot that entry when it restarted,
and the surviving node began each term knowing nothing.

**Fix.** Every replica remembers, across terms, the newest committed entry that it has seen in each voter's copy: its followers' while it leads, and its leader's otherwise. A leader
uses that for a voter which it has not heard from. The argument of 239 already rests on old news. A leader's commit index shows its own copy, because an entry
that it had not synced would be on both other voters, and so not beyond the full one's log. News from before the last change of members is not used.

**Test.** `log_only::commits_go_on_if_the_full_node_restarts_just_as_another_fails`. The fix cost nothing.

**Still open.** If both running nodes have restarted, nobody knows. A checkpoint could note the entry, but a leader's log begins at its last checkpoint after a restart, so the noted
entry would be out of reach. The test is `commits_go_on_if_both_other_nodes_restart_just_as_one_fails`, which is expected to fail.
