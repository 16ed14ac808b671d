# Behind two relays, a death in a frame needed a token that had expired

**How it showed.** The fix of [564](564-a-death-in-the-middle-of-a-frame.md) left it open, and the attack of [646](646-a-second-attack-on-verdicts.md) found it again. A worker behind two relays died in the middle of a frame,
and no attempt was counted.

**Cause.** The first relay's report repeats the connection's `Hello`. The second relay checked that token, which the client had long since replaced.

**Fix.** A second relay remembers the target and `relay_id` of each connection that it carries. It passes on one report for each, without a token, and closes any other report's connection without dialling.
So a stranger gains what it had at the target: one guess at 64 random bits for each connection.

**Tests.** `relays::a_second_relay_passes_on_a_death_in_a_frame_although_the_token_has_expired` and `a_stranger_s_report_makes_no_relay_dial`, with the mutants `death-report-*`.

**Cost.** 16 bytes for each connection on a second relay. A report can no longer pass through a node other than the connection's own second relay.
