# A distant stop ends no turn

**How it showed.** A near worker answered 60 queued turns of 0.1 s each. A server at a round trip of 200 ms stopped the conversation without an `id`.
The stop was ok after about 2 s, but no turn was stopped, and over 30 were still queued. Both clients do this. With turns of 3 s, or at commit d143c8d, one turn is stopped.
A stop also ends nothing if a near server keeps adding a turn and stopping the one before it.

**Cause.** These are the remainders of [entry 845](845-racing-stops-end-too-few-turns.md), and they need no flood, because the workers' own records refuse the stop three times.
The turn that the stop then finds has ended and been committed when its append arrives. If that turn completed, the stop names it. If other stops ended all that it found, it names no turn.

**Fix.** None yet. To try later turns without bound would let such a queue [starve the stop](840-a-flood-starved-a-stop.md), and to drop the condition would undo [entry 760](760-a-skip-during-a-stop.md).

**Test.** `a-distant-stop-ends-no-turn`, which is expected to fail.
