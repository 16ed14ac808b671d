# A graph's state between threads

**Problem.** Since [each answer has its own thread](3501-each-answer-has-its-own-thread.md), a graph's state went from turn to turn as AG-UI's `state`.
That lost each key outside the input or output schema without a word, such as the counter of `ModelCallLimitMiddleware`. It also turned objects into JSON, and passed each value through its reducer again.
A conversation of 34fe1255 lost its whole state at the upgrade.

| Option | Result |
|---|---|
| Refuse a graph with such keys | Judged from the source. Keys for one run's scratch work are common, and `create_agent` has some, so this would refuse sound graphs. |
| Store the whole state in the turn | Not built. Scratch keys can hold documents, and a step has about 1 MiB. |
| Write it with `update_state` | Not built. That runs the reducers and the graph's conditional edges. |
| **Name the checkpoint in the turn, and copy it into the new thread without `messages`** | Passes with each narrow schema, an edit, a resume and an old conversation's thread. The model sees the history once. |

If the checkpoint is gone, the stored `state` serves as before, with a warning in the log. While a graph runs, its snapshots have only its input and its nodes' output, so the adapter lays them over the last state.

**Open.** The adapter finds the graph through the bound method `run`, so a wrapper hides it. A subgraph with `checkpointer=True` has checkpoints of its own, which are not copied. Both are expected failures.
