# Stops at a limit on what is unread

An independent test of [2455](2455-a-full-conversation-refused-its-stop.md) found these.

**Repeated stops filled a topic** (`stops-pass-every-limit-on-unread`). Every stop had headroom, even one with no turn to end. Such a one now stores nothing, or only its key and without headroom. It requires the last position, so that it misses no turn that would have to be woken.
`test_stops_that_end_no_turn_keep_to_the_limit_on_what_is_unread` shows it.

**A long turn without a server refused its stop** (`a-long-turn-without-a-server-refuses-its-stop`), since its steps had used up the headroom. Now 16 stops or replies may follow the last record that has used it. They do not count as such, so the reserve cannot renew itself. One more flag in the log lets earlier entries keep their outcomes.
`effects::a_borrower_appends_without_limit_and_suspends_unless_a_message_has_come` shows it.
