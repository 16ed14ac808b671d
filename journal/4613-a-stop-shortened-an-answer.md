# 4613. A stop shortened an answer

**Found by** an independent test. After both servers were killed, a stop left one word of an answer of 41.

**Cause.** The takeover began its answer again before the stop arrived.

**Fix.** A stopped turn keeps the longest answer that a takeover has cut off, unless the new one has a part other than text that this lacks. An answer that its handler has postponed is not kept, since that is how one is withdrawn. Readers keep a second copy of the answer until the turn ends.

**Test.** `test_a_stop_keeps_the_longer_answer_that_a_takeover_has_cut_off`.
