# Status offered a vouch, and did not say that the node's folder was empty

**How it showed.** A tester of [978](978-a-waiting-empty-disk-confirmed-writes.md) booted a node without its volume while three of five were down. Its detail was the same as with the volume, and offered a vouch.
The guide allowed that vouch. The volume then returned, another node was rolled back, and 12 of 13 acknowledged messages were lost. `vouch-for-an-empty-witness` shows that.

**Cause.** Status named an empty folder only while the node waited for leaders, and not while it waited only for its witnesses.

**Fix.** Every offer of a vouch for a disk that has begun no run says that the folder is empty, and what the vouch gives up. A vouch remains the operator's word that the former disk will not return.

**Test.** `an_empty_disk_that_waits_only_for_its_witnesses_lets_no_write_be_confirmed`, with the mutant `empty-disk-offers-a-vouch-unwarned`.
