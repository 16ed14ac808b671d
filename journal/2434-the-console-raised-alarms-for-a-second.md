# The console raised alarms for a second

**How it showed.** A test of the console in a real browser found it. A restart showed "cut off from other nodes" with advice to vouch, and splits showed "being rebuilt".

**Cause.** One survey cannot tell a node that has just started, or a replica that is just being made, from one in trouble.

**Fix.** A problem with only those causes is shown once it has lasted 3 s. Until then the console says "Checking". `cluster status` takes one survey, and still reports them at once.

**Test.** `a_cut_is_shown_once_it_has_lasted_and_damage_at_once`.
