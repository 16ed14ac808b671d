# Readers kept a delete out

**How it showed.** With no headroom, a dozen clients that only inspected a channel had its delete refused with `OVERLOADED`.

**Cause.** After [345](345-room-is-counted-when-it-is-promised.md), a shard without headroom takes about seven calls in each heartbeat, and one with a little
headroom may take only one. Deletes and new sessions shared those with every read, and in the second case with every commit.

**Fix.** Deletes and an operator's changes have a share of their own, of 1 KiB in each heartbeat. So have new sessions, and so have reads. Each is used only once the common ration is spent.

**Tests.** `index_room::without_headroom_a_crowd_of_readers_does_not_keep_a_delete_out` in the simulator, `ration::tests`, and `reproductions/run delete-without-headroom`.

**Cost.** A full shard may take 3 KiB in each heartbeat beyond its ration. A flood of deletes still competes with the operator's, and a flood of new sessions with the operator's session.
