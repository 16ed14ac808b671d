# 4380. A recount hid the channels from status

**Problem.** Just after a restore, status once counted no channels in a topic whose listing had three (4295).

**Cause.** A restored shard's leader logs a gap, as after a reboot of all machines. A gap puts every span off, so it begins a recount, and a recount began from nothing.
It takes two ticks even for three channels. Status did set `is_incomplete`, but only the console showed that, and the gauges fell to zero without a sign.
A simulation that looks at status all through a reboot shows it in every run. The test of restores was right.

**Choice.** The limits already kept the last count with all changes since, so status now tells those channels and bytes.
The other figures have no such memory, and keeping one would add to the replicated state. The gauge `runnel_recounting` says when they may be too low.
After a split the kept count is a guess, or 0 for few channels, and that gauge says so too.

**A wrong guess.** The workers' shards and the time at which status counts were suspected first.
