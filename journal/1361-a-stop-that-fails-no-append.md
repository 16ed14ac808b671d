# 1361. A stop that fails no append

## The problem

The stock producer repeats nothing, so one failed request loses the rest of an answer. That happened in 2 of 6 runs when its node got SIGTERM
(`stock-producer-loses-the-rest-when-its-node-dies`). A stop could fail a request in three ways:

1. A request that came after the port had closed got 503, although the node could still have passed it on.
2. The process ended while connections were idle, and a request that crossed that closing was reset.
3. Closing the port reset the connections that had been begun and not yet accepted.

## The choice

The node goes on serving after it has closed the port, with `Connection: close`, and waits until each other connection has been idle for 5.5 s. Node.js and httpx
have dropped theirs by then. HTTP/1.1 has no way to close an idle connection safely, so the only alternative was to wait for a proxy's 60 s or more.
A stop with such connections takes up to 6 s longer, and one of a node that has had no HTTP caller takes no longer.

Against the third, a socket filter drops new SYNs for the last 200 ms, while handshakes under way are completed and accepted. A caller whose SYN is dropped
tries again after a second and is refused, which a balancer understands. Accepting what is queued just before closing would leave a round trip's worth of handshakes.

A kill can't be helped by the node. `retryingFetch` repeats only requests with a producer's headers, and has no limit on its tries by default,
since the producer would hide its giving up from all but `onError`.
