# 4521. The standby's judge looked in the wrong order

**Found by** CI, once in four runs: "the standby has lost t221, which the source has".

**Cause,** from the audit log's times. The standby rightly deleted a conversation whose source was closed, and the source's channel went 24 ms later.
The judge read the source's turns, and then asked whether it was closed. A channel that has gone in between is not closed, so its turns counted as living.

**Fix.** The judge asks first, and reads afterwards. Its seeds and faults are the same.
A second reader found it about as strict: it no longer excuses a later closing, but reads a round trip later. The log supports the cause without proving it, since the judge's inspect is within 0.1 ms of the deletion.

**Test.** `test_no_removal_is_half_done_and_no_follower_undoes_the_standby`.
