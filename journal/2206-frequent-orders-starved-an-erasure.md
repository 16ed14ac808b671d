# 2206. Frequent orders starved an erasure

**How it showed.** An independent test of the core ordered an erasure more often than once a second. After 45 s none had begun.

**Cause.** Each order moves `erase_before` a second into the future, where nodes ignored it. Orders a little further apart could restart a pass in its first stage, or outrun the replicas.

**Fix.** A node keeps to the request that it has, until a pass has dealt with it, and only then takes the newest. Leaders log the time every second while a request is pending. Nothing stored changes.

**Tests.** `erasure::frequent_requests_do_not_keep_the_first_from_being_met` in the simulator, at three rates, and the case `frequent-orders-starve-an-erasure`.

**Cost.** A request that comes during a pass waits for that pass and then for its own.
