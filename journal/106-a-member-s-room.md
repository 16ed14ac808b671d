# A member's room, and how a loan's end is told

**The problem.** The client counts a member's room over all shards ([105](105-lending-without-scanning.md)). As first written down, a
borrow or a `join` took up room until it was answered. Reading that with a room of 1 in mind showed the flaw: one shard without a
majority would keep the member from the other 119 for as long as it was down.

| Option | Why not, or why |
|---|---|
| Give the borrow a deadline, as any call has | If it took effect, its token stays with a session that is connected and knows nothing of it. The channel then waits 3 s. |
| Free the room when the shard's connection goes | A frozen node's connection lasts 4 s. |
| **After 500 ms it stops counting, and is still awaited** | If the loan comes and the room is taken, it is detached at once. No timer is needed: the client's sweep does it. |

None of this was measured. The 500 ms is meant to be more than a loaded cluster's write and less than a noticed stall.

**The ordinary end.** A failover can swallow the `Interrupt` that says why a loan ended. The `reattach` is then refused with
`HOLD_LOST`, or with `DISPLACED` if the next member has the channel already, and nearly every such loan had simply caught up.
The record could keep the last loan's token and reason, but that is bytes in every record for a matter of wording, and the next loan
would overwrite it. The library could infer it from its own commits, in three languages. We report the ordinary end whenever a refusal
is the first news. Nothing is hidden that matters: a commit that came too late is refused, and its messages are lent again.

**Joining is not a call.** `join` returns at once and a refusal comes out of `next`, so that a worker which starts before its
cluster just waits. `runnel work` asks for the description first, or a wrong address would look like a quiet topic.
