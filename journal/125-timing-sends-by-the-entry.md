# Sends are timed by the entry, and the engine is asked for its figures

## The problem

The node had counters and no latencies. Broker CPU per message is one of the numbers that matter, so histograms must not add to it.

## Options

- **A clock and a shared histogram for each message,** as `prometheus-client` offers. Not built: the core has no clock, and it would
  have to keep a time beside every send in flight.
- **By the entry.** A send is proposed in the turn in which it is read, and answered in the turn in which its entry is applied. So one
  record, weighted by the entry's sends, says the same. In a profile of a node's engine under `dense-console` at half scale
  (`dev` build, 10 s), `Timing::record` and `Stopwatch::applied` had 26 of 24,403 samples, or 0.1%.

## The choice

By the entry, in fixed buckets that are part of `NodeStatus`, so that Prometheus and the console add up the same figures. Syncs are timed on
the log's thread: from the engine, a long turn would pass for a slow disk.

Pushes from disk have a histogram of their own. A message that waited an hour for a holder would otherwise be the p99 of delivery.

What it can't see: the network, a send's wait in the socket, the rest of the turn that answers it, and a failover. In that run, on a machine
that was busy with other work, one second's p50 here was 5.9 ms while the generator's p50 to delivery was 13.4 ms. The docs say so.

`/metrics` and the probes don't reach their node through a connection, which the limit on connections could refuse. They raise a flag, and
the engine leaves its status at its next housekeeping. So a scrape takes up to 250 ms, and any number of them cost four statuses a second.
