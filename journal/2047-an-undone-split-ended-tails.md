# A salvage that undid a split ended tails

**Found by** an independent test of salvages: `an-undone-split-ends-tails`.

**How it showed.** Tails of the upper half ended with `SESSION_FORGOTTEN`, although nothing that they had read was undone.

**Cause.** The libraries' core ended every call of a shard that had gone, even those that change nothing.

**Fix.** Reads, follows and inspections go to the shard that now has their channel.

**Test.** `a_follow_goes_on_at_the_parent_when_a_salvage_has_undone_the_split`.
