# A step of reclaiming held up a stop

**Found by** an independent test of background work: `reclaiming-holds-up-a-stop`.

**Cause.** The engine joins its disk's threads, and those look for the stop only between steps. A step can take minutes, and a read or a sync can hang. A failed sync waited in the same way.

**Fix.** A thread of its own ends the process 2 s after the engine, once the last HTTP requests are over, and in any case 25.5 s after the signal. The store is made for being killed.
Checks inside each long step would not have covered a call that hangs.

**Test.** `stopping::a_node_stops_although_a_thread_of_its_disk_never_ends`.

**Cost.** The interrupted step is done again after the start.
