# Stops that raced ended too few turns

**How it showed.** A tester of the fixes to turns found it (`racing-stops-end-too-few-turns`). Eight servers each stopped a conversation of eight queued turns at once, without an `id`. All were ok, but only three or four turns ended.
Four stops were enough, in both clients, and three were not.

**Cause.** Since [entry 840](840-a-flood-starved-a-stop.md) a stop named its turn after three refusals. Other stops cause refusals just as a flood does, and the losers then all named the same turn.

**Fix.** After three refusals a stop still names no turn, and requires only that the message of the oldest unfinished turn that it found is unread.
A skip of any later turn commits that message too, so [entry 760](760-a-skip-during-a-stop.md) holds. The order of the records gives each stop its own turn, even in a flood.
If the message has been committed because another stop ended its turn, the stop tries the next turn. It tries only turns that it had found by the third refusal, so it cannot be starved.
Not to count a refusal after which the oldest turn has changed would let a flood of interrupting messages starve a stop.

**Tests.** "Stops that race each end a turn", in `test_turns.py` and `turns.test.ts`. The case now passes, and so does `flood-starves-a-stop`.

**Cost.** One more read and append for each turn that another stop ends first and a worker commits within a round trip.
After three refusals, a stop still ends no later turn if the one that it found ends otherwise and is committed first, or if other stops end all that it found.
