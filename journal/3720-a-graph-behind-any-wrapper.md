# A graph's memory behind any wrapper, and in its subgraphs

**Problem.** [The copy of the last checkpoint](3640-a-graph-s-state-between-threads.md) needed the bound method `run`, and took only the graph's own namespace.
So a wrapper lost the private keys, and a subgraph with `checkpointer=True` lost everything. Both were expected failures.

## Finding the graph

Only the last option was built. The others were judged from the source of ag-ui-langgraph 0.0.47 and LangGraph 1.3.7.

| Option | Result |
|---|---|
| An option `graph=`, and a refusal without it | It breaks every wrapper, although the graph is in the same process. |
| Look into the generator's frame | It finds the graph behind a `lambda`, but not behind a wrapper that loops over the events. |
| A LangChain callback | Callbacks get neither the graph nor its checkpointer. |
| **Wrap `LangGraphAgent.prepare_stream`** | That public method has the graph, the final `thread_id` and the stream. A run is known by its thread's id or its own, so other runs pass through. |

The price is a patch of another library's class. A release that renames the method fails at our import. `_langgraph_threads.py` needs only a graph and a config, so an adapter without AG-UI can use it as it is.

A graph in another process can't be reached. Its `RAW` events show a subgraph with a memory, a written key that the last snapshot lacks, and a given key that the input drops. Each fails the turn.
That also refuses a remote graph's scratch keys, since nothing tells them from memory. With `emit_raw_events=False` it is an agent like any other, of which only `state` is known.

## Subgraphs

`get_subgraphs` does not know an agent that a tool calls, which is the commonest subgraph with a memory. So the thread is listed, once a turn, and each namespace without a task's id is copied.

| The subgraph's `messages` | Result |
|---|---|
| Dropped, as the graph's are | An agent inside a tool forgets all that it has. |
| Kept | A subgraph that is a node merges the history by id, and the last answer has other ids there. The doubling is back. |
| **Kept, with the shared ones exchanged for the history's** | Both pass, and so does a subgraph that is handed one message at a time. |

Shared means that the graph has had that id anywhere in the thread, since a later node may have removed it. A subgraph's call that was interrupted and then stopped is left out, or the model would get a call without a result.
A `DeltaChannel` or `TranscriptChannel` can be read only by its subgraph. If the graph does not know that subgraph, the next turn fails and says so.

## A node that speaks before its interrupt

It runs again, and its model may say something else, so comparing texts can't find the repeat. The graph keeps the second text, so the answer must too.
The stream names each message's task, and the checkpoints say which tasks will run again. A run stores those messages' ids, and is replayed without them once its waits have replies. No page sees both texts.

I expected the first text to be there while the turn waits. The test showed that the snapshot at the interrupt erased it if an earlier node had spoken, so a person approved a draft that was gone. A snapshot now spares those messages.

## A tool's image

LangGraph's adapter makes it JSON in the event, drops it from the snapshot, and passes a result's content back unconverted. The stream and the state have the original. It replaces the text only if no wrapper has changed that.
