# A slow server clock refused a timely reply

**How it showed.** An independent test of turns and adapters found it. With a server 90 s behind, a wait of 60 s had timed out at once (`a-slow-server-clock-refuses-a-timely-reply`).

**Cause.** Each host added the span to its own clock.

**Fix.** Hosts pass the span, and the engine adds it to the time of [2424](2424-a-fast-server-clock-trimmed-new-turns.md).

**Test.** `test_a_server_s_wrong_clock_trims_nothing_and_ends_no_wait[-2]`.
