# A started turn stayed running after all its records had been skipped

**How it showed.** A tester of the fixes to turns killed a turn's server, and skipped the turn's message and its `start`. The turn stayed `running` although servers ran (`skipped-start-stays-running`).
A postponed turn stayed `postponed` in the same way.

**Cause.** Only a worker can end a turn that has started, and no worker is lent a channel that has nothing unread.

**Fix.** A reader or a rejecting `send` that finds this state appends a `wake` record, which requires the last position and means nothing else. The worker that it brings ends the turn as `failed`.
A reader cannot just show the turn as `failed`, as it does a queued one, because the old worker's `end` may still be on its way.

**Tests.** "A turn fails after all its records were skipped", in `test_turns.py` and `turns.test.ts`. The case now passes.

**Cost.** In this state a read appends one record. A `send` that rejects makes one more inspect, and so does a reader of a postponed turn that is due.

**What remains.** A reader whose token cannot send wakes nobody. If there is no other, the turn ends with the next message or stop.
