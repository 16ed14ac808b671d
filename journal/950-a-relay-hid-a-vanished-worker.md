# A relay hid a vanished worker

**How it showed.** The author of [752](752-a-vanished-worker.md) named it. A job that took its worker's machine down cost no attempt if the worker used a relay, so it was never parked.

**Cause.** The leader asks TCP whether a silent worker's machine acknowledges a `Pong`. On a relayed connection the relay's machine does.

**Fix.** The leader sends its `Pong` on relayed connections too. The first relay asks TCP a second after it has written to its client, and sends `unreachable` for each second without an acknowledgment.
An overrun counts as a doubtful death if such a report is at most 1.25 s old and the worker has sent nothing since. The report is no sign of life, and any later request takes the attempt back.
A client could send it itself, but can only have its own loans counted by that, as with `fail`.

**Tests.** `vanished-worker-behind-a-relay`, and in `worker_deaths`: `a_worker_that_vanishes_behind_a_relay_costs_an_attempt`, with the mutant `vanished-worker-behind-a-relay-is-not-counted`,
and `a_blocked_worker_behind_a_relay_costs_no_attempt_for_a_cut_that_has_long_ended`.

**Cost.** Requests have one more kind, which only nodes send. A relayed connection that is written to costs its first relay about a timer and a system call each second.
A blocked worker whose cut has ended in the last 1.25 s before its deadline has one attempt counted until it is back.

**What is left.** A proxy still acknowledges for its client, and a relay cannot put a report into half a frame. A deadline under 3 s leaves no time for a probe.
`a_worker_that_vanishes_during_a_very_short_loan_costs_an_attempt` is expected to fail.
