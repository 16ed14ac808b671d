# 2209. Aged cold messages filled a limit

**How it showed.** An independent test of cold history shortened a topic's `history`. A channel with 2 kB was then refused under a limit of 100 kB.

**Cause.** The part that is split off a stamp was measured on the disk alone, so cold messages left their bytes with the living part.

**Fix.** Whole extents count by their recorded sizes, and a part of one is read from the bucket.

**Tests.** `cold_messages_that_have_left_the_history_count_towards_no_limit` in the simulator, and the case `aged-cold-messages-fill-a-limit`.

**Cost.** Usually no request, since the search for the split has just cached that extent.
