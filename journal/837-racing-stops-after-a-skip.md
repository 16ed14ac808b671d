# Stops that race after a skip end too few turns

**How it showed.** A tester of the fixes to turns and adapters found it. An operator skipped the message of a postponed turn, behind which six were queued. The conversation got 400 records a second, over a round trip of 10 ms.
Six servers each stopped it at once, without an `id`. All were ok, but only one to three turns ended, in both clients. Without the skip, without the flood, or at commit d143c8d, six end.

**Cause.** After three refusals, a stop requires that its turn's message is unread ([entry 845](845-racing-stops-end-too-few-turns.md)), which the skip has made false.
Each stop then reads on, finds the turn still postponed, and names it without a condition. So they all name the same turn.

**Fix.** After three refusals a stop has no conditions, and names no turn unless its caller did. [Entry 835](835-a-distant-stop-ends-no-turn.md) gives the cost.

**Test.** `racing-stops-after-a-skip`.
