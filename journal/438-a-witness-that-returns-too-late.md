# Two nodes wait when the third fails just as one of them returns

This bug is open, and this entry says why no safe fix was found. `excused-witness-returns` shows it. [Journal 211](211-a-majority-without-witnesses.md) argues the same for `three-of-five-down`.

## How it shows

Node 2 of three is paused for 15 s, so node 1 [excuses](210-excusing-absent-witnesses.md) it. Node 3 dies, and node 2 goes on. Nodes 1 and 2 are sound and connected, and no shard takes a send.

## Why they cannot serve

A copy of node 1's disk from those 15 s may start on the word of node 3 alone. That is what the excuse is for: it lets node 1 restart while node 2 is down.

Suppose that node 1 now confirmed a write which only node 2 has witnessed. Node 1 cannot tell whether node 3 is dead or cut off. If it is cut off, node 1's disk may be rolled back to that
copy, and start where it reaches only node 3. To both of them this looks exactly like a restart with a good disk while node 2 is still paused. They would form a majority, and lose the write.

So either these writes wait, or every restart while a node is down does. The second is far more common. Status names node 1 and the remedy, which is to bring node 3 back or to `vouch` for node 1.
