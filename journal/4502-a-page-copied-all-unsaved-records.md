# 4502. Each page of a listing copied all unsaved records

**Found by** an independent test. With 300 clients that listed, nodes of 4 GiB passed their memory. A token that could only read an empty prefix cut another subject's load from 32,000 to 6,700 sends a second.

**Cause.** The table keeps its unsaved slots in the order of their changes. So each page went through all of them, and copied all that had its prefix, although it has at most 256. A pool's sweep and a restamp began with the same copy.

**Invariant.** A page's time and memory follow its limit, and not its shard's traffic.

| Option | Why not, or what it costs |
|---|---|
| Keep only the lowest names in a heap | It bounds the memory, but each page still scans. By estimate 9,000 clients would then wait over 10 s for each other, unless subjects took turns in yet another queue. |
| Keep the unsaved slots in a tree | Every first change of a channel would pay for it, also in shards that nobody lists. |
| Sort all at the first page | By estimate it stalls a worker for 15 ms and more after each checkpoint. |
| **Sorted runs of 4,096, one more for each page** | Nothing is paid until somebody lists. A page orders at most one run, and merges the runs with a heap. |

A page now copies at most its limit, and looks at no more than 4,096 records. Where the copy stops short, the page ends. The waiting pages of a shard share 1 MiB, and get shorter beyond that, down to 4 KiB. Their work counts towards the step's bound on copying.
Sweeps use the same pages, so `Sweep::begin` copies nothing.

**Cost.** While many listings wait, a listing of channels that have just changed takes more pages.

**Tests.** `pages_get_shorter_while_many_listings_wait_and_leave_out_no_unsaved_channel` and `a_page_of_ordered_slots_looks_at_few_others`. Both cases pass, on a debug build and at a load of about 40 on 32 cores:

| Case | Before | After |
|---|---|---|
| `listings-copy-all-unsaved-records` | Over 4 GiB, 55 to 113 elections | 1,029 MiB, no election |
| `listings-of-an-empty-prefix-stall-a-busy-cluster` | 6,700 sends a second, waits of 3.3 s | 31,000, and 0.03 s |
