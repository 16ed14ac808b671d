# 2656. A blurred reading backed a drifted clock

**How it showed.** In seed 16430025 at `eba81fa4`, a back-off ended 470 ms late.

**Cause.** The leader's two clocks had drifted 600 ms ahead, and had been outvoted. One peer could not hear it, so that peer's readings were blurred by 1.4 s. The median of the three latest times was then the drifted clock's own.

**Fix.** A node with a sound clock already lets that limit its latest bound. One whose clock has drifted now does the same with the best reading of a right peer. The allowance for links that are slow one way stays.

**Wrong guess.** The first was a vote between only two clocks. Printing each vote showed three.

**Test.** `a_blurred_reading_does_not_let_a_drifted_clock_lengthen_spans`.
