# Large messages wait for the log

## The problem

Messages of 1 MB at 150 a second took the tokens' p99 to 3 s. With data in memory and free cores the p99 was 26 ms, so their size alone does no harm. The harm is at a disk that is full.
A node takes 64 MiB of unsynced bytes before it refuses anything, each token waits behind all of those, and then tokens are refused with the rest.

## The choice

A frame with an item over 64 KiB waits, unparsed, while the log's next batch has 256 KiB. Its connection is not read meanwhile, and after 300 ms of that the heaviest senders are asked to slow down.
One frame passes in each 100 ms whatever the log has, since other nodes' entries could keep it full. To refuse large sends early would have each uploaded again and again.

The rule lies with the sockets, which the simulator does not have. A client's own small messages still wait behind its large ones.

## What it gains

Three nodes with one worker each had their data in memory, and a preloaded library gave each a disk of 125 MB a second. Four clients sent 2,000 tokens a second, and four others the large messages, for 10 s.

The machine's load was 135 to 195, and the build had no LTO.

| Large messages offered a second | Without the rule | With it |
|---|---|---|
| 80: the tokens' p99 | 110 ms | 54 ms |
| 150: the tokens' p99 | 7.4, 2.1, 3.8 s | 0.32, 0.46, 0.77 s |
| 150: large messages delivered a second | 103, 44, 71 | 77, 30, 37 |

No token failed in any run. **Large messages lose a quarter to a half of their rate in an overload.** I have not traced how much of that is the short queue, and how much the clients' own refusals once they are asked to slow down.
Nor have I traced the tokens' remaining 0.3 to 0.8 s. Two batches of three messages explain only 50 ms.
