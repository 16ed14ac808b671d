# 2205. Trimmed turns outlasted an erase

**How it showed.** An independent test of cold history trimmed a conversation in the bucket and erased. The command succeeded, and a key on each node still decrypted the turn.

**Cause.** A trim cuts an extent, whose key must stay for the rest. Only a later pass that moved messages rewrote it, and erasure did not know of that.

**Fix.** A node's `erased_before` passes no death that a living key still opens.
- At each cutoff a leader goes through all topics, reseals every cut extent, and logs `Resealed` with the time from which it began.
- A store's pass that meets a cut extent erases everything else, but claims no more than that time. Another pass follows.
- A new extent is not logged if some of it has died during the upload.

**Options that lost.** The store's scan alone would never end while trims go on, since it can't tell when an extent was cut. The leader's word alone would make every erasure wait behind a hung upload.
Holding the whole pass back would let one bad pack stop all erasure. A key for each message needs no rewrite, but ends compression across messages, and does nothing for stored packs.

**Tests.** Six scripts in the simulator's `cold_history`, which search every disk for each key and first require that they find it. The case `trimmed-turns-outlast-an-erase`.

**Cost.** With a bucket, each cutoff costs the leaders one scan of their records, and a request often takes two passes on the nodes. A new command and two new stored fields.
