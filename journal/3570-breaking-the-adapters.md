# An attempt to break the Python adapters

I ran about fifteen graphs of the real LangGraph, and Pydantic AI on both of OpenAI's APIs, with approvals, edited calls and second turns. Scripted agents ran in front of `@ag-ui/client`.
The library of `34fe1255` stored a waiting LangGraph turn, which the new one resumed with one refund and no leak. Parallel nodes, subgraphs, summaries and two interrupts in a row held too.

| What broke | The rule now |
|---|---|
| A `read` token saw results in the events that `34fe1255` stored. | The broker empties each `ag_ui` part without `vetted` for that token. It sees one record at a time, so it cannot spare conversations without tools, as the library does. |
| The library showed such an event if a graph's own node had run the tool, since no hidden result marked the conversation. | A call without any shown result marks it too. Hiding all old events is simpler, but empties conversations that never had a tool. |
| LangGraph streams a model inside a tool as the assistant, so readers saw that tool's result until the snapshot. | Text that begins in a step after an unanswered call waits for the snapshot or the run's end. Without the condition of a step, an agent that reports no results would stop streaming. |
| Readers now see the names of steps, and some were hashes of a hidden state or result. | Those names are random. |
| A reply that a graph added as a user's message was missing from later turns, since each has a new thread. | It is kept in a hidden part. |
| A snapshot of an agent's own history became the answer. | A snapshot that ends with an earlier turn has no answer. |
| The retry without images applied a delta twice. | The attempt restarts if the failed try has given any part. |
| After a stop or a failure, a page kept changes of state that the agent had lost. | The next answer begins with a snapshot. |
| `@ag-ui/client` overwrote an earlier call with one that reused its id. | `respond` gives the later one another id. |
| Two runs ran into each other around a handler's own part. | A run looks at the latest text, not the latest chunk. |
| The OpenAI adapter lost a response without deltas, and a file or audio in the form of Chat Completions arrived as text. | A response's text is given if none was streamed, and those forms are parsed. |
| The Claude listing omitted a given-up fork, and a first batch that was partly stored. | It names every session with a kept batch and no record. |

**Left as it is.** A graph's keys outside its input or output schema do not outlast a turn, which is the price of [a thread for each answer](3501-each-answer-has-its-own-thread.md). A node that speaks before its `interrupt` runs twice, and the answer has both texts.
LangGraph's adapter reports a tool's image as text. The adapter for the Vercel AI SDK stores opaque text, and by reading has no fault of these kinds.

**Changed tests.** The tests of skipped runs now require each run's own approval, which is stricter than the failure that they accepted. The four deleted ones tested the guessing that is gone.
The tests of images and of Claude's refusal are as strict. The test of a loop compared sets, which hid a repeat, and now compares the list.
