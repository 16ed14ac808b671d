# A flood of messages starved a stop

**How it showed.** A tester of the fixes to turns sent 200 messages a second to a conversation, over links with a round trip of 10 ms. A stop without an id never returned, and the turn ran on (`flood-starves-a-stop`).

**Cause.** [Entry 760](760-a-skip-during-a-stop.md) made such a stop require the last position, and try again without bound.

**Fix.** After three refusals the stop names the turn that it last found. Later records cannot change what that stop does, so it requires only that a queued turn's message is unread.
If that turn has ended or been skipped meanwhile, a stop that names no turn records the key. To name the turn at once would make two stops that race end one queued turn instead of two.

**Tests.** "A stop gets in although records keep coming", in `test_turns.py` and `turns.test.ts`. The case now passes.

**Cost.** In a flood, a stop takes up to five appends, and two stops that race may name the same turn.
