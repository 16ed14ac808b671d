# 5135. Three guesses, undone

**Problem.** [5130](5130-a-context-came-back-too-eagerly.md) showed nine faults that `12d643ee` did not have, among them a second mail, a balance that was set back and a stored token. Each came from a guess.

| Guess | Why it is wrong | The older bug that is open again |
|---|---|---|
| An object that two calls of the handler do not have in common is the turn's own ([4960](4960-which-objects-turns-share.md)). | It may be a newer copy of a record, or a pool's next object. | A field that begins differently in each attempt loses its change. |
| The fields of an application's object that holds a resource are data ([4962](4962-a-context-lost-changes-and-references.md)). | They describe the resource, or are its secrets. | Changes inside such an object are lost. |
| Steps and an `lc_` id mean a graph ([4964](4964-three-proofs-tried-again.md)). | Any LangChain model gives that id. | A graph whose only sign is that id loses its private state. |

| Option | Verdict |
|---|---|
| Mend each fault | Nothing in the objects tells a loaded balance from a new id, so that takes further guesses. Not built. |
| Revert all of `a8180af0` | That also loses the links, the hooks' counts and a question's changes, which caused none of the nine. |
| **Delete the code of the three** | Chosen. The first two older bugs lose a change to the context, as `38686322` did, whereas the new ones overwrote other data and repeated effects. |

**Invariant.** A replay changes a place only if it has the value that the step found, and reads nothing inside an ordinary object that holds a resource. An attempt calls its handler once.

**Tests.** `test_contexts_left_alone.py` and `test_an_agent_without_a_graph_may_use_a_langchain_model` are the nine, with their assertions unchanged. The older bugs are expected failures in `test_open_contexts.py` and `test_langgraph_remote.py`.
The tests of inner agents, two runs and shared objects now have a context that begins alike. The test of a handler's second call is gone.

**A surprise.** 163 of the 300 seeds of `test_changes_model.py` then failed. The first guess had hidden [an older fault](5136-an-edited-object-is-not-replaced.md).
