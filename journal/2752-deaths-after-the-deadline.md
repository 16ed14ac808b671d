# Deaths after a loan's deadline were not counted

**Found by** an independent test of pools (`an-overrun-poison-is-never-parked`), and left open by [950](950-a-relay-hid-a-vanished-worker.md) for machines that vanish.

**Cause.** The leader forgot a loan at its recall. So a job was never charged if it killed its worker later, or if the evidence came later: after a probe that a short deadline left no time for, or never, behind a proxy.

**Fix.** The leader remembers a recalled loan until its client detaches it, which the libraries now do when the handler lets go. `Open` says that they do, or a client of `a6452b6b` would be charged for old overruns when it closed.
The new command `Blame` counts a death against such a loan if the connection closes, if a probe fails within 3 s of the recall, or after a minute of silence. The last two are doubtful, and are taken back when the worker returns.

Counting is not enough. The channel has been lent again by then, so every death comes a loan too late, and five workers die where four are promised.
So after one late death the pools wait for that message's overrun loans to end. A late death never turns a running loan into a last attempt, and a last attempt stays alone in its client after its recall.

| Option | Why not |
|---|---|
| Count every overrun | A slow job would be parked with no death. |
| Have the client report that it still runs the loan | A handler that is exhausting memory often blocks its library. |
| Always wait for an overrun loan to end | A frozen worker's channels must be lent again at the deadline. |

**What is left.** Before its first death, a message is lent again at each deadline, as a frozen worker's must be. One that needs many deadlines to kill has reached that many workers by then.

**Tests.** In `worker_deaths`: `a_message_that_kills_its_workers_after_their_deadlines_is_parked`, `a_death_counts_against_an_overrun_loan_only_until_its_handler_lets_go`, `a_last_attempt_that_has_overrun_is_not_parked_for_a_later_loan_s_death`,
`a_worker_that_vanishes_during_a_very_short_loan_costs_an_attempt` and `a_minute_of_silence_counts_against_an_overrun_loan_until_its_worker_is_back`. No test has a real proxy, or a relay in the middle of a frame.
The first version counted an overrun during the leader's own pause, which an existing test showed.

**Cost.** One more call for each overrun, one field and one command. A handler that blocks its process for over a minute and past its deadline has an attempt counted until it is back.
