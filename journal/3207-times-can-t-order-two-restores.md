# Times can't order restores from two archives (open)

**How it showed.** An independent test of the fix of [2707](2707-restores-from-two-archives-both-went-on.md) found it, with `one-wrong-clock-turns-two-restores-round`. A forgotten machine stopped the live cluster for good. It also found that the clients of the earlier restore never ended: `a-rival-s-client-goes-on`.

**Cause.** 2707 took the times of a plan and of its first entry for those of two clocks. In a restore of one node they are the same machine's.

**Fix.** It is undone, since to stop the live cluster is worse than to let a forgotten one run. Such clusters again only refuse each other.

To count the times only of three founders or more lost. If one machine misses the restore, the log's time is the slower of two clocks, and that machine may have made the plan. An empty entry does not record its doubt.
A fix needs an order that no clock gives, such as the operator's word that a plan replaces every other descendant of its original.

**Tests.** The first case passes. The second, and `identity::tests::one_of_two_restores_from_different_archives_replaces_the_other`, are expected to fail.
