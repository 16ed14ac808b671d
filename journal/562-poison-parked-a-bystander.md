# Several poison messages parked a harmless job

**How it showed.** In `poison-parks-a-bystander` a job of 6 s shared two workers with a new poison message each second, and was parked after four deaths.

**Cause.** An isolated loan was kept apart only from other isolated ones. A new poison message is an ordinary loan, and killed the worker of the job's last attempt.

**Fix.** A client with a last attempt takes no new loan. It also begins that attempt no sooner than 1 s after its latest other borrow, since a new worker gets all its offers at once.
An ordinary channel that no other worker has taken for 5 s ends this, or one long job would stop a small pool.

| Option | Why not |
|---|---|
| Only the death of a worker with no other loan may park | A busy server always has other loans, so a poison message would kill without limit. |
| The worker gives its other loans back | Up to 256 answers would restart for each last attempt. |
| No end to putting off ordinary channels | With one worker, that is the starvation of [434](434-isolated-channels-in-the-way.md) again. |

**What is left.** A bystander is still parked if the poison was overdue, or was there first and takes over 1 s to kill. `a_poison_message_that_no_other_worker_takes_parks_no_bystander` shows the first.
The broker cannot tell that death from one that the last attempt caused, and has to park the latter.

**Tests.** `worker_deaths::a_stream_of_poison_messages_parks_no_bystander` and `a_last_attempt_waits_until_the_latest_loan_has_had_a_second_to_kill_its_worker`, with the mutants `last-attempt-*`.

**Cost.** If every worker has a last attempt, a new channel waits 5 s. Up to five workers take nothing for up to 1 s while a last attempt is on offer.
