# A boot without their volumes condemned two intact disks

**How it showed.** A tester of the operator's tools found it. Two of three machines booted once with empty folders, since their volumes were not mounted. No shard served. When the volumes
were back, both were set aside as old, and the salvage that was left lost 20 of 40 acknowledged messages.

**Cause.** An empty disk began a run as soon as its witnesses had answered. That run is above all of the node's former ones, so its record condemns the former disk. It gained nothing by that,
because a shard without a leader rebuilds nobody.

**Fix.** An empty disk begins its first run only once each of its shards has had a leader that a majority confirmed after this start. That majority cannot have included the former disk. A leader
tells a node that does not serve yet how long ago it was last confirmed, in the new field `Lead::majority_age_millis`. A vouch also ends the wait. So does the order for a salvage: an empty node that got the new control group before
its first run was found old, and lost the group (mutant `empty-seat-begins-no-run`).

**What lost.**
- To trust any leader. One whose followers both restart at once stays in office for a second.
- To trust a leader if all of the shard's nodes serve. A node that is being rebuilt serves, and has no vote.
- To show the node as `waiting`. Operators are told to vouch for those, and a salvage takes their disks for unproven. It is `catching up`, as it was before, with a detail that says why.

**Cost.** A rebuild begins a few beats later. One shard without a majority holds up the node's rebuild of all its shards, which have two copies meanwhile.

**Tests.** `returned-disks-are-discarded` passes. `two_disks_are_still_good_after_their_nodes_have_run_without_them` has the mutant `empty-disk-condemns-its-volume`, and
`a_leader_counts_only_if_a_majority_has_confirmed_it_since_this_start` has `empty-disk-trusts-a-stale-leader`.
`two_disks_are_still_good_after_their_nodes_have_restarted_at_once_without_them` leaves the third node running.

Two tests needed an empty disk to begin a run with no leader in reach. `an_empty_disk_that_began_a_run_under_the_founding_description_is_not_set_aside` now vouches for it, and the witness model,
which has no Raft, takes every shard for led.
