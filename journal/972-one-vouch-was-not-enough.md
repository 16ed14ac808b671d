# One vouch did not release a node that had excused a witness

**How it showed.** A tester of the operator's tools stopped three nodes slowly, so that node 2 excused node 1, and started them without node 3. After a vouch for each, no shard served. A second vouch for node 2 helped.

**Cause.** A vouch ends an excuse if the excused witnesses answer and record, and the others do not. The vouch that begins a run comes before any witness has been told a mark, so none seemed to record.
The run then needed node 3's record.

**Fix.** Until its run has been recorded, a node that was vouched for looks again at each tick whether only the excused witnesses work, and then ends the excuse.

**Cost.** That vouch is also the operator's word that no earlier copy of the disk will be restored, as the second one was.

**Tests.** `one-vouch-is-not-enough` passes. `one_vouch_releases_a_node_that_starts_beside_the_witness_that_it_had_excused` has the mutant `vouch-before-a-run-keeps-the-excuse`.
