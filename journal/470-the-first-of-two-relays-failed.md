# The failure of the first of two relays counted as a worker's death

**How it showed.** A new process test plays the first of two relays, and closes its connection while its worker has a loan. The message got an attempt.

**Cause.** Since journal 432 a relay sends `hung_up` when its client closes. The second relay's client is the first relay, so it reported that node's failure
as the worker's. The simulator does not run the relay's code, and its stand-in did the right thing.

**Fix.** Only the first relay sends `hung_up`. The second copies that like any other request, and still closes in order so that it is not lost.

**Test.** `relays::a_second_relay_does_not_take_the_first_one_s_failure_for_a_worker_s_death`, with the mutant `death-of-a-first-relay-is-counted`. Real workers
behind two relays, with and without TLS, then had one attempt counted when they were killed, and none when the first relay was.

**Cost.** None.
