# A silent handler's output expired

**How it showed.** With an `idle` of 2 s on `TOPIC.output`, a handler that thought for 14 s before its first word lost its turn at that word, in every attempt.

**Cause.** [What is unread keeps an output](380-an-open-turn-lost-its-text.md), but a new output was empty. Its renewal, every 10 minutes, relied on the default `idle`.

**Fix.** An output is created with an empty record, in the same call.

**Test.** "A handler may be silent for longer than the output topic's idle", in `test_turns.py` and `turns.test.ts`.

**Cost.** One more small message for each attempt. A worker whose turn is stopped before its `start` has to release its output too, which
"The output of a turn that never started is released" tests.
