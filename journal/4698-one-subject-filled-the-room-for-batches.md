# One subject filled the room for batches

**Found by** an independent test. Beside a subject whose batches waited for its quota, 11 of another's 12 got 503. A token that could only read did the same.

**Cause and fix.** The room's last eighth was for subjects with up to 2 MiB, which is 1,000 lines. It is now for those with up to 8 MiB or with only one request. A token that may send nowhere is refused before its body is read.

**Cost.** Such a token gets 403 in place of an outcome for each line. **Test.** `a_subject_s_only_request_is_let_in_beside_one_that_fills_the_room`.
