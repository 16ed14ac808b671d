# Reads over HTTP were refused without headroom

**How it showed.** The guarantees say that reads go on when the disks have room only for deletes. Every read over HTTP was refused then, so a conversation could not be saved before it was deleted.

**Cause.** Such a read is a `follow`, which [345](345-room-is-counted-when-it-is-promised.md) counted among the calls that write a record. A reader's follow does that only to renew a `ttl`.

**Fix.** Without headroom, a reader's follow logs no renewal. It is refused only if the channel turns out to have a `ttl`, since that stream would otherwise expire sooner than its reader was told.

**Test.** `index_room::without_headroom_a_follow_is_refused_only_if_it_would_have_to_renew_a_ttl` in the simulator.

**Cost.** None.
