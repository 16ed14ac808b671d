# A skipped run gave its approval away

**How it showed.** An independent test of turns and adapters found it. A user approved a look-up, and a second agent cancelled the order unasked (`a-skipped-run-gives-its-approval-to-the-next-agent`).

**Cause.** [2427](2427-an-approval-went-to-the-wrong-ag-ui-agent.md) numbered runs by their order in one attempt, and the guide's recipe skips a run that has ended.

**Fix.** A run stores the handler's waits that came before it, and one that follows a further wait passes over that number. Where only a step lies between two runs, the second raises unless it has a `name`. An AG-UI run does so only once either has anything stored.
Knowing a run by its place in the source would fail at each deploy and in loops, and an AG-UI agent is any function, so it has no identity. A handler that skips a run for some other cause, such as the number of its attempt, cannot be noticed, and needs names.

An independent test then found that a run which had raised kept its number, so its retry's steps were lost to a later attempt that needed no retry. It now gives the number back, in the OpenAI adapter.
It also found that a deploy which put a wait before a waiting run restarted that run. So a run is passed over only if it has stored its end, which costs one more step for each run that stores any (`test_a_deploy_that_asks_before_a_waiting_run_does_not_restart_it`).

**Left for [2801](2801-runs-that-failed-or-were-left.md)** were runs without names that fail or are left early. A retry and a fallback to another agent look alike. In AG-UI, giving the number back gave a failed agent its fallback's approval (`a-failed-agent-gets-its-fallback-s-approval`), so that was undone, and `test_a_retried_run_keeps_its_approval` is expected to fail. By its code, the OpenAI adapter has the fallback's fault, as it had in `a6452b6b`. Each guess has traded one wrong answer for another, so the fix that is left is to require a name of every run after a turn's first.

**Test.** `test_a_skipped_run_leaves_its_approval_to_no_other`.
