# A graph's checkpoints are steps, and its state travels with the turns

**Problem.** LangGraph worked only through `ag_ui.run`, with a checkpointer that all servers share. A run that was cut short began again, with its tools.

**Options.** Only the last was built. The others were judged from the source of LangGraph 1.3.7.

| Option | Verdict |
|---|---|
| Make each model's and tool's call a step, as `openai_agents.py` does | A compiled graph's nodes are any functions, so there is nothing to wrap. |
| Store the whole state in each turn | A conversation grows with the square of its length, and a trim removes no text. |
| Store only changes, of every key | A trim, or `history=50`, loses a key that was set long ago. |
| Rebuild `messages` from the answer's parts | It loses signed reasoning, artifacts and summaries. It is kept for turns that the graph has not finished. |
| Store the changes of `messages`, and the other keys whole | Chosen. A message goes with its turn, and the rest needs only one turn. |

**Within a turn,** a checkpointer logs to steps. Only a task's writes cost a step, and the checkpoints before them ride along. They name spans of earlier messages by id, so a turn with one tool has 5 steps of 3.7 kB in all, as the 10th turn or as the 200th.

A text that is too long for a step is cut into pieces, since parallel results and a growing state would otherwise fail a turn, or every later one.

**Cost.** These are medians of 10 turns with one tool and an instant model, on one local cluster. The machine's load was 75 to 146, and the host took 3.9 s of CPU in the 61 s. CPU is the whole Python process's while the handler ran.

| | CPU, turns 2 to 11 | CPU, turns 191 to 200 | Wall time of those |
|---|---|---|---|
| `langgraph.run` | 25 ms | 84 ms | 72 and 135 ms |
| With `history=50` | 24 ms | 44 ms | 84 and 89 ms |
| LangGraph alone, with `InMemorySaver` | 6 ms | 53 ms | |

An earlier run took 32 and 90 ms of CPU, and 149 and 212 ms of wall time. Most of what grows is rebuilding and copying the earlier messages.

**Values.** LangGraph's serializer imports and calls whatever a record names. In its strict mode it makes a dict of any class that is not listed, and it always makes lists of tuples. So objects are rebuilt here from their fields, if their classes are loaded already, and no option lists types.

**The answer** is the messages that nodes have written. Streamed text that is not among them is taken back by a new attempt, since nothing says in advance whether a model's words will be kept.

**What went wrong.**

- The seeded model found that a trim during a wait took away a subgraph's first checkpoint. A turn's beginning now names those subgraphs.
- A replay showed each write as it came. A message that a later node had replaced was so shown and taken back in every attempt, for ever. `langchain-openai` met that against a stand-in that reuses ids.
- Any 429 postponed the turn, so a tool whose own request got one ran again each time. Only a model's does now, outside tools. LangGraph also cancelled the nodes beside a failing one, so a callback holds the error until they have ended.
- LangGraph gives the reply for a task's first interrupt to any later one. After a takeover a graph can still show an interrupt that its subgraph has passed, so such a reply is not sent again.
