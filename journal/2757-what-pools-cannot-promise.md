# What pools cannot promise, and what is only unfixed

The assumptions on workers and on a pool's order were checked by someone who did not write them. [2327](2327-a-death-parked-a-job-that-had-not-caused-it.md) has a second reading of 751 and 754, and this one agrees with it.

| Claim | Verdict |
|---|---|
| A slow reconnect or a SIGKILL can park a last attempt. | No fix. Until the worker is back, the leader sees what a poison message shows it, and it must park that. |
| Every loan of a dead worker is charged an attempt. | No fix. Runs that differ only in which loan was the poison look alike. |
| Last attempts wait for a worker. | No fix. Two that share one cannot be told apart by its death. |
| After a failover the order is approximate. | **Not an assumption.** A cursor could store when its pause or hold ended. `served_at` cannot hold that, since it is encoded as a distance below the last activity. No change of the record was tried, so it is a known issue again. |

Two known issues each need one documented promise to go. Neither was changed.

**`a-slow-poison-kills-more-than-four-servers`.** A last attempt has the only worker, and another channel waits. If that is let in after any fixed time, a poison that takes longer dies beside it.
To park it then would park a harmless job in the run where the newcomer is the poison, so it must kill again. If the newcomer is never let in, one long job starves the pool, for ever if it waits for that newcomer.
A longer time alone would pass the case, by making new turns wait that long, and a slower poison would fail it again.

**`the-tutorial-s-check-ends-no-poison-message`.** The check needs a run after a death that the turn had alone. Turns that have shared all their deaths with the poison have the same history as it has.
So either each of them makes its third attempt alone, where a wait of 5 s is promised, or a handler without the check gets a fifth run, where four deaths are promised.
