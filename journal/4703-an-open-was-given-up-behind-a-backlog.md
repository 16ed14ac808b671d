# An `Open` was given up behind a backlog

**Found by** an independent test. While a client read a backlog at 3 Mbit/s, its calls to the node's other shards all ended as `UNAVAILABLE`.

**Cause and fix.** Each `Opened` came just after the client had given its `Open` up, after 3 s. That patience now doubles each time, up to 48 s, until the shard is open.

**Cost.** A node that answers pings and no `Open` is left later, the second time. News of a leader still ends the wait at once. **Test.** `an_open_that_has_been_given_up_is_awaited_for_longer_the_next_time`.
