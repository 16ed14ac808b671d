# A plan under a slow clock gave out lower fencing tokens

**How it showed.** An independent test of restores found it, with the case `a-restore-gives-out-lower-fencing-tokens`. After a salvage that no backup had seen, tokens went back by 3.6e9.

**Cause.** Only the planning machine's clock ordered a restore after what the archive does not know.

**Fix.** A restored shard begins another generation at its first entry, by that entry's time, if that is above the plan's. So the numbers rest on most nodes' clocks, as a salvage's do.
A plan under a fast clock had the opposite fault: each salvage then adds 2^40, and so did the next plan. A plan that sees numbers ahead of their time now leaves room for four such salvages.
It sees none if the clocks have since passed the fast plan, and no backup was taken before they did.

Three others lost. A margin of days in every plan would keep later salvages from being numbered by the clock. A term from each candidate's own clock lets one fast node decide.
A plan that uses no clock gives two restores the same numbers whenever the backup's time is ahead of the clocks.

**Cost.** One field in the summary. A shard's generation is no longer the description's version.

**Test.** `restores::lives_and_fencing_tokens_rise_whatever_the_clock_of_the_machine_that_plans`.
