# 1052. The Claude store's `list_sessions` named a refused session

**How it showed.** [Entry 1022](1022-a-refused-session-was-continued.md) left it as a cost. The listing named a session that loaded as `None`.

**Cause.** It listed channels and read none of them.

**Fix.** It reads each transcript's last record, as `list_session_summaries` does, and leaves out those that hold only a refused run's notes. A transcript whose read is refused is still named.

**Test.** `test_a_refused_session_is_not_listed`.

**Cost.** One read for each session of the project, 32 at a time. `continue_conversation` pays that, and the SDK's listing, which calls both methods, now reads each last record twice.
