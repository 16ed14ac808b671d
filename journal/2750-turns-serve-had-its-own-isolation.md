# `runnel turns serve` had an isolation of its own

**Found by** an independent test of [2328](2328-an-earlier-death-let-a-poison-message-fail-others.md), and left open in [2345](2345-two-kinds-of-company-went-unnoticed.md).

| Case | Cause |
|---|---|
| `a-poison-that-completes-parks-a-bystander` | A last attempt was excused only if another turn failed with it. This poison completes first. |
| `a-few-broken-responses-stall-other-turns` | The server drained behind its pool's back, so it borrowed turns and kept them waiting. |
| `an-interrupt-waits-behind-a-failed-last-attempt` | It kept the loan while it waited to see whether another turn would fail. |

**Fix.** One rule replaces that mechanism: only a failure that a turn had alone can park it. Any other `fail` says `shared`. Where that would park the channel,
the broker makes its next loan a last attempt, and the pool finds it a client of its own, as after deaths. Meanwhile no server has the turn, so a stop clears its attempts.
A suspect that is alone begins 1 s after the end of the latest other turn, however that ended.

| Option | Why not |
|---|---|
| Count a handler's failure as a worker's death | A broken turn on a quiet server would take one more attempt, and a short outage would isolate every turn. |
| Excuse an attempt if another turn ends in any way | It still needs the wait, and on a busy server one always does. |

**Tests.** `test_a_handler_s_death_just_after_another_turn_s_answer_parks_nothing` and `test_a_turn_that_waits_to_run_alone_holds_up_neither_its_stop_nor_new_turns`.
The second replaces `test_a_last_attempt_that_fails_beside_a_sound_turn_drains_no_server`, which required that a turn is parked for a failure beside another.

**Cost.** On a busy server, a message whose response always breaks gets one more attempt, for which one server drains. If that is the only one, new turns wait, as they do in the libraries.
`Fail` has one more field, and the log one more kind of change.
