# Offers that were never answered

**How it showed.** In `unanswered-offers`, a worker uploaded 36 MB over a slow link while a job arrived. Afterwards it was idle, and was lent no job in 30 s.

**Cause.** The worker's answer to the offer waited behind the upload, and was withdrawn unsent at the client's timeout. The shard went on waiting for it.

**Fix.** In Python and TypeScript that answer is now sent however late it is. A loan that is granted after the timeout is given back, and offered afresh.
Rust's answer never had a deadline.

**Tests.** "An offer is answered however long the socket is full", in both clients' tests of holds. The fix costs nothing.
