# 4602. A refused removal had had its effects

**Found by** an independent test. A refused deletion had stopped three turns, erased their text, and left the conversation suspended for seven days. A token without `admin` emptied the standby. Without `admin` on the outputs, `FORBIDDEN` came after the conversation had gone. A review had found that a failed deletion had committed for other groups.

**Cause.** The steps that could be refused came after those with effects.

**Fix.** [4600](4600-a-removal-has-one-point-of-no-return.md), which has the costs.

**Test.** `test_turns_removal.py`, and `test_turns_standby_model.py`, whose three seeds all fail on `38686322`.
