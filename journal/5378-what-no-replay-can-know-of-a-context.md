# 5378. What no replay can know of a context

**Problem.** A context is to come back equal, or fail its turn with the cause, and a program that works is to go on working. Five cases break one of these. Guesses have been tried and undone ([5135](5135-three-guesses-undone.md)), so this looked for one check that needs none.

**The attempt** (`d8ccbc60`, undone in the next commit). A replay fails if a place has neither what its step found nor what it left, or if a link can't be made. No difference is then silent in the first and third row below.
It failed 14 of the 77 tests of contexts. One of them only gives the steps out of order. The others are plain programs: a shared stock, ledger or cache, a pool, a record that is loaded anew, and a hook beside a time.

**Proof.** A replay has the stored steps and the handler's new context. In each row, two programs give it the same of both, and need opposite things. In the first four rows the second program works today, so failing both is no way out. The last row does fail both.

| What a replay sees | The first program needs | The second needs |
|---|---|---|
| The step made `b` of `a`, and the place now has `c`. | `b`: `a` and `c` are new ids. | `c`: it is a saved record, which another has changed since. |
| The step made `b` of `a`, and the place has `a` again. | `a`: it is a shared outbox, which has been emptied. | `b`: each attempt begins with an empty list. |
| The step chose `x` of a list, which now has `y` there. | A link: `y` is `x` with a newer field. | A copy: `y` is another record, and `x` has gone. |
| The step set a field of an object that holds a resource. | The field: it is a basket's card. | No change: it says that the old client has logged in. |
| The step put a connection where there was `None`. | `None`: the next tool opens it if need be. | The failure: the next tool commits if it is there. |

Storing more does not help, since the two differ only in code that the adapter does not run. Knowing which objects are shared ([4960](4960-which-objects-turns-share.md)) would settle the second row and no other, and nothing says that on another server.

| Also considered, and not built | Why not |
|---|---|
| Fail only when a later tool edits a copy | That tool has then had its effect. Choosing an order, refunding it and saving it would fail whenever the order had been touched meanwhile. |
| Take a time or a UUID for one that is made afresh | A record's version and a shared token look the same. |
| Read an object whose only resource is a lock | A lock is the plainest sign of a shared object, and its fields may be secrets. |
| Remember the changed objects in the process | A dict or a list can only be remembered by keeping it alive, and the next attempt is often on another server. |

**What would end it** is for the application to say which part of its context is the turn's. That is a new option, and was not built.

**What was fixable:** [5360](5360-a-place-is-judged-as-its-step-found-it.md), [5361](5361-large-changes-were-dropped-in-silence.md) and [5377](5377-an-object-that-had-moved-came-back-as-a-copy.md).
The second row is new in the known issues. It came with [4641](4641-a-replay-of-an-openai-agent-calls-nothing.md), and `38686322` did not have it. A review also found an assertion that 5135 had dropped, which is now an expected failure of the first row.
