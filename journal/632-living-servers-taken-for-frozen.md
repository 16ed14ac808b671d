# Living servers were taken for frozen

| How it showed | Cause | Fix |
|---|---|---|
| A server reconnected just before its loan's deadline, and the attempt was never taken back. | Its `Open` waited for the log, and the verdict on the old connection went in behind it. | No verdict while an `Open` waits, as for a connection that closes. |
| A relay was paused, and the turns of the servers behind it had an attempt counted. The documents say that a relay's failure never counts. | The leader saw only silence. | No verdict on a relayed connection if some node's heartbeats stopped at about the same time. |

**Tests.** `worker_deaths::a_worker_whose_open_waits_for_the_log_is_not_taken_for_frozen` and `a_relay_s_silence_is_not_a_worker_s_freeze`, with the mutants `freeze-counted-while-an-open-waits` and `freeze-counted-for-a-silent-relay`.

**Cost.** A freeze behind a relay is not counted if any node fails within seconds of it.

**What is left.** A leader that exchanges no heartbeats with the relay still counts the attempt, until the server is back. And any cut during a last attempt parks the turn, which `a_cut_during_a_last_attempt_parks_nothing` shows.
At the deadline, the leader cannot tell a cut from a freeze. The late `extend` could end the parking, but the contract gives that to an operator. To wait longer before parking would only move the limit.
[640](640-a-cut-parked-a-turn.md) has since let the acquittal end that parking.
[751](751-a-parking-that-ended-by-itself.md) and [753](753-a-distant-relay-s-silence.md) have replaced that and the rule on heartbeats.
