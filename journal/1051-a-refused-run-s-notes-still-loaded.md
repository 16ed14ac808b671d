# 1051. A refused Claude run's notes still loaded, after a long answer or a kill

**How it showed.** A tester of the clients resumed a deleted session with version 0.2.205 of the SDK, and had the model answer with 40 kB. `continue_conversation` then failed with "No conversation found" (`a-refused-session-still-loads`).

**Cause.** [Entry 1022](1022-a-refused-session-was-continued.md) knew a refused run by its note of the last prompt. After a long answer the CLI puts that note into the refused batch, and a run that is killed never writes it.

**Fix.** A store that refuses a message for a main transcript which has none first appends a record that says so. Later records repeat the mark until the first message, and a marked transcript loads as `None`.
A store that has seen the transcript go while it was using it takes no notes either, so it writes no mark. The last prompt still counts, since a run without a prompt has nothing refused.

To count `cost-state` too would mend only this run, and would depend on one more habit of the CLI.

**Test.** `test_no_note_of_a_refused_run_passes_for_a_session`, for both ways. The case now passes, and so does its run with the real SDK.

**Cost.** One more append at a session's first refusal, and a small channel that stays until it expires or is deleted. If that append fails, the caller gets its error in place of the refusal.
