# A connection's backlogs starved its own reads

**How it showed.** A tester of the core found it. In `backlogs-starve-reads`, a connection with 40 backlogs on disk could not read one message within 15 s. Another connection took 0.4 s.

**Cause.** A `read`, a `list` or a first follow started only while the connection had fewer than 4 reads under way. Its holds count too, and refill to 16 whenever one ends.

**Fix.** Pages have a count of their own, so they get up to 4 of the 16. The case's read now takes 0.4 s on either connection.

**Test.** `pages_and_backlogs_each_get_their_share_of_a_connection_s_reads`, with the mutant `reads-backlogs-starve-pages`.

**Cost.** A connection that also reads pages drains its backlogs up to a quarter more slowly.
