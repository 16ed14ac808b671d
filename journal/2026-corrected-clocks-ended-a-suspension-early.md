# Corrected clocks and resumed machines ended a suspension early

**Found by** an independent test of clocks: `corrected-clocks-end-a-suspension-early`. The resumed machine was a caveat of the documents.

**Cause.** Nodes that started with fast clocks take the correction for a leap, and the log's time stays ahead for ten minutes and more. A resume time was compared with that time.
And a lease went by the monotonic clock alone, which stands still in a suspended virtual machine.

**Fix.** Nobody can tell a correction from a false leap, so a suspension waits for both times. Each node knows how far most wall clocks are behind their bounds, and the leader adds that, and the log's own lead,
to the resume time. A wall clock that jumps ahead voids every lease that the node has or has asked for.

**Still open.** A suspension that was made before the correction keeps its end on the log's clock. To stop that clock would freeze leases and back-offs for as long as a false leap is wide.
A second clock for suspensions would have to be part of every record's settling. Nor can a machine notice a suspension that both of its clocks hide, short of asking a majority before each push.

**Tests.** `leaps::a_suspension_until_a_time_does_not_end_early_after_clocks_have_been_set_right` and `leader_lease::a_leader_whose_monotonic_clock_has_stood_still_does_not_use_the_rest_of_its_lease`.

**Cost.** A suspension until a time that is made during a false leap back ends late by that leap. So does a long one after a true correction, once the log has fallen back: `corrected-clocks-end-a-long-suspension-late`. A jump ahead delays deliveries for a round trip.
