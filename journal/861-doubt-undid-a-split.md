# 861. Doubt about the time undid a split

**How it showed.** A tester of the fix in [790](790-a-shorter-history-kept-old-messages.md) shortened `history` to 40 s after 0.4 s of doubt about the time. A message was held for 59.1 s
(`doubt-undoes-a-split`). The tester also saw by reading that a doubt of hours would be added again after any later small one, and that no test covered the allowance for doubt.

**Cause.** The leader split at a period's boundary and then added the doubt. That put the new stamp in the next period, where it was merged again.
The summary had only the widest doubt ever and the end of the last.

**Fix.** The leader searches for the first message that may have been sent in the next period, given the doubt, so the new stamp stays in its own. The case now gives 40.4 s.
The summary keeps up to eight doubts, each with its width and its end. Beyond eight, two become one that has the greater width and the later end, so nothing leaves early for that.
A doubt has no start, so it still delays messages from before it, by at most its own width.

**Cost.** The summary's field 26 is now a list.

**Tests.** `history::doubt_about_the_time_delays_a_split_stamp_by_no_more_than_itself`, `history::a_message_that_was_sent_in_doubt_does_not_leave_early_after_a_split`, and two of the summary.
The mutants are `history-doubt-undoes-a-split`, `history-split-ignores-doubt` and `history-old-doubt-is-added-again`.
The simulator's model now requires that a `Restamp` allow for the doubt in its messages' entries. The scripts of 790 had run without the model, and now have it.

**What remained.** Doubt that ended just before an entry was sealed was not logged. See [915](915-doubt-ended-before-the-seal.md).
