# A channel was shown as parked, and then ran again with no operator

**How it showed.** The check of the promises found it, against C24. A server was cut off during a turn's last attempt. The turn was shown as parked, and ran again when the server was back.
An operator who had seen the parking could have skipped a healthy message.

**Cause.** [640](640-a-cut-parked-a-turn.md) let an acquittal end a parking, because the leader could not tell a cut from a freeze.

**Fix.** Nothing but `resume`, `skip` or a delete ends a parking. The leader can now [tell most cuts from freezes](752-a-vanished-worker.md), and `Abandon` says which evidence it had.

| Evidence | The death is |
|---|---|
| The worker closed its connection, or is silent although its machine acknowledges | Certain |
| Its machine acknowledges nothing, or it is silent behind a relay | Doubtful |

A cursor counts its doubtful deaths. If it has one when it would be parked, it backs off for 10 minutes, which is as long as that worker's session lasts. An acquittal ends the back-off.
Otherwise the first borrow after it parks the channel and is refused, which needs no timer and survives a failover.

| Option | Why not |
|---|---|
| Undo 640 and no more | Any cut during a last attempt would park for good. |
| Treat every death as doubtful | Every poison message would be reported 10 minutes late. |
| One short wait for all | It would delay every parking, and a longer cut would still park for good. |

**What is left.** A connection that is closed for over 0.5 s during a last attempt parks the channel for good, and so does a cut behind a proxy. `a_slow_reconnect_during_a_last_attempt_parks_nothing` is expected to fail.
Until that worker is back, the leader sees exactly what it would see of a dead one. It must report the dead one's channel as parked within seconds, and may not take that back. So it must park both.
The contract allows it, since the channel has had `max_attempts` failures before its last attempt.

**Tests.** In `worker_deaths`: `a_channel_that_was_seen_parked_stays_so_until_an_operator_acts`, `a_slow_worker_s_return_ends_no_parking` and `an_earlier_cut_keeps_later_deaths_from_parking`,
with the mutants `acquittal-changes-a-parked-channel`, `acquittal-ends-no-back-off` and `doubtful-death-parks-at-once`. In the simulator's model, an acquittal can no longer change a parked channel.

Two tests of 640 required that a parking ends by itself. They now require the same of the back-off, with the same limits, and the holder's test uses a cut in place of a slow reconnect.
The checker accepts a back-off in place of a parking after exactly one attempt too many, if a worker may have died.

**Cost.** A message that takes machines down, or that freezes servers behind relays, is shown as parked 10 minutes late, and only once a worker asks for it. It is lent to nobody meanwhile.
The log has one more command, and records and verdicts have more fields, in version 4 of the formats.
