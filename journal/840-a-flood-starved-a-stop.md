# A flood of messages starved a stop

**How it showed.** A tester of the fixes to turns sent 200 messages a second to a conversation, over links with a round trip of 10 ms. A stop without an id never returned, and the turn ran on (`flood-starves-a-stop`).

**Cause.** [Entry 760](760-a-skip-during-a-stop.md) made such a stop require the last position, and try again without bound.

**Fix.** After three refusals the stop is appended without conditions. At first it named the turn that it had last found, which caused [entry 845](845-racing-stops-end-too-few-turns.md).

**Tests.** "A stop gets in although records keep coming", in `test_turns.py` and `turns.test.ts`. The case now passes.

**Cost.** In a flood, a stop takes up to four appends, and [can follow a skip](760-a-skip-during-a-stop.md).
