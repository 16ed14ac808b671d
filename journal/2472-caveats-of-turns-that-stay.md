# Caveats of turns that stay

Each was checked by somebody who had not written it. None was run again for this entry.

| Caveat | Why it stays |
|---|---|
| The Claude store refuses a fork that shows no sign of being one ([1053](1053-a-fork-s-import-was-refused.md)). | Its first batch equals that of an expired session's rest, entry for entry, and an expiry leaves no mark. A store that accepts one accepts the other. Searching the project for the compaction does not help: an earlier fork of the lost session has it too. The refusal is clear and loses nothing. |
| Libraries of `a6452b6b` list no title for a conversation that a newer one has trimmed. | They take it from a copy in each checkpoint, which was [the leak](2415-trimmed-words-stayed-readable.md). A null title is documented, no stored title is lost, and the changelog has the step. So users gain, and programs keep running. |
| Readers see the `tool_result` parts of the two agent adapters. | They are part of the answer: AG-UI's clients draw them, and the next turn's history is made of them. Hiding them needs a kind of part that only handlers get. A tool must return only what its user may see. |
| Whoever reaches a handler of `runnel turns serve` can make up a turn. | The handler is the application's own server. The example listens on loopback, and now refuses what a web page could post there. |
| A tool whose server is killed or frozen runs twice. | No broker can tell whether it has run. `turn.key` is for that. |
| A dead replica's A2A task stays `WORKING`. | The SDK has no liveness and no restart. Nothing is lost, and any replica can cancel it. |
| A page rounds an integer above 2^53 that Python's routes have kept. | The stored value is exact. Refusing it would break programs that use only Python. |
| A list expires while a turn in it waits. | That takes a wait longer than `idle`, and the defaults are 7 and 30 days. |
