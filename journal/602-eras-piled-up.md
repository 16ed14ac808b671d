# 602. Eras piled up

**How it showed.** By reading, after [321](321-many-settings-stalled-every-shard.md). A topic's admin who made `idle` longer again and again, or replaced groups, grew every replica's memory and checkpoints without bound.

**Cause.** Each such change leaves an era, which a record that has missed it must still be walked through.

**Fix.** The control group's leader refuses those two kinds of change once any replica on its node has 500 eras of the topic. A shorter `idle`, the removal of a group and every other setting go on, and the
first two let eras be forgotten.

Merging eras was rejected. In one direction an expired channel comes back, on just those replicas that have not dropped it yet. In the other a channel ends early.

**Tests.** The two in `settings.rs` among the hostile tests, with the mutant `bounds-eras-pile-up`. `an_idle_that_gets_longer_and_longer_leaves_few_eras` was expected to fail. It now makes only the changes that are admitted.

**Cost.** A topic can have its groups replaced only 500 times without a moment in which it has none of the newer ones. To add a group and remove it again costs nothing. The limit is checked at each tick, so changes that are
under way then can pass it. No format has changed.
