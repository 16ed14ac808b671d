# A slow worker's attempt stayed counted after a failover

**How it showed.** In `slow-reconnect-across-failover` a living worker is cut off for 4 s, and the leader that took it for dead restarts. The attempt was never taken back.

**Cause.** The verdicts of [433](433-a-slow-worker-s-attempts.md) were only in that leader's memory.

**Fix.** Applying `Abandon` adds the verdict to the shard's summary, so every replica and every checkpoint has it. It goes when it is taken back or its session is forgotten.
`Acquit` names the lost loan's fencing token, and does nothing without that verdict, so two leaders cannot take one death back twice.

**Test.** `worker_deaths::a_slow_worker_s_attempt_is_taken_back_after_a_failover_or_a_restart_of_all_nodes`, with the mutant `death-verdict-is-not-replicated`.

**Cost.** The summary and `Acquit` have changed, in version 4 of both formats. A summary can grow by about 256 KiB, after which the older half of its verdicts is dropped.
