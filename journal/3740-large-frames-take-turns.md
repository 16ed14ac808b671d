# Large frames take turns

**How it showed.** 150 clients each sent 1 MB at 250 KB a second to a node with 2 GiB. None was stored in 40 s, after 2,261 reconnects and 1,351 MB
(`many-large-sends-evict-each-other`).

**Cause.** When half-sent frames filled their budget, the node closed the oldest ([121](121-who-is-a-node-and-who-must-go.md)). Among equal senders those are nearest their end.

**The rule.** A frame over 4 KiB is read on only once its whole length is reserved, so whatever is admitted can finish. The same case now ends in 5 s, with no
reconnect and 150 MB. Waiting frames lose little time, because their sockets fill meanwhile.

The other options were compared by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| What is progress? | Any byte in 2 s, judged only while a frame waits | A least rate. Enough honest senders on one slow link fall below any, and evict each other again. |
| Who stops a subject that trickles? | Nobody. Room for one largest frame, or an eighth, is kept for subjects that have reserved no more than one. | Closing its connections, which needs a rate again |
| A client's small calls beside its subject's uploads | Frames up to 512 KiB have another eighth. | One queue, in which tokens would wait behind every upload |
| The bytes that came with the length | They share a quarter of the budget, and reads shrink to 4 KiB once a quarter of that is used. | Not counting them. At 128 KiB a read, 10,000 clients would hold 1.2 GiB. |

**Limits.** Many subjects that all trickle can still fill the kept part. A subject's own stalled frames cost its others 2 s each. When the beginnings of frames
fill their part, the subject that has most loses connections without a reservation. On a node of 2 GiB that takes about 2,000 waiting frames, or 700 with TLS, whose records come whole (by arithmetic).
