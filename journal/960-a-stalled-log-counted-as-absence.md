# A stalled log counted as a holder's absence

**How it showed.** The check of the promises found it, first as the unexplained failure of [732](732-the-check-after-the-last-fixes.md), whose checker was right. A leader committed nothing for 5 s.
A holder's connection broke meanwhile, and it was back after 20 ms. It got `DISPLACED`, and a worker got the message that it was handling.

**Cause.** The holder's `Open` waited for the log, and the leader counted that wait as absence. A reattach, or a retried attach, could wait in the same way.

**Fix.** One rule, `expects_holder`, now decides when a borrow over a fencing token is admitted. It is refused:

- while an `Open` of the holder's session waits, and for 3 s after that session was last bound or lost its connection;
- for 3 s after the leader announced itself, since clients look for it only then;
- while an attach or a reattach of that channel waits for the log, the disk or the fence;
- for 3 s after a reattach or a retry of that session was put off, and just after the leader was paused.

Waiting attaches are counted by channel. Counted by session, a busy client would keep a token that it had given up from the pool for ever.

**Cost.** Each attach updates a small map twice. A hold that a client does not bring back is lent 3 s after its return, and no longer 3 s after it left.
A dead worker's loans move as before, because the verdict clears their tokens.

**Tests.** `stall-displaces-a-holder` passes. `a_holder_keeps_its_channel_while_its_open_or_its_reattach_waits_for_a_stalled_log` has the mutants `pool-waiting-open-counts-as-absence` and
`pool-waiting-reattach-counts-as-absence`. `a_holder_keeps_its_channel_if_its_attach_was_in_a_stalled_log_when_it_reconnected` is the story of 732. The last of the four conditions has no test of its own.
