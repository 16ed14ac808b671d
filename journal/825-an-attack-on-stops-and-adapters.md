# An attack on the fixes to stops and adapters

This tested the fixes of journal 760 to 764, 766 and 767 with three nodes as processes, at commit 404661e4. Each find was also tried at d143c8d, before those fixes.

| Find | Cause | At d143c8d |
|---|---|---|
| A stop without an `id` had not returned after 12 s, and its turn ran on. The conversation got 200 messages a second, over a round trip of 10 ms. Both clients did this. | Since [760](760-a-skip-during-a-stop.md), the stop requires the last position, and tries again without a bound. | It took 0.05 s. |
| A store refused a new Claude session under the id of one that had expired, although its `load` had given none. | Since [766](766-a-session-s-tail-passed-for-the-whole.md), only the store's own `delete` forgets a life. | It was stored. |
| A parked turn that was interrupted during an operator's suspension of 2 s stayed parked afterwards. The call was ok in both clients. | The sender gives up silently on `SUSPENDED_BY_OPERATOR`. | The same |
| A started turn stayed `running` after an operator had skipped both its message and its `start`. | Nothing is unread, so no worker comes, and readers infer a skip only for queued turns. | The same |

## What held

- In 1,317 conversations, 5,014 skips raced with 2,634 stops and interruptions, while nodes were killed and frozen. Senders and workers ran in both languages.
  No final status changed, no accepted message was lost, and no turn ran without a `start`. Two turns stayed `running`, which is the last find above.
- Up to 12 clients stopped one parked or postponed turn at once, 220 times, of which 132 had nodes being killed. Every call was ok, and no conversation stayed paused.
  The next turn's handler ran twice in 11 of them, which fits the late lease that [761](761-a-late-stop-resumed-the-next-turn.md) gives as a cost.
- A backlog of 100 MB in 500 turns was answered under all three limits on what is unread, while each node was restarted and groups came and went.
- Resumable streams stayed whole through seven kinds of outage of 5 to 8 s, with an `abandonAfter` of 2 s and of 10 s. A killed writer was still abandoned in time.
- A read since a time was right at the edges of a millisecond, in three time zones, and for the earliest and latest `datetime`.
- `interrupt-before-an-outage` and `resumed-session-expires` passed. A2A was tried only with its own tests.

## Changed tests

| Change | Verdict |
|---|---|
| `test_a_turn_that_is_skipped_during_its_stop_has_one_final_status` is no longer expected to fail, and also interrupts. | Stricter |
| The simulator's model and its hostile calls have `expected_unread`, as does the round trip of an append. | As strict. The model has its own rule. |
| The pinned formats have the new fields, and two records have one more zero byte. | As strict |
| `turns-use-up-their-headroom` has left the expected failures, unchanged. | Stricter |
| `calls.test.ts`, `http_holds.rs`, the story `holds` and the model expect that a holder's `resume` of a parked message is refused. | As strict, for [the new rule](755-a-holder-ended-a-parking.md). The first three go on to an operator's `resume`. |
