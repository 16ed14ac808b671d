# One token multiplied every limit by opening more connections

**How it showed.** Unread answers on 46 connections took 2 GiB in 9 s (`unread-answers`), and so did waiting follows on 15 (`waiting-follows`).

**Cause.** Each limit was for one connection, and a token can open 50,000. The same was true of holds, of waiting `read` and `list` calls, and of what one turn
gathers for its connections.

**Fix.** `--max-buffered-bytes` limits the unread answers of all clients. It counts their memory and not just their length, since a queued pong kept a buffer of
2 KiB. Beyond it the subject with the most loses its largest connections. Holds and waiting reads are counted for each subject in `Shares`, which keeps the last
eighth of the node's room for subjects that use little. A turn stops delivering at 128 MiB, and the next goes on.

**Test.** `bounds::answers_that_nobody_reads_are_limited_in_all_and_only_their_subject_is_closed`, and the tests in `host/clients.rs` and `network/buffered.rs`.

**Cost.** A lookup for each hold, follow and page of a client with a token, and a lock for each write to a client. One subject can have 3.6 million holds and
917,504 waiting reads on a node, unless the limits for one connection are raised.
