# A distant stop ends no turn

**How it showed.** A tester of the fixes to turns and adapters found it. A near worker answered 60 queued turns of 0.1 s each. A server at a round trip of 200 ms stopped the conversation without an `id`.
The stop was ok after about 2 s, but no turn was stopped, and over 30 were still queued. Both clients do this. With turns of 3 s, or at commit d143c8d, one turn is stopped.
A stop also ends nothing if a near server keeps adding a turn and stopping the one before it.

**Cause.** These are the remainders of [entry 845](845-racing-stops-end-too-few-turns.md), and they need no flood, because the workers' own records refuse the stop three times.
The turn that the stop then finds has ended and been committed when its append arrives. If that turn completed, the stop names it. If other stops ended all that it found, it names no turn.

**Fix.** After three refusals a stop is appended as it was given, without conditions. The order of the records then gives it the oldest unfinished turn.
This replaces the later tries of entries [840](840-a-flood-starved-a-stop.md) and 845, each of which caused a worse bug than the one that it guarded against.

**Test.** `a-distant-stop-ends-no-turn`.

**Cost.** The bug of [entry 760](760-a-skip-during-a-stop.md) is back for a stop that has lost three races: a turn that is skipped just then is shown as `failed`, and then as `stopped`.
