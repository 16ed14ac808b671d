# A quota of bytes left a task working

**How it showed.** An independent test of turns and adapters found it. An A2A task stopped at 144 of 260 artifacts of 1 kB, under a quota of 2 KiB a second.

**Cause.** Its snapshot was more than a minute's worth, and so was the one that would have failed it.

**Fix.** A record's parts are halved after that refusal, for the Claude store too. Each part after the first may wait a minute longer, since the one before can take that long to pay off, and a record that began again each time would never be whole.

**Test.** `test_a_part_that_is_too_large_for_a_quota_is_split`. The run that showed it now completes, in five minutes, which is too long for a case.
