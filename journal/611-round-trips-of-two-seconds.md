# Open: round trips of two seconds stop shards

**How it showed.** Promise 11 sets no limit on the round trip, and the documents do (G3 in [the list](../tests/audit/PROMISES.md)). In `two-second-links` all three nodes are up,
and have been 2 s apart for 30 s. At c64e799, 7 of 36 sends were not acknowledged within 10 s, and status said that four of twelve shards had no leader. Nothing was lost.

**Cause.** The timers allow for a round trip of at most about 1.5 s ([335](335-timers-and-slow-majorities.md)), so leaders do not last. A send needs only one round trip, so a leader that stayed would be in time.

**Not fixed.** No system can keep the promise for every round trip. A failover takes several, so at 2 s only a cluster in which nothing else fails could keep it.

**Tried.** Nothing is delivered at 2 s, because a lease has ended before it is granted. With leases of up to 3 s, timers for 2.6 s and no handing back, three of four simulated
clusters then served within 10 s, and none did at 2.4 s. That was undone. It would lengthen the time for which a frozen virtual machine may push after a suspension, and nodes could still not
connect again, since a connection is given 1.9 s. Status names such shards ([592](592-status-over-very-slow-links.md)).
