# A slow frame looked like a dead node

**How it showed.** In `slow-uplink`, 1 MB never crossed a link of 1 Mbit/s, in all three clients, and it held up their small sends.

**Cause.** The client's ping waited behind the frame. After 4 s without an answer it closed the connection, and began the message again.

| Option | Result |
|---|---|
| The client counts written bytes as a sign of life | The kernel and proxies take a whole message at once, and take bytes for a frozen node too. |
| The client waits longer after a large write | It has to guess the link's speed, and finds a dead node later. |
| **The node sends a `pong` for every 500 ms in which more of an unfinished frame has come** | Only the node knows that bytes arrive. Clients count any bytes as a sign of life already. |

**Test.** `connections::a_client_hears_from_the_node_while_its_frame_is_slow_to_arrive`.

**Cost.** A `pong` may now come unasked. A client that trickles a frame is no longer closed as silent, and `--max-half-sent-bytes` still bounds what it holds.
