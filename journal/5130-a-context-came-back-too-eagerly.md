# 5130. A context came back too eagerly

**Found by** an independent test of [4960](4960-which-objects-turns-share.md), [4962](4962-a-context-lost-changes-and-references.md) and [4964](4964-three-proofs-tried-again.md).
The first six programs ran in server processes of their own, through an approval or a `SIGKILL`, with the libraries of `12d643ee` and of `956cde15`. The last ran only as its test. **All seven work at `12d643ee`.** [5135](5135-three-guesses-undone.md) has fixed them, and "now" below means before that.

| Program | At `12d643ee` | Now | Cause |
|---|---|---|---|
| A Pydantic AI tool uses the application's shared client, which counts its calls and keeps its latest response. The server is killed in a later tool. | One mail | Two mails | A holder's changes are now read. The response is `lost`, so the step `repeats`, though a shared holder is never restored. Without the response, one mail. |
| The context is `list(store)`, and a tool edits an element. The store grows during the approval, and the next tool edits that element. | The store has the edit, as with the framework alone. | The edit goes to a copy, and the turn completes. | The fresh list is refilled, and `_keep_elements` keeps shared objects only if its length is as before. |
| Each attempt loads a balance of 100. A tool pays 10, 500 arrive during the approval, and the next tool pays 10. | 580 | 80 | A fresh object gets the stored value over the newer one. A framework that keeps its context in memory would write 80 too, but the manual of `38686322` promised a context as the handler makes it. |
| A fresh wrapper of an HTTP client logs in at need, and notes that in a flag. | 200, as alone and at `38686322` | 401, and the turn completes. | The flag comes back, and the library's cookie does not. |
| The handler takes an object from a pool, in turn. | The others are untouched. | Another one's count goes from 70 to 1. | Two calls of the handler get two objects, so both pass for fresh. |
| A hook notes a tool's start in the context, and takes that out at its end, beside a slower tool. Another field begins as the time. | Completes | `KeyError`, and the turn fails. | The slower step has the deletion. That is now made at a third value too, before the hook that reads it runs again. |
| An agent with no graph and no state calls a LangChain model, and sends steps and a snapshot of messages. | Completes | Fails after its answer, with advice about `LangGraphAgent`. | The id begins with `lc_`. |

A fresh client that keeps its latest response also fails its turn after an approval, and completed at `12d643ee`. 4962 names that, and the flag, as costs.

A shared holder is never restored, but its changes are now stored, so a client's new token is in the conversation's steps. Reading one with a lock and 10,000 small records took 0.4 s of the event loop's CPU in one step, and under 1 ms at `12d643ee` (one run each, at a load of 200).

With a shared counter that other turns move, two approvals call the handler 5 times with OpenAI's SDK and 7 times with Pydantic AI, in 3 and 5 attempts. `12d643ee` called it 3 times. Usage that a handler adds outside a step counts each time.

**What held.** In every run that completed, the text and the models' usage were right.

## Which part causes what

| Trial in a copy of the library | Tests that still fail, of 14 |
|---|---|
| `_is_ours` is always false, so holders are not read | 8: the list, the balance, the pool, the hook and LangChain's id |
| `prepare` never calls the handler again | 3: the two mails, the token and LangChain's id |
| Both | 1: LangChain's id |

With both, `test_contexts.py` loses only its tests of those two parts. Links, hooks' counts and a question's changes still pass.

## A flaky test

With five runs on two cores, at a load of 300, `test_a_change_to_what_each_attempt_makes_afresh_comes_back` failed in two. OpenAI's client gives up connecting after 5 s, the tests allow it no retry, and `compare` runs its cuts side by side in one event loop.
Those clients now have no timeout. `compare` keeps its own deadline and all its checks. Ten runs then passed, three or four at a time on two cores.
