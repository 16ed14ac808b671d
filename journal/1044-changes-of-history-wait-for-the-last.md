# Changes of `history` waited for the last of them

**How it showed.** A tester of the recent fixes changed a topic's `history` once a second for 20 s, with 100,000 channels. The first call was answered after 21 s. Other topics did not wait.

**Cause.** Each change began the pass through the topic's channels anew, and [a call was answered only when no shard had a pass to make](920-a-shorter-history-was-answered-early.md).
So the bound of two rounds in [955](955-the-first-shards-took-every-turn.md) did not hold for this setting. A shard also finished one topic's pass before it began the next, so a small topic's call waited for a large one's.

**Fix.** A pass is no longer begun anew. It always splits for the present `history`, so at its end every channel keeps to the one with which it began, or to a later one. Another pass then follows if needed.
Once the end has been applied, the leader reports the version of the topics at the pass's start as having nothing left to split, beside its report of the present version. A call is answered when every shard has reported that of the call's version or a later one.
The second report is true in the first one's own terms, so no format changes. Passes of several topics take turns by the page.

| Option | Why not |
|---|---|
| Answer a call at once when its `history` has been replaced | Old messages could be read after its answer. |
| A version for each topic in the beats | It changes the protocol between nodes, and only shortens waits in which two topics' passes overlap. |

**Cost.** A change that comes during a pass waits for the rest of that pass, and then for its own. While a topic's `history` keeps changing, its calls also wait for other topics' passes that were due before.
A new leader begins again, as it did.

**Tests.** In `history`: `a_change_of_history_is_answered_while_more_keep_coming`, `a_pass_that_began_before_a_change_of_history_does_not_answer_it` and `a_change_of_a_small_topic_s_history_does_not_wait_for_a_large_one_s`,
with the mutants `history-answer-waits-for-later-changes`, `history-earlier-pass-answers` and `history-topics-take-no-turns`. The case `changes-of-history-wait-for-the-last` now passes.
