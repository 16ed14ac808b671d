# The console's counts fell in a split

**How it showed.** A test of the console in a real browser found it. With 300,000 channels they fell by thousands for 3 to 5 s, under "Healthy".

**Cause.** Each half counts its channels again, and the console dropped the flag that says so.

**Fix.** The counts are marked as incomplete then, and while a shard has no leader. In four splits of that cluster, every count below 300,000 was marked.

**Test.** `test_counts_that_leave_something_out_say_so`.
