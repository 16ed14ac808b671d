# One frame of `Open`s made a node log gigabytes

**How it showed.** In `opens-repeat-acquittals`, a worker with only `consume` and `send` on one prefix hangs up with 800 loans, and comes back with 2,000 `Open`s in one frame. The node grew by 1.1 GiB.
A connection may have 250 times as many waiting.

**Cause.** Since [563](563-a-verdict-lost-in-a-failover.md), a verdict stays until its acquittal is applied. Each `Open` before then logged all of the session's acquittals again.
They also took no account of full disks, although each writes a record.

**Fix.** Only the first `Open` after a verdict takes anything back. Acquittals wait for room, as recalls and verdicts do.

**Tests.** `verdicts::many_opens_at_once_log_each_acquittal_once` among the hostile clients' tests, and `index_room::without_headroom_attempts_are_taken_back_only_once_there_is_room`, with the mutants `acquittals-*`.

**Cost.** On disks without headroom, an attempt stays counted until there is room. Nothing is lent in that time.
