# 5368. A Pydantic AI agent's later runs lost what its history had in its requests

**Found by** an independent test, three times. After an approval and in later turns:

- a card's number that a processor had masked in the newest request reached the model whole;
- a message that a tool had enqueued was gone;
- a capability that the model had loaded was not, so its approved call was never made.

**Cause.** Each run's history is made of AG-UI's events, which have a result as its tool returned it, and nothing else of a request. A call with a `tool_kind` also passed for a plain one.

| Option | Verdict |
|---|---|
| Store the whole history with each run | It grows with the square of the conversation, has rejected answers, and ignores trims and wrappers. Not built. |
| A part for each of the three | The next kind of part would be lost again. Not built. |
| **Store a request where it differs from what the events said** | Chosen. A plain run stores nothing more. |

A kept request takes the place of the user's message or of its results, unless a wrapper has changed those. After a failed turn only the text of its results and a mask of its prompt count, since a document that a processor had added would fail every later turn.
Pydantic AI holds its events back until the model's first chunk, and a stop may come before that. So the run's events pass through a queue, into which a hook can put parts.

**Faults of the fix,** which an independent test found. The turn's own prompt was found by counting, so a processor that moved a reminder lost the user's message, and beside a summary nothing was kept.
It is now the same object, or a copy with its timestamp, or a new one in a history whose prompts have kept their places. Otherwise nothing is kept, and the message stays as it was sent.

**Left.** A summary, and a processor's edits of earlier requests or of responses, are not kept. A processor that does those runs over the whole history again. A loaded capability's instructions are given at the start of each later run, and not where it was loaded.

**Tests.** `test_pydantic_requests.py`, and the programs with a processor and with enqueued messages. `compare` now lets a program name the tools that the manual says run again.

**Afterwards.** A new prompt counts by its place only if no other new one differs. A failed turn's edit that has grown much is no mask, but a template with a document.
