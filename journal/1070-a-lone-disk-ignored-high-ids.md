# A lone old disk ignored members with high ids, and the news of its removal

**How it showed.** A tester of [1030](1030-a-lone-disk-overtook-its-cluster.md) found it, in `lone-disk-ignores-high-ids`. After two salvages the other members were nodes 2001 and 2002. Node 1 started from a copy
from when it was alone, and served on beside them. It denied 20 of 20 acknowledged messages. The same tester saw by reading that such a disk dropped every description, even one that had removed it.

**Cause.** A node drops all that comes from an id more than 1,024 above the last that it knows, to bound its state. That test came ahead of the proof of 1030, and of descriptions. The proof's own branch dropped descriptions too.

**Fix.** The proof and descriptions come first, since neither keeps state for the sender. A disk that has admitted nobody takes a description only if that has removed its node.

**Cost.** None known.

**Tests.** In `broker::forks::tests`: `a_member_with_any_id_proves_a_lone_disk_old`, `an_old_disk_takes_a_description_from_a_member_with_any_id` and `a_lone_disk_learns_that_it_has_been_removed`,
with the mutants `lone-disk-ignores-high-ids` and `lone-disk-ignores-its-removal`.
