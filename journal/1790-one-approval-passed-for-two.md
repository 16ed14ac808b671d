# One approval passed for two

Someone who had not written turns reviewed them, and the tests that had changed with them. An agent asks before each tool, in a loop, and the guide's example names its wait `approval`.
Replies are kept by name, so the second `wait("approval")` returned the first reply at once. A person who approved one refund had approved every later one.

| Option | Why not |
|---|---|
| Number the waits of one name by their order. | Waits that run side by side can come in another order in the next attempt, and would swap their replies. |
| Raise only if the prompt differs. | The prompt is optional, and two equal refunds are still two. A loop that asks until it likes the reply would never yield. |
| **Raise on a name's second use in an attempt, as steps do.** | Chosen. A step that raises frees the names of its waits, so that it can be tried again. |

Two smaller faults were fixed with it:

- The guide told a streaming handler to call `resume()` after the reply. One more attempt then gave `before after after`. It now yields what a step has stored.
- Python copied a step's result only after the broker had stored it. A list that changed meanwhile reached the first attempt in another form than the later ones.

## What held

| Trial | Result |
|---|---|
| Two uvicorn and two Node servers, 32 users, three steps and an approval in each turn, a fifth of the replies racing a stop. 18 SIGTERMs and 3 kills of nodes. | 543 turns and 1,307 steps. No step ran twice. |
| The same with 15 SIGKILLs, 3 SIGTERMs, 3 kills of nodes, and splits | 537 turns and 1,291 steps. 64 runs were repeats, each after a killed server's run. None followed a stored result, and no key changed. |
| Random sends, repeats, edits, stops, renames and trims, against a model | 3,465 turns. Pages, watchers, histories and titles agreed. |
| 907 turns that the Python library and the broker of `4c8de10f` had stored, 105 of them unfinished | All but one read the same. That one was queued behind a postponed turn with its message committed, and now shows as `failed` sooner. |

## The changed tests

Porting had left two rules without a test: a worker that finds a later worker's `start` leaves its output open, and `DISK_FULL` fails no loan. Both have one again, which fails with the rule removed.
A test that holds up a write now fails if no write has matched, since it has then had no race.

A wrong guess: the ported test of a frozen worker looked empty, because it counted only queued calls. It did catch its planted bug. It now counts calls in flight too.
