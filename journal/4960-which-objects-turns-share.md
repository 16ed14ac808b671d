# 4960. Which objects turns share

**This was undone** ([5135](5135-three-guesses-undone.md)). It set back loaded records and pools' objects, so its code is gone and the problem is open again.

**Problem.** A replay made a tool's change again only where it found the value that the tool had found ([4777](4777-what-a-context-still-loses.md)). So a field that begins as the time or a new id lost its change in silence.
No rule about values can mend that. `"a"` to `"b"`, and now `"c"`, is both a fresh id that must be set, and a shared stock that must not. The expected failure and `test_another_server_s_shared_object_is_not_set_back` were that same input.

**Invariant.** An object that the handler makes afresh gets all stored changes. One that outlasts the handler is never set back.

| Way to learn which it is | Verdict |
|---|---|
| Fail the turn at a third value | Every shared counter would fail turns after approvals. Not built. |
| Counts of references, or a search of the heap for other holders | The frameworks, closures and an application's own list of sessions all hold a fresh context too. Not built. |
| A list of all objects from before the handler's call | It costs a pass over the heap in each replay, and misses dicts that the collector does not track. Not built. |
| New attempts until one server has seen two contexts | It takes up to one attempt for each server, and keeps contexts alive meanwhile. Not built. |
| **Call the handler again in the same attempt, and compare the two contexts' objects** | Chosen. It is the fact itself, and a handler must bear being called again anyway. |

That happens before the run, and only if some place has neither the value that the first step found nor what the last one left. The handler is cancelled as at a wait, once its other steps have ended.

Chunks can't be taken back within an attempt: readers take `resumed` only before an output's first part. Muting the second call up to the same place fails for runs side by side.
So if a chunk has left, a step tells the next attempt to hold its chunks back until that run, and that attempt begins at once. The step names one attempt, or a later one that skips the run would hold back its whole answer.

**A wrong guess.** At first a run looked at all stored changes, so a second agent with the same fields had its handler called again in the first attempt. Each result now names its run.

**Cost.** The handler's code before the run runs once more in such replays, also for a shared counter. After an earlier chunk that takes one more attempt too.
A step's CPU is as before within the noise, at a load of 80 on three cores. For 50,000 values, the medians of five in two alternating runs were 318 and 261 ms before, and 305 and 349 after. If the step adds an object, they were 405 and 248, and 339 and 441.

**Tests.** `test_contexts.py`. Its `test_a_change_to_what_each_attempt_makes_afresh_comes_back` now runs both frameworks with stops and kills, since the old form had no handler to call.
