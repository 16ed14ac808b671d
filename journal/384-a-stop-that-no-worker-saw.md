# A conversation stayed paused for a turn that had been stopped

**How it showed.** A stop left a parked turn parked (`stop-parked-turn`). A message that interrupted a postponed turn waited out that turn's hour (`interrupt-postponed-turn`).

**Cause.** Only workers acted on stops, and the broker lends no channel that is parked or suspended.

**Fix.** Whoever records a stop or an interruption then inspects the channel. If it is paused for a turn that has been stopped, they take a lease, resume it
and detach. An operator's `resume` would be one call, but needs `admin` and would end an operator's suspension too. A worker makes the same check after it has
suspended a channel, since a stop may have come just before. If a server dies between the record and the check, the browser repeats its request.

**A related bug.** With a `max_message_bytes` below 1,000,000, a longer answer's `end` was refused, and the conversation was parked for good.
The limit on an answer now follows the topics' setting, so the turn fails and keeps its text.

**Tests.** Those that end in "lets the next one run", and "An answer that outgrows the topic's messages", in `test_turns.py` and `turns.test.ts`.
`test_a_stop_that_comes_just_before_the_suspension_ends_it_but_not_an_operator_s` covers the race.

**Cost.** A stop, an interruption and a postponement each make one more inspect. Stopping a postponed turn now lets the next turn run at once,
so a handler that enforces a rate limit must postpone that one too.
