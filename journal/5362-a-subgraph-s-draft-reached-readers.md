# 5362. A subgraph's draft reached readers before the graph had kept it

**Found by** a review ([4241](4241-a-graph-s-unknowns-get-safe-defaults.md)). A subgraph that was a node wrote a draft, and its next node removed or refused it. Readers had it by then, and a failed turn kept it.

**Cause.** Since [4643](4643-answers-wait-for-their-judges.md) a text waited only if a private model had run in the same task. A draft that code had copied from the state, or had from another client, did not.

**Fix.** In a subgraph, only a public model's text does not wait. That is decided where the write is stored, so older steps replay as they were shown.

| Not chosen | Why |
|---|---|
| Release it when the subgraph's node ends | The guardrail is as often the next node of the outer graph. |
| Hold the outermost graph's own texts too | The graph has kept those, also if it fails later, and they are its only way to report progress. |
| Hold a message with calls | A stop would hide a call that runs. |

**Cost.** A subgraph's own notes of progress come at the graph's end or wait. If later text has been shown by then, one more attempt puts them in order.

**Tests.** The three programs with a subgraph's draft in `test_parity_langgraph.py`.
