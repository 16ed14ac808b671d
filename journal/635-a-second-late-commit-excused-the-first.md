# A second late commit excused the first

**How it showed.** All nodes were paused for 2.3 s. A worker made two commits 1.2 s after its loan's deadline, without awaiting the first, and both were accepted. One alone was refused.

**Cause.** A client counts a renewal that it awaits as made, so the second commit said that no time had passed. The leader put off both calls until it had checked its clock, and
[spared the loan](571-a-timely-commit-and-a-paused-leader.md) for the second's sake.

**Fix.** Only the first call that is put off decides whether a loan is spared.

**Test.** `pools::a_leader_that_was_paused_refuses_a_late_commit_and_the_one_that_is_pipelined_behind_it`, with the mutant `pool-second-late-call-excuses-the-first`.

**Cost.** None.
