# A ready set grew without bound with the turns of follows that had ended

**How it showed.** One connection that did not read made follows, dropped them by opening the shard again, and took 400 MiB in 39 s (`stale-turns`).

**Cause.** A turn stays in the ready set until it is served, and none is served while the connection has no room. Attaching and detaching left turns behind in
the same way.

**Fix.** A connection is closed with `OVERLOADED` once it has 65,536 more turns than twice its holds, follows and pages. To remove the turns at each `Open`
instead would have missed the detaches, and let a client have a long queue searched again and again.

**Test.** `host::clients::tests::a_connection_is_closed_for_piling_up_stale_turns_and_not_for_live_ones`.

**Cost.** An honest client that is that far behind when most of its shards move away has to connect again.
