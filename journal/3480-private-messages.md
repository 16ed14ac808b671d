# 3480. A message is private by a flag

**Problem.** The leader hid a step's result from read-only tokens if the body began with `{"type":"step",` and the topic had `holds_turns`. A test showed both gaps.
`{"result": "secret", "type": "step"}` is a step to a handler, and was shown to readers. And `topic set --holds-turns false` uncovered every step.

**Options.** None was timed.

| Option | For | Against |
|---|---|---|
| A field of `Send` and `Message`, and a bit in the stored header count | Takes no room | Changes the stored message, the bucket's packs, four clients, and the JSON of HTTP and the command line |
| A reserved header, `runnel-private` | Logs, packs, backups, transfers and every client carry headers already | 14 bytes of a step's room |
| That header, whose value readers get in place of the body | The broker would know nothing of steps | A sender could show readers one message and the handler another |

**Choice.** The reserved header, in any topic. A transcript ignores a private record that is no step, so all readers come to the same turns.

The flag cannot replace the look at the body. Formats 5 to 7 have steps without it, in buckets and backups that no migration reaches, and `read --raw | send --lines` drops headers.
So in a topic of turns the leader also parses a body that contains `"step"`, as a transcript does. Only reads without `consume` pay for that.
