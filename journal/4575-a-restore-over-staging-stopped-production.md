# A restore over staging stopped production

**Found by** an independent test, `a-restore-over-staging-stops-production`. A restore from production's archive named only a staging cluster, and all of production's nodes stopped for good within 10 s.

**Cause.** A plan succeeds every cluster of its archive, so that the archive has one order. The calls of [4568](4568-replaced-machines-went-on-serving.md) went to all of those.

**Fix.** The plan and each folder record the ids that the operator has named. Only their addresses are called, and the greeting names only them as replaced, so an address that has changed hands stops nobody.
Refusing a plan that succeeds an unnamed cluster was the other option. It would refuse a restore from a second archive, as the manual has it, in the middle of a disaster.

**Cost.** Nobody calls a named cluster whose addresses the archive does not know, or that cluster's own predecessors. As before 4568, an unnamed cluster of the archive stops if it calls the new one itself, which takes a shared address.

**Test.** `a_restored_cluster_calls_only_the_cluster_that_was_named`.
