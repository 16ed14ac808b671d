# Each answer of an AG-UI agent has its own thread

**Problem.** LangGraph merges its input into its checkpoint by message id, and the adapter made ids up. From the second turn on, the model saw each answer twice. After an edit it saw the old branch, and a stopped approval was asked again.

**Options.** The first two were judged from the source of ag-ui-langgraph 0.0.47, and not built.

| Option | Result |
|---|---|
| Keep the agent's ids | It ends the doubling. The checkpoint still has the old branch, the pending interrupt, and a dead attempt's messages. LangGraph also streams a result under another id than it stores. |
| Keep the thread while it is known to be clean | A turn does not know whether it has a sibling, so this would guess. |
| **A new thread for each answer** | The real LangGraph passes with an edit, a stopped approval and a takeover (`test_langgraph.py`). |

A new thread would lose the state that is not messages, such as a cart. So the last state is kept in a hidden result of each turn, and given as `state`, as AG-UI's client does. It follows edits with the history.
A resume keeps its thread, and the ids of that thread's messages. The price is that an agent which ignores `messages` must set its own `thread_id`.

**Snapshots.** An answer can only grow, and `MESSAGES_SNAPSHOT` can add, reorder or correct. Appending only the new messages lost: a guardrail's correction would stand beside the text that it corrects.
The reader now keeps what the run has come to, beside what it has given out. If they differ, it stores the run and restarts the attempt, which replays the stored parts. That needed no new record.
It departs from `@ag-ui/client` 1.0.7 in three ways. A snapshot without new text erases nothing, since LangGraph sends an empty one for a graph without `messages`. A call that has been made is never taken back.
And a message goes where the snapshot has it. I expected the client to do so too, but the comparison showed that it appends.

**Two messages.** An id on each text part would have kept them apart, but made every token a `part` event, and left "7" and "2" as "72" in the turn's `text`. A plain blank line would have left them one message.
So a break is a text part with one more field. A message that begins while another is open is held back until that one ends.

**A refused image.** A study proposed to keep an image only if a step of the model follows it. A finished turn has no steps, and a handler's apology looks like a model's text. A mark on failed runs would drop all images for good after one 429.
So the request is made with the images, and once more without the earlier ones if it is refused. That costs a failed request in each later turn, and stores nothing. AG-UI's errors have no status, so there any failure before the first part counts.
