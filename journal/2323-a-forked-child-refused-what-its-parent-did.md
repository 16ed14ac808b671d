# A forked child called refused what its parent did

**Found by** an independent test of the fix in [2310](2310-writers-were-sure-of-a-stale-count.md), as `a-forked-child-calls-refused-what-its-parent-does`.

**How it showed.** A delete, a suspend and a commit that had not left at a fork were refused in the child, and succeeded in the parent.

**Cause.** That fix said unknown only for pipelined sends.

**Fix.** It does so for every unanswered call that changes something.

**Test.** `copies::a_forked_child_refuses_only_the_unanswered_calls_that_change_nothing`.
