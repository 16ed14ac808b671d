# A restarted node was ready before it had caught up

**Found by** a reading of the deployment's caveats.

**How it showed.** `/readyz` passed as soon as a restarted node served. A disruption budget then let the next pod go, and their common shards waited until the first had caught up. Nothing could be lost.

**Cause.** Readiness asked only whether each replica was a voter. A shard that had been split off in the node's absence had no replica to ask.

**Fix.** After a start, each replica must once have applied what its leader had 3 s earlier, or lead, or have found no leader for 3 s. A child inherits that duty. It is asked only once,
since overload would otherwise take all nodes out of a balancer together.

**Test.** `a_node_that_returns_is_ready_only_once_it_has_caught_up_and_a_split_makes_no_other_unready`.

**Cost.** A restarted node is ready at least one heartbeat later.
