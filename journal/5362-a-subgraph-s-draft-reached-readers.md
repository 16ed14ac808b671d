# 5362. A subgraph's draft reached readers before the graph had kept it

**Found by** a review ([4241](4241-a-graph-s-unknowns-get-safe-defaults.md)). A subgraph that was a node wrote a draft, and its next node removed or refused it. Readers had it by then, and a failed turn kept it.

**Cause.** Since [4643](4643-answers-wait-for-their-judges.md) a text waited only if a private model had run in the same task. A draft that code had copied from the state, or had from another client, did not.

**Fix.** A subgraph's text waits until the outermost graph has kept it, unless a public model has streamed it. That is decided where the write is stored, so older steps replay as they were shown.

| Not chosen | Why |
|---|---|
| Hold it until the graph ends, in case the guardrail is the outer graph's | Built first (`f086f141`). An independent test showed that a stop in a later node then lost "Paid order 7", which the graph had kept, and the next turn paid again. |
| Hold the outermost graph's own texts too | The graph has kept those, also if it fails later, and they are its only way to report progress. |
| Hold a message with calls | A stop would hide a call that runs. |

**Cost.** A subgraph's own notes of progress come at its end, or at a wait. If later text has been shown by then, one more attempt puts them in order.

**Tests.** The two programs with a subgraph's draft in `test_parity_langgraph.py`, and `test_what_a_finished_subgraph_has_said_outlasts_a_later_failure`.
