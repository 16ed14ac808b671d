# 1372. A deleted conversation's answers

**The problem.** Each attempt's text is also in a channel of `TOPIC.output`. After the documented deletion it could be read there for an hour, or until an hourly sweep if the turn was running
(`a-deleted-conversation-s-answers-are-readable`).

| Option | Verdict |
|---|---|
| The worker deletes its output at the turn's end | That needs `admin`, which servers lack. |
| A short `idle` or `history` on the output topic | Existing topics would need an operator to change them. |
| `expires_at` in the past, so that an output goes when it is committed | A watcher that is a few milliseconds behind would miss the last `text` events of every quick turn. |
| **A `ttl` of 5 s on each output** | Chosen. It needs only `send`, and takes nothing unread, so the only copy of a text stays safe. |

That covers finished turns, however the conversation is deleted. A worker that loses its loan commits its outputs if the conversation has gone, which covers running ones.
What a dead server has left has nobody to commit it, so `turns.delete` and `runnel channel delete` delete the outputs too. They list them before they delete the conversation,
or they could take the output of a new conversation with the same name. The price is that such a deletion needs every shard.

A reader that stalls for 5 s can now find an output gone between two calls. It then reads on, because a later record has the text.

**Cost.** None showed. These are three alternating runs of `clients/python/benchmark-turns PROGRAM --answers 100 --tokens 40 --seconds 5`, with one test build of the broker,
on three cores of a busy machine. They are too noisy to show a few per cent. No run had a violation.

| Library | First token, p50 in ms | A token's delay, p50 in ms |
|---|---|---|
| `4c8de10f` | 394, 155, 150 | 83, 24, 22 |
| With the `ttl` | 204, 143, 140 | 31, 22, 21 |
