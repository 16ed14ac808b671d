# A death that `resume` had cleared was taken back from later ones

**How it showed.** A slow worker was taken for dead, an operator resumed the channel, and the message then killed other workers. When the slow one came back, one of those real deaths was taken back.
With [640](640-a-cut-parked-a-turn.md) that would have ended the parking.

**Cause.** A verdict names its message, and `resume` clears the count without moving to another.

**Fix.** Applying a `resume` that clears deaths drops their verdicts.

**Test.** `worker_deaths::a_death_that_a_resume_has_cleared_is_not_taken_back_from_later_ones`, with the mutant `acquittal-outlasts-a-resume`.

**Cost.** Such a `resume` searches the shard's verdicts, of which there are 256 KiB at most.
