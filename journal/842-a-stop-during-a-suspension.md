# A stop during an operator's suspension left its conversation parked

**How it showed.** A tester of the fixes to turns interrupted a parked turn during an operator's suspension of 2 s. The call was ok, but the conversation stayed parked afterwards (`stop-during-a-suspension`).

**Cause.** The sender's resume was refused because of the suspension, and [it took that for success](767-an-ok-stop-left-its-conversation-paused.md). But a parking outlasts a suspension.

**Fix.** If the channel is parked, that refusal is tried again twice, 2 s apart. Then the call raises `Unknown`, and a repeat after the suspension ends the parking. So does an operator's `resume`.

| Option | Why not |
|---|---|
| The refused resume ends the parking | A refusal must change nothing. |
| The resume is ok, and leaves the suspension | Its caller would wait for deliveries that do not come. |
| The commit ends the parking | See [entry 813](813-a-skip-dropped-an-untried-message.md). |

**Tests.** "A stop is not ok while a suspension keeps it from ending a parking", in `test_turns.py` and `turns.test.ts`. The case now passes.

**Cost.** Such a stop takes up to 4 s, and in a longer suspension it must be repeated.
