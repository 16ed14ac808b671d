# An adapter's topic expired what it had stored

**How it showed.** In a topic made as the docstring said, the Claude store lost a transcript after two quiet hours, and then loaded only the entries that
came later (`adapter-topic-expires`).

**Cause.** The docstring asked for no groups and a `history` of never, but left `idle` at its default of an hour. No adapter checked its topic.

**Fix.** Before it writes, each of the three adapters refuses a topic whose `history` is not never, or whose `idle` is shorter than its `expires`.
The check reads the client's copy of the cluster's description, and asks the cluster only before it refuses.

**Test.** "A topic that would expire ... is refused", in `test_claude.py`, `test_a2a.py` and `resumable-stream.test.ts`.

**Cost.** A copy of the description for each record or new stream, and no round trip. Writes to such a topic now fail until it is changed.
