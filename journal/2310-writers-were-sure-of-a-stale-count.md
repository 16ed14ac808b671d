# Writers were sure of a stale count

**Found by** an independent test of the client libraries, as `a-closed-blocking-client-s-writer-miscounts` and `an-interrupted-client-s-writer-miscounts`.

**How it showed.** After a blocking client was closed, or a signal had failed the core, a writer raised `Refused` with too low a `stored`. Going on from there doubled messages.

**Cause.** Python and TypeScript refuse every call that cannot reach the core. That is true of a new call, but a writer's speaks for its earlier messages.

**Fix.** Only the core may refuse a writer's call, and the host says unknown, as Go did already. The same mistake was in the core for a forked child, which called an unsent send refused although its parent sends it. That is unknown too.

**Cost.** The application must read the channel even if all had been flushed.

**Tests.** `test_a_closed_blocking_client_s_writer_does_not_call_stored_messages_refused`, "a writer whose core has failed does not know what is stored" in Python and TypeScript,
and `copies::a_forked_child_does_not_call_refused_what_its_parent_will_send`.
