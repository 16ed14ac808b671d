# Two kinds of company went unnoticed

**Found by** an independent test of the mends in [2344](2344-running-last-attempts-alone-caused-three-bugs.md) and [2328](2328-an-earlier-death-let-a-poison-message-fail-others.md), which had let them back in.

**Causes.** A loan of another topic or group passed for the last attempt's own if its channel had the same name (`a-namesake-s-poison-parks-a-bystander`).
And a poison message whose handler answered 500 before it died did not count as failing together with the others (`a-poison-that-answers-500-parks-a-bystander`).

**Fix.** Only the same member's loan of that name is no company. A turn that ends as `failed` counts as failing together.
The wait for that news was 1 s, and the test failed in one run of 13, probably because storing the end took longer. It is now 15 s, so a broken turn on a busy server is parked that much later.

**Tests.** `a_handler_whose_loan_has_overrun_is_company_for_another_channel_s_last_attempt` and `test_a_handler_s_death_parks_no_last_attempt_that_ran_beside_a_first`.

**Still open.** `a-few-broken-responses-stall-other-turns`, which 2328 caused: `runnel turns serve` goes on borrowing while it drains. It should decline offers then, as a pool's drain does.
A message that completes and only then kills its separate handler is not noticed either (`a-poison-that-completes-parks-a-bystander`), as in `a6452b6b`. Once a drain stalls nobody, every shared last attempt can be excused again.
The wait for another turn's failure also holds up a stop (`an-interrupt-waits-behind-a-failed-last-attempt`). It should end when the turn is stopped.
