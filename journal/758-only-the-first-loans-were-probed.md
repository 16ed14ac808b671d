# Only the first loans' workers were probed

**How it showed.** The tester of [752](752-a-vanished-worker.md) found it. In `machines-vanish-together`, two machines with 300 jobs each vanished, and only one's attempts were counted.

**Cause.** Each tick looked at the same 256 loans that were due first.

**Fix.** Each loan's next probe waits in a queue that is sorted by time.

**Test.** `machines_that_vanish_together_all_cost_their_attempts`, with the mutant `vanished-workers-beyond-the-first-loans`.

**Cost.** A second entry in a sorted set for each loan, which moves when the loan is renewed. That was not measured.
