# Unfinished HTTPS handshakes took memory without a useful bound

**How it showed.** 15,000 unfinished handshakes from one host without a token took 1.1 GiB (`half-sent-handshakes`).

**Cause.** Only `--max-http-connections` limited them, and TLS buffers up to 64 KiB of a handshake message.

**Fix.** A limit on handshakes alone would leave the same attack with half a request's head. So every connection that has sent anything and has not been let in
for a stream counts, and there may be 4,096. The oldest of the host with the most makes room, as on the native port. A silent connection costs next to nothing,
and does not count.

**Test.** `listener::roster::tests::strangers_that_have_spoken_are_few_and_a_flood_of_them_displaces_itself`.

**Cost.** If more than 4,096 honest callers are in their handshakes at one moment, the oldest are cut and must try again.
