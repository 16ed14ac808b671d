# 2656. A blurred reading backed a drifted clock

**How it showed.** In seed 16430025 at `eba81fa4`, a back-off ended 470 ms late.

**Cause.** The leader's two clocks had drifted 600 ms ahead, and had been outvoted. One peer could not hear it, so that peer's readings were blurred by 1.4 s. The median of the three latest times was then the drifted clock's own.

**Fix.** A node whose own clock has drifted knows that half of the others include a right one. So its latest bound goes by their lower median. With that change alone, the seed passes at that commit.

**What failed.** The first guess was a vote between only two clocks, but printing each vote showed three. The second try kept the allowance for slow links by the blurred reading, and the seed failed a second later.

**Test.** `a_blurred_reading_does_not_let_a_drifted_clock_lengthen_spans`.
