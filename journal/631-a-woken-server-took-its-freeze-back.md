# A server that woke from a freeze took its own verdict back

**How it showed.** A message froze a server, which woke, and the shard's leader was then restarted. The attempt was gone. A node closes a connection that is silent for a minute, so the same followed every
longer freeze. With three servers or fewer, such a message would never be parked. [560](560-a-message-that-froze-the-fleet.md) had left that as a limit in the documents.

**Cause.** Any `Open` was taken as proof of a cut.

**Fix.** The server knows better, since its timer for `extend` was late by a whole deadline. It puts the highest token of such a loan in `Open.frozen_up_to`, and verdicts up to that token stay.
To make old verdicts final would have needed no field, but would count long cuts.

**Tests.** "A freeze stays counted when its server reconnects", in `test_attempts.py` and `attempts.test.ts`, and `verdicts::an_open_takes_back_no_loan_that_was_lost_to_a_freeze`, with the mutant `freeze-taken-back-by-an-open`.

**Cost.** One optional field, which older nodes ignore.
