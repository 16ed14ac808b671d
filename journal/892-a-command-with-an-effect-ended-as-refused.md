# A command that had had an effect ended as refused

**How it showed.** A tester of the operator's tools gave `send --lines` three lines for a channel with room for two, in `misleading-exit-statuses`. It ended with status 3, which says that nothing happened.
A script that repeats the command then stores two lines twice. By reading, `channel delete --end-leases` did the same.

**Cause.** These commands make several calls, and the status spoke only for the last.

**Fix.** A refusal that follows an effect ends the command with status 1, and says what has been done. It cost nothing.

**Test.** `send_ends_as_refused_only_if_it_has_stored_no_line`, with the mutant `cli-refused-after-an-effect`. The deletion has `a_deletion_that_cannot_end_a_lease_ends_as_refused_only_if_it_has_deleted_nothing`, with `cli-deletion-refused-after-an-effect`.
