# A skipped turn changed its end

**How it showed.** A queued turn that had been skipped was [shown as `failed`](626-a-skipped-turn-stayed-queued.md). A stop that was meant for the next turn made it `stopped` instead, and the next turn ran on.
Of two skipped turns, the second stayed `queued` and kept the conversation busy.

**Cause.** No record said that the turn had failed, and readers judged only the oldest unfinished turn.

**Fix.** Readers judge all the queued turns at the front. Whoever stops or interrupts first records an `end` for each skipped one.

**Tests.** "Skipped turns stay failed", in `test_turns.py` and `turns.test.ts`, and `test_several_skipped_turns_keep_nothing_busy`.

**Cost.** A stop reads its conversation before it is stored, and makes an inspect if the oldest turn is queued. With 20,000 turns, a Python stop took 0.6 s on a busy machine.

A skip could still come between that inspect and the append. [Entry 760](760-a-skip-during-a-stop.md) closes that race.
