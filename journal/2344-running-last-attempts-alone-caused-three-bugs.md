# Running last attempts alone caused three bugs

**Found by** an independent test of [2327](2327-a-death-parked-a-job-that-had-not-caused-it.md), which caused them all.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `an-overrun-poison-parks-a-bystander` | A client whose handler had lost its loan passed for empty. | A loan is company until it is let go of. One of the same channel is not, or its death would never count. | `a_handler_whose_loan_has_overrun_is_company_for_another_channel_s_last_attempt` |
| `a-last-attempt-starves-beside-long-loans` | No client could drain, since its loans waited for the last attempt. | After a minute, which doubles with each death, it begins as shared. | `a_last_attempt_that_has_long_waited_for_another_loan_begins_beside_it_and_is_not_parked` |
| `last-attempts-queue-for-one-worker` | The client that ran a last attempt stayed the one that was asked to drain. | It says so, and another is asked. | `a_worker_that_runs_a_last_attempt_keeps_no_other_from_draining` |

Its fourth find, `one-broken-response-stalls-other-turns`, is the fault of the first version in [2328](2328-an-earlier-death-let-a-poison-message-fail-others.md).

**Cost.** Where every worker always has a job of over a minute, a poison message kills one more worker for each doubling of that time.

**Still open,** from the same test:

- `a-slow-poison-kills-more-than-four-servers` is the cost that 2327 names. So is the older `turn-behind-balancer`, which passed in one run of two. When all three servers have answers of 90 s, the poison is not parked within its 50 s.
  Parking it in time would take a death beside other turns, or restarting those. The case is unchanged.
- `a-rolling-restart-parks-jobs-of-a-quiet-pool`: a job that is alone in its third dead worker looks just like poison. Only a library that catches SIGTERM could tell, and that was not tried.
- `an-overrun-poison-is-never-parked`, which `a6452b6b` has too. The leader would have to count a death against a loan that has ended, while another worker has the channel. That was not tried.
