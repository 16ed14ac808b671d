# Damage got the older data of an irreplaceable disk deleted

**How it showed.** A tester of the operator's tools found it by reading. A disk that has served alone is marked `irreplaceable` ([908](908-the-restore-of-a-single-node.md)). If it was then found damaged, its index and older segments
were set aside without the mark, and deleted after the repair.

**Cause.** Only the move of a whole disk took the mark along.

**Fix.** The place gets a mark of its own before anything is moved there. The folder keeps its mark, for the recent log.

**Cost.** An operator must delete such a place.

**Test.** `folder::checkpoints_of_an_irreplaceable_disk_are_kept_when_they_are_set_aside`, with the mutant `irreplaceable-checkpoints-are-deleted`.
