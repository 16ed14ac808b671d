# A stop that came just before the parking

**How it showed.** A poison message killed its fourth server, and the user interrupted the turn at once. The interruption was accepted, but the turn was then parked,
and the new message was never answered.

**Cause.** [Whoever records a stop](384-a-stop-that-no-worker-saw.md) resumes a conversation that is paused. The broker counts a death up to 3 s after it, so this one was not paused yet.

**Fix.** The same is now done for a stopped turn that has any attempt counted, since no first death parks a channel. The lease ends the dead worker's loan, and the resume clears the count.
Waiting for the broker's verdict instead would have held up the stop's answer for seconds.

**Test.** "A stop that comes just before the parking lets the next turn run", in `test_turns.py` and `turns.test.ts`.

**Cost.** Stopping a turn that has lost a server takes three more calls, and may displace a living worker. The next worker then records the end, with the same text.
