# A log that nobody read froze the node

**How it showed.** When the reader of standard error stopped, a node froze at its next line of log, and ignored SIGTERM (`blocked-log-pipe`).

**Cause.** Every thread wrote its lines itself, the engine too.

**Fix.** One thread writes. Whoever logs waits up to 5 ms for it, and not at all if it is behind already. Beyond 4 MiB, lines are dropped, and the log later
says how many. A fatal error and a panic go the same way and wait 2 s at most, so the process ends in any case.

**Test.** `bounds::a_node_whose_log_nobody_reads_serves_and_stops`.

**Cost.** One more thread. A node that is killed while its log's reader is behind loses the queued lines.
