# Open: two nodes that reboot wait for their clocks to agree

**How it showed.** Promise 11 has no exception for clocks, and the documents have one (G4 in [the list](../tests/audit/PROMISES.md)). In `reboot-with-a-wrong-clock` one of three nodes has long been
down. The other two reboot, and serve again unaided. They reboot once more, and one's clock is now 5 s out. At c64e799 no shard then served. Status gave the true cause and remedy, and nothing was lost.

**Cause.** A node that starts needs a running node's bounds, two clocks that agree, or three clocks. A reboot makes its saved bounds useless.

**Since fixed** for differences of up to 9 s, by [555](555-serving-between-two-clocks-after-a-reboot.md). Nothing tells the two nodes which clock is right. By the later one a suspension could end early (promise 6). By the earlier one, `idle` would be counted from too early a time, and would
end early once the third node is back (promise 8). Waiting keeps both. Serving would need every span to begin by the later clock and end by the earlier one.
