# A removed key came back if another was added at the same moment

**Found by** an independent test of the operator's tools, in 34 of 60 tries. `a6452b6b` has it too.

**Cause.** `token add-key` and `remove-key` each read the file and wrote it back, with no lock. Both ended with 0, and the key that was to be withdrawn stayed valid.

**Fix.** Each locks the file before it reads it. `add-key` also removes a private key that it could not write, since on a full disk the empty file made every later try fail. That part has no test.

**Test.** `changes_of_the_keys_at_the_same_moment_all_take_effect`.
