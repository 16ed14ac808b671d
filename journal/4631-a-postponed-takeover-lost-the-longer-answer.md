# 4631. A postponed takeover lost the longer answer

**Found by** an independent test. A takeover whose handler answered 503 was postponed with 40 words, and a stop in the next attempt left one.

**Cause.** Every pause dropped the answer that [4613](4613-a-stop-shortened-an-answer.md) keeps.

**Fix.** A postponement drops it only if its attempt has changed the answer. It costs one comparison.

**Test.** `test_a_stop_keeps_the_longer_answer_though_the_takeover_was_postponed`.
