# Live readers of listed messages each fetched their own copy

**How it showed.** 51,200 live reads with `format=messages` and one message of 1 MB made other users' requests wait for 12 s (`many-readers`).

**Cause.** Each had a follow of its own, so 51 GB had to cross the one connection that serves all of the node's HTTP requests.

**Fix.** They share the channel's feed, as other live readers do, and the first to need a step lists it for all.

**Test.** `bounds::live_readers_of_listed_messages_share_one_follow`.

**Cost.** None.
