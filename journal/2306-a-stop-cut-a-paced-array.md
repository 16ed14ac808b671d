# A stop cut an append that waited for its quota

**Found by** an independent test of HTTP and quotas, as `stop-cuts-a-paced-array`.

**How it showed.** After SIGTERM, an array that needed 20 s of its quota was cut off with no answer and three of four parts stored.

**Cause.** A stopping server waits 9 s for its requests, and their waits for a rate did not heed the stop.

**Fix.** Such a wait ends at the stop, and the append goes with `Payer.skips_rates`, which only a node can set. Any other refusal is answered at once. Answering 504 would have been honest,
but the promise is that a stop fails no append, and an array without a producer cannot be repeated.

**Cost.** A subject gets for free the rate of what it had waiting at that node. Its stored bytes are still counted.

**Test.** `quotas::a_node_that_stops_finishes_an_array_that_waits_for_its_quota`.
