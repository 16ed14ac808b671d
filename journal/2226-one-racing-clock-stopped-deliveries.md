# 2226. One racing clock stopped deliveries

**How it showed.** An independent test of the fixes had one node's clock jump ahead every 100 ms, over round trips of 150 ms. Its shard delivered nothing.

**Cause.** Since [entry 2026](2026-corrected-clocks-ended-a-suspension-early.md), each jump ahead voided the leases that were on their way.

**Fix.** A jump voids nothing within 3 s of one that went back, or that the peers have not confirmed. That clock is wrong, and so says nothing of a suspended machine.

**Tests.** `leaps::a_leader_delivers_although_its_clock_keeps_jumping`, and the case `one-racing-clock-stops-deliveries`.

**Cost.** A machine that is suspended within 3 s of a false jump may use the rest of its lease.
