# 4500. A test's proxy waited for a connection to end

**Found by** two of four full runs, in which `cold_history_of_format_6_reads_back_before_and_after_an_erase_and_a_prune` had a command that did not end within 60 s ([4490](4490-the-round-beside-its-targets.md#two-late-failures)). An independent trace made it repeat, in 2 of 33 runs on two busy cores.

**Cause.** The proxy that backdates a bucket's listing read each answer until the server closed the connection. SeaweedFS 4.18 now and then keeps it open for two minutes after its answer. The product was not at fault.

**Fix.** The proxy ends a listing by its length, and passes every other answer on as it comes. The test's limits are unchanged. In the trace, 0 of 144 runs failed afterwards, and 0 of 28,600 listings hung where 8 of 25,900 had.
