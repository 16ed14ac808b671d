# Earlier clients, rolling restarts of workers and splits on slow disks are still open

Independent tests found all three. No fix was written, for these reasons.

**`a-split-ends-an-earlier-client-s-holds-in-all-shards`.** A library of `4c8de10f` should be refused when it connects. But its `Hello` differs from a later one only by `takes_diffs`, which is optional,
so that would also refuse every client of somebody's own that follows splits. The next client protocol can require a field. Until then, upgrade the libraries before shards may split.

**`one-rolling-restart-parks-harmless-jobs`.** A broker cannot tell a worker that SIGTERM has killed from one that its job has. So each library's pool would have to handle the signal, and close its client first.

**`a-split-on-slow-disks-stops-a-half`.** The child serves only after a checkpoint and an election, which are about twenty syncs in a row. It would have to start before its checkpoint is durable.
