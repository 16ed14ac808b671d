# A streaming body was no ordinary writer

**Found by** an independent test, in five ways.

| How it showed | Cause | Fix |
|---|---|---|
| Another user's POST on its HTTP/2 connection got 408. | One request's window was the connection's. | Each has 64 KiB, and the connection enough for all. |
| 200 were served under a quota of 2. | It was kept without being counted. | `Streams::keep_open` does both, for reads too. |
| The 74th silent body got 503. | It kept the room of a stored line. | Its room follows its buffers. |
| Small pieces got 504. | What had waited was joined beyond a limit. | A step has at most a second of the quota, and refused text is halved down to a piece. |
| Hundreds ended after a pause. | A step demanded room for 1,000 lines. | A step takes the lines that have room, and a body without room stops reading. |

Bodies that wait for room could all wait for each other's unfinished lines. Reserving 2 MiB for each long line would let 32 silent bodies stop all others. So eight at a time may finish a line without room, within 30 s.

**Costs.** An HTTP/2 request uploads 64 KiB in a round trip, where it was 1 MiB, and a connection may buffer 16 MiB that nobody has read.

**Tests.** Three in `uploads.rs`. The window has only the case `a-paced-streaming-body-stalls-its-connection`.
