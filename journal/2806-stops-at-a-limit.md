# Stops at a limit on what is unread

An independent test of [2455](2455-a-full-conversation-refused-its-stop.md) found these.

**Repeated stops filled a topic** (`stops-pass-every-limit-on-unread`). Every stop had headroom, even one with no turn to end. Such a one now stores nothing, or only its key and without headroom. It requires the last position, so that it misses no turn that would have to be woken.
`test_stops_that_end_no_turn_keep_to_the_limit_on_what_is_unread` shows it.
