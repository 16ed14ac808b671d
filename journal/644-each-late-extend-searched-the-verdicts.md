# Each refused `extend` searched all verdicts, and logged an acquittal

**How it showed.** 100 late calls of `extend` that waited for the same entry logged 100 acquittals of one loan. Any refused `extend` also searched the shard's verdicts, of which a client can make about 10,000.

**Cause.** As in [630](630-each-open-repeated-every-acquittal.md), whose flag covered only `Open`.

**Fix.** The leader keeps an index of the verdicts that it has not been asked to take back. A request takes its entries out of that, and searches the verdicts only if it found any. This replaces the flag.

**Test.** `worker_deaths::a_flood_of_late_extends_logs_one_acquittal`, with the mutant `acquittal-is-logged-for-each-request`. The model now objects whenever a leader logs one acquittal twice.

**Cost.** 16 bytes for each verdict on the leader, and up to twice that.
