# A skipped turn stayed queued

**How it showed.** An operator skipped a message for which no worker had recorded a `start`, as when it kills servers while they load it. The turn stayed `queued`, and with `"reject"` every later message got `Busy`.

**Cause.** A worker ends a skipped turn, but this conversation had nothing unread, so no worker was lent it.

**Fix.** Readers inspect a waiting conversation already. If its group has committed a queued turn's message, and no record has come since, they show the turn as `failed`, and `"reject"` lets the
next message in. That brings a worker, which records the end. [Entry 654](654-a-skipped-turn-changed-its-end.md) covers a stop or an interruption that comes first.

**Test.** "A skipped turn that never started has failed, and keeps nothing busy", in `test_turns.py` and `turns.test.ts`.

**Cost.** One inspect before a message is rejected for a turn that is only queued.
