# Stops that race end too few turns

**How it showed.** Eight servers each stopped a conversation of eight queued turns at once, without an `id`. All were ok, but only three or four turns ended.
Four stops are enough, in both clients, and three are not.

**Cause.** Since [entry 840](840-a-flood-starved-a-stop.md) a stop names its turn after three refusals. Other stops cause refusals just as a flood does, and the losers then all name the same turn.

**Fix.** None yet. A refusal need not count if the oldest unfinished turn has changed since the last try.

**Test.** `racing-stops-end-too-few-turns`, which is expected to fail. It passes with the clients from before that entry.
