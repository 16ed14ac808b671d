# Stops that raced ended too few turns

**How it showed.** A tester of the fixes to turns found it (`racing-stops-end-too-few-turns`). Eight servers each stopped a conversation of eight queued turns at once, without an `id`. All were ok, but only three or four turns ended.
Four stops were enough, in both clients, and three were not.

**Cause.** Since [entry 840](840-a-flood-starved-a-stop.md) a stop named its turn after three refusals. Other stops cause refusals just as a flood does, and the losers then all named the same turn.

**Fix.** After three refusals a stop still names no turn, and has no conditions. The order of the records gives each stop its own turn, even in a flood.
A first fix required that the turn's message was unread, which left entries [835](835-a-distant-stop-ends-no-turn.md) and [837](837-racing-stops-after-a-skip.md).

**Tests.** "Stops that race each end a turn", in `test_turns.py` and `turns.test.ts`. The case now passes, and so does `flood-starves-a-stop`.

**Cost.** Such a stop [can follow a skip](760-a-skip-during-a-stop.md).
