# Status offered a vouch for a node that had booted without its volume

**How it showed.** A tester of [970](970-a-boot-without-volumes-condemned-them.md) found it. One machine of three was missing, and another booted on an empty folder. That one was `waiting`, with the words of an intact disk.
The operator vouched for it, which condemned its volume, and the salvage lost 20 of 40 acknowledged messages.

**Cause.** Status named the empty folder only once the witnesses had answered. A vouch is advised just when they have not.

**Fix.** Such a node is `catching up` in both cases, and its detail offers no vouch. While its witnesses have not answered it still is no better a seat for a salvage than a waiting node, since it cannot begin a run.

**Cost.** None. A vouch for an empty disk is still accepted, since it is the way to give the former one up.

**Tests.** `status-offers-a-vouch-for-an-empty-disk` passes. `status_offers_no_vouch_for_an_empty_disk_whose_witness_is_down` has the mutant `empty-disk-invites-a-vouch`.
The simulation tests' `is_waiting` now knows such a node by its detail, so it is true in just the cases in which it was.
