# A graph in another process

**Problem.** [Journal 3720](3720-a-graph-behind-any-wrapper.md) left three faults for a graph behind HTTP: lost state without `RAW` events, text twice after an interrupt, and images as text.
Its tests only imitated a second process. `graph_server.py` is a real one, with LangGraph's own endpoint. Twelve of the new tests against it failed before these changes.

## State without `RAW` events

**It can't be known.** Take two graphs with the same nodes and the same public schemas, of which one also writes a private key. Without `RAW` events and `rawEvent`, the adapter sends steps' names, messages, and snapshots that it has cut to the output schema.
None depends on that key until a later turn reads it, and by then the answer is wrong. The endpoint's only other route gives the agent's name. So any rule treats both graphs alike.

| Option | Result |
|---|---|
| Accept both | The silent loss |
| One thread for the conversation | An edit, a stop or a takeover stays in the thread, and the model sees messages twice. |
| **Refuse both** | It costs a harmless graph one flag. A graph is known by LangChain's own messages in its snapshots. |

A resume is not refused, so a turn that has waited through the upgrade ends. A graph whose snapshots have no such message is not recognized.

Three more losses turned up:

- A wrapper that hashes the thread's id was taken for one with a lasting thread, and was never checked. The answer now stores what only its thread has, and the next turn fails if it is in another.
- A reducer takes `state` for an update, and may nest a list. The graph's input is now compared with its first node's.
- A conversation of 34fe1255 began again with no state. Its last stored snapshot is now its state.

**A value's type can't be known either, and that is open.** `date(2031, 5, 4)` and `"2031-05-04"` are the same bytes in snapshots and in `RAW` events, and `state` can give back only the second.
To refuse every state with a string would refuse nearly all graphs. It is in the known issues.

## Text before an interrupt

`RAW` events show each task's start and end, and an interrupted task has no end. That misses one case: a node that has ended, in a subgraph without checkpoints, inside a node that has not.
I found no sign of such a subgraph in the events. So the run stores that node's place, and its messages are dropped if a resume begins a task there. A page sees both texts until that resume ends.

## Images

The adapter passes a result's content to LangChain unconverted, but converts a user's. So the images are taken from `RAW` events or the state, and go back in a user's message after the results.
Refusing them would fail every later turn. The mark for that is on the stored item, since a stopped turn stores nothing else about its graph.

## Two graphs behind one wrapper

This was in one process. An answer named one checkpoint, so a wrapper that chose between two graphs, or ran both, lost private state. It now names the last of each agent, and a graph begins from the latest that its checkpointer has.
