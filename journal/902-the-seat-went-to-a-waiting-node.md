# A salvage put the control group on a waiting node

**How it showed.** It was found by reading, as what [880](880-a-salvage-preferred-a-waiting-copy.md) had left. If that node's disk was then proved old, the control group's only copy went with it, and a second salvage was needed.

**Cause.** The seat went to the survivor with the newest description and the most replicas, whatever its state.

**Fix.** Of those with the newest description, one that is not waiting comes first. It cost nothing.

**Test.** `the_control_group_s_seat_goes_to_a_node_that_is_not_waiting`, with the mutant `salvage-seat-goes-to-a-waiting-node`.
