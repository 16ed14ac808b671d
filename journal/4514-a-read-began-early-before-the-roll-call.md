# 4514. A read began early just after its leader's clock was set

**Found by** seed 61000022448077 ([4440](4440-the-last-check.md#two-reads-that-begin-early)).

**Cause.** When a leader's clock leaps ahead, its messages are dated in doubt until most nodes have said that theirs did not. A read since a time that came in that half second began early.

**Fix.** Such a read waits until the doubt is refuted, for at most 1.5 s after the leap. No rule of the clock changes.

**Test.** `a_read_does_not_begin_early_just_after_its_leader_s_clock_was_set` was an expected failure.

**Left.** The other early read of that entry. A doubt begins at the last word that a peer is known to have given, and after a cut or a death that is earlier than the leap. Nothing can tell when the peer's clock was set in between.
Seed 23000003 showed it once on the way: all clocks leapt 335 ms after a send, during a cut that had begun 345 ms before it.
