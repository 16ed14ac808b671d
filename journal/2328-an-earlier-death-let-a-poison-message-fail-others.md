# An earlier death let a poison message fail others

**Found by** an independent test of [2422](2422-the-tutorials-check-failed-innocent-turns.md) and [2423](2423-a-crashing-handler-parked-innocent-turns.md): `an-earlier-death-lets-a-poison-message-fail-others`.

**Cause.** Only other turns with two failures counted as company. A turn that had lost a server before was ahead of the poison message, passed for alone, and was blamed.

**Fix.** The rule of [2327](2327-a-death-parked-a-job-that-had-not-caused-it.md): every other turn is company. Under `runnel turns serve`, a shared last attempt is made again once the server has drained.
New turns wait 5 s for that at first, and twice as long whenever that has proved too short. That also fixes `a-last-attempt-never-runs-on-a-busy-server`, from an independent test of turns, in which later turns overtook it for ever.

The first version did so for every last attempt that had company. On reading it again, any input that makes a handler break off would have drained a busy server.
A message that kills a handler fails too, so an attempt is now excused only if another turn fails with it (`test_a_last_attempt_that_fails_beside_a_sound_turn_drains_no_server`).

**Tests.** `test_a_third_failure_counts_for_a_handler_only_if_no_other_turn_ran_beside_it` and `test_a_handler_s_death_parks_no_last_attempt_that_ran_beside_a_first`.

**Cost, and what is left.** On a busy server the tutorial's check ends a poison message less often than before, and it is parked instead (`the-tutorial-s-check-ends-no-poison-message`).
The check may fire only after a death that the turn had alone, and needs one more run. Within four deaths, the third run would have to be alone. Every turn that has shared two deaths would then wait for a server of its own,
which is the standstill of [561](561-isolated-turns-stood-still.md). So this can be fixed only by letting a poison message kill five servers where four are promised.
