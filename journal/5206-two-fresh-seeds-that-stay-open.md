# Two fresh seeds whose bugs stay open

No fix was tried for either.

**Seed 22550079: a read began 425 ms early.** Its leader's clock was 970 ms ahead, and all seven nodes were well. A leader whose clock is ahead dates in doubt by as much as a peer's bounds could hide, which it takes from that peer's round trip.
A peer that shares no shard echoes a heartbeat only once a second, and that passes for a round trip. So a clock that is up to a second ahead is never refuted. Nothing is left out.
Heartbeats say how long an echo was held, so the round trip could be exact. But such a peer's bounds come from its own near peers, whose links the leader does not see, and a narrower doubt could leave messages out.
`a_read_does_not_begin_early_beside_distant_peers_while_its_leader_s_clock_is_a_second_ahead` is expected to fail.

**Seed 1000012550099: an emptied node beside a cut link.** Two of seven nodes were down, and a third was empty and cut off from one of its shards' leader. It waited for that leader, and two nodes that needed it as a witness confirmed no writes.
That is the hang of [2042](2042-an-emptied-witness-and-a-cut-link.md), with the cut at the empty node itself. The row now says so.
