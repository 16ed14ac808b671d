# An only voter sent tombstones for messages that a learner had intact

**How it showed.** A tester of [971](971-a-damaged-only-copy-was-never-copied.md) saw it in the code, and a unit test confirmed it.

**Cause.** "The only copy" meant the only voter. A learner that got its copy before the damage was not counted. A second learner then got tombstones, and the voter could be repaired from that one.

**Fix.** A damaged only voter tells a learner that needs the shard to copy it from another learner, if that one has a copy which the log continues, or has not reported yet.

**What lost.** To export nothing until the first learner votes. Since [976](976-a-damaged-voter-of-two.md) it gets its vote only together with the second.

**Cost.** The nodes' protocol has `Lead::source`. A silent learner holds up the copying until it returns, is declared dead or is removed.

**Still open.** A learner that the log no longer reaches can only be brought up to date by a transfer, which replaces its copy. To wait for it would leave the shard on one disk for ever.
A fix must merge two copies message by message, and has not been tried. `a_learner_beyond_the_log_s_reach_is_not_sent_tombstones` is expected to fail.
A learner whose node is dead, or whose transfer had not ended when the other's began, does not count as a copy either.

**Tests.** `learner-s-intact-message-is-given-up` passes. So does `a_second_learner_copies_from_the_first_and_not_from_the_damaged_only_voter`, with the mutant `only-copy-ignores-an-intact-learner`.
