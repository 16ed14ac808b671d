# Strangers on both ports could take all of a node's open files

**How it showed.** Idle connections without a token to both ports of a node with TLS ended it in seconds, with "Too many open files"
(`strangers-take-all-files`).

**Cause.** The door, which does the native port's handshakes, worked out its share of the files as if the HTTP server had none. The HTTP server did not count
the door's at all. Together they took what was kept for the store.

**Fix.** The door, the engine and the HTTP server each publish how many sockets they have, and leave room for the others'. The engine does so with every new
connection, and no longer only in its sweep. The door and the HTTP server also shrink when their room has.

**Test.** `bounds::silent_strangers_on_both_ports_leave_the_store_its_files`.

**Cost.** One `getrlimit` for each new connection. While the native port is flooded, HTTP has up to 4,096 fewer places.
