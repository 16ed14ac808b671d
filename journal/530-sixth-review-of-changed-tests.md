# 530. The sixth review of changed tests, and a reading of the last fixes

Somebody who wrote none of these changes read them at `b757f89`. **Nothing was built or run for this review.**

## Changed tests and checkers

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Seed 16000029 may fail ([439](439-a-late-suspension-between-two-clocks.md)) | No. The bug is real and open. | For the other 99 seeds. That one may have one wrong resume time, early or late, and may also pass. The script beside it must fail. |
| `NOTHING_UNREAD` for a late `fail`, in the checker, the model and `skips::` ([521](521-two-answers-to-a-fail-after-a-delete.md)) | No. The answer has changed. | The model and the script still ask for one exact code. The checker excuses only a holder that has taken nothing since a possible delete, and a story tests that bound. |
| `is_late_fail` in `reproductions/harness/checker.py` | It was, until 521. | **No.** The recorder can no longer get `WRONG_POSITION` for a `fail`, so the allowance would only hide a return of that bug. It should go. |
| The recorder waits before it looks for displaced holders that were not told | Yes. It could look just after the attach. | Yes. It waits for at most its usual 3 s, and the promise names no shorter time. |
| TLS, tokens and the number of nodes in the reproductions' harness | No. | Yes. The defaults are unchanged, and so is every earlier case but for one preamble. |
| The plant `lose_loan` ([463](463-the-audit-planted-a-violation-that-was-none.md)) | Yes. It could plant a lawful loss. | Yes. The rule is unchanged. |
| A repair without room ([480](480-set-aside-data-beside-one-copy.md)) | Yes. It required deleting what could be the only good copy. | Yes. Its disk and backlog are the same, and a new test keeps the dead node. |
| Two tests end a lease without `delete` ([500](500-the-attack-on-limits-and-clocks.md)) | Yes. They required the bug. | Yes. They assert the same counts, and a new test keeps a lease through deletes. |
| Slices of 10,000 items ([411](411-frames-that-stalled-a-node.md)) | No. The constant has changed. | The unit test is. **`bounds::frames_that_are_postponed_…` is not:** its 10,000 sends now fit in one slice, so it needs more. |
| Version 2 of the client protocol | No. | Yes, since a version on each side is still refused. But a client of version 1 would still be right, and [the rules](../docs/internals/versions.md#changing-a-format) say to keep speaking it. |

Afterwards `is_late_fail` was removed, and the test of postponed frames got 12,000 sends. Version 1 of the client protocol stays refused. Clients of two different
protocols have used that number, and the earlier ones keep neither the order of pipelined sends nor isolated loans.

## Fixes that were only read

These are 460 to 462, 470 to 472, 480, 481, 490 to 493, 500, 510 to 512 and 521. Reading found no lost data and no wrong answer, apart from one narrow gap in 480:
data that was set aside in another cluster is still deleted if it has no note and its identity is damaged or unreadable.

| Suspicion | Why it does not hold |
|---|---|
| 471: a later send overtakes a refusal that waits | It gets `EARLIER_SEND_REFUSED`, which the protocol lets arrive first. |
| 490: a thread that waits for the engine keeps the node from stopping | Dropping the engine's receiver drops the queued results, which wakes that thread. |
| 491: a dropped read skips messages, or gives an empty answer | No position moves, and the hold or follow takes another turn. |
| 512: a stream is read without its `ttl` being renewed | The record is checked behind the log, before any answer. |
