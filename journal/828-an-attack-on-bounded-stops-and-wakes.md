# An attack on bounded stops and wakes

This tested the fixes of journal 840 to 843 with three nodes as processes, built at commit 51686a9e. All the finds are open.

| Find | Before those fixes | At d143c8d |
|---|---|---|
| [An expired session's rest loads as the whole](844-a-note-lets-a-tail-pass.md) | It was refused. | It was always stored. |
| [Stops that race end too few turns](845-racing-stops-end-too-few-turns.md) | Each ended one. | Each ended one. |
| [A flood starves a send](846-a-flood-starves-a-send.md) | Not tried | The same |
| [A flood starves a worker's start](847-a-flood-starves-a-start.md) | Not tried | The same |
| [A flood starves a stop after a skip](848-a-flood-starves-a-stop-after-a-skip.md) | It starved without a skip too. | The same |
| [Readers that cannot send see a skipped turn run for ever](849-readers-cannot-end-a-skipped-turn.md) | Not tried | Not tried |

## What held

- The four fixes' cases passed, and so did `resumed-session-expires`.
- 1,204 conversations were watched in Python while nodes were killed or frozen seven times. Every turn ended, and no final status changed.
  In 124 of them, a stop with a key was made twice during a flood, and ended exactly the right turn.
  In 480, an operator skipped all the records so far, which brought one `wake` at most. The others had none.
- 48 stops and interruptions, in both languages, met a parked, failed or postponed turn during a suspension of 2 s or 7 s, of the channel or of its group.
  No turn was answered early, and none stayed paused. Only a parked turn in the longer suspension gave `Unknown`, and a stop afterwards ended its parking.

The Claude store was called directly, without the SDK.

## Changed tests

The commits add tests and cases, and change only one that existed. In "a stop is not ok while a suspension keeps it from ending a parking",
`lease.fail("poison")` became `lease.fail()`. Nothing checks that argument, so the test is as strict.
