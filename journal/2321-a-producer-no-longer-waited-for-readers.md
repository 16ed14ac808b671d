# A producer no longer waited for its readers

**Found by** a review of [2302](2302-quotas-charged-what-stored-nothing.md), whose fix caused it.

**How it showed.** A producer's array got 429 at once at a limit on unread messages, where it used to wait for 10 s. The stock producer does not repeat such a request.

**Cause.** The HTTP server went by the list of transient refusals alone, which leaves out a topic's limits.

**Fix.** It waits for `LIMIT_REACHED` again, and asks every 100 ms as before.

**Test.** `quotas::a_producer_s_array_waits_for_its_readers_to_make_room`.
