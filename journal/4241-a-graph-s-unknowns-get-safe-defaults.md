# A graph's unknowns get safe defaults

**Problem.** A tester's probes found four places where `langgraph.run` ([4240](4240-a-graph-s-checkpoints-are-steps.md)) guessed, and the manual only admitted it. Of each row's options only the first was built. The others were judged from the source.

| Fault | Chosen | Not chosen |
|---|---|---|
| A private model streamed to readers, and a failed turn kept its text. | Only a model from `public` streams. A graph that a node's code calls shows nothing by itself. | A tag in a config is inherited by every inner call. Taking text back is too late once it has been read. |
| A reply reached whatever a node now asked at that position. | A reply is stored with its question, and the two are compared as `interrupt` takes it. A difference fails the turn. | A trial run without the reply repeats the node's effects, and the real run may still ask otherwise. Asking anew never ends if the question has a timestamp. |
| State began afresh behind a `history` of turns that had not run the graph. | The adapter exports the conversation, and follows the parents. | A refusal would fail every later turn too. |
| An answer with an earlier turn's id passed for an edit. | It fails the turn, unless a user's message follows it in the same write. | Showing it would repeat old answers whenever a node edits them. Comparing texts misses an answer that is the same twice. |

**Costs.**

- LangGraph has no hook for an `interrupt` that has its reply, so the list of replies reads the question from its caller's frame. The extra pins LangGraph's minor version, and the tests fail if that call changes.
- The export reads the whole conversation. That happens once after such a run of turns, but in every turn with `history=0`. It was not timed.
- A subgraph that is itself a node still shows its messages as it writes them. Otherwise an agent's calls would be missing while it waits for their approval, and a stop would forget its tools' results.

**A hang.** The callback that holds a failing node's error until its siblings end also held its retries, for ever if a sibling waited for its work. It now holds only the last failure. It reads the node's policies from LangGraph's frame, which it does not find for a node with a `timeout`. That node's retry is still held, for that long at most.

**Left as it is.** A 429 inside a tool, or from a client that is not LangChain's, fails the turn. A postponement runs the node again, and nothing says what it had done before that request.
