# Over slow links, nodes could not connect or learn the time

**How it showed.** At round trips of 500 ms or more, a node that had been paused kept its shards and served nothing (`slow-links-lose-the-clock`).
One that restarted never began to serve (`slow-links-block-a-restart`, seed 12401520), or never connected (`slow-link-restart`).

**Cause.** A peer's time counted only over a link of under 500 ms, and a connection was given up after 500 ms. Two readings were compared by their
lower ends, so a slow link made right clocks disagree. Nothing made a leader without a clock hand over.

**Fix.** A reading counts over any round trip of up to 3 s, as the range that it is, and two clocks disagree only if their ranges do. A node's own clock picks a time
within that range only up to 100 ms from its lower end. A node that has doubted the time for a second hands its shards over. A connection is given 1.9 s.

**Tests.** [`slow_links.rs`](../crates/sim/tests/simulation/slow_links.rs), and `a_connection_may_take_a_second`.

**Cost.** Over slow links the log's time lags by the delay of one way, less 100 ms. After a cut that dropped packets, a connection can come up to half a second later. A joiner spends 1.9 s on a member whose address does not answer.
