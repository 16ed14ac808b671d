# The feed, the audit log and LangGraph's replies, checked

**Problem.** These landed within minutes of each other, each tested alone. I read them for ways to break a promise, and built a search index from the feed's page.
Each fault below was seen in a test on the earlier code.

## The feed

| Fault | Cause | Fix |
|---|---|---|
| A server or a deleter without a grant on the feed lost every event, in silence | Tokens had begun to see only the topics that they name, and a hidden feed looked like none. The model test gave every token the grant. | Whoever is told of a topic is told of its feed, as of its outputs. |
| A token with just what the page names could not subscribe, or open `Turns` to consume | The same | Neither needs to see the conversations' topic. |
| `channel purge` wrote no event, so the index kept a forgotten user. `purge 42 --force` also deleted the feed's channel `42`. | It used the plain delete, in all topics. | It deletes as `turns.delete` does, and spares feeds unless they are named. |
| Beside a second group, a deletion took a racing message unreported | It was forced, after an inspect. | It commits for every group, and is never forced. A deletion that then fails has already moved those groups on, as it has already told the feed. |
| A deleter that froze past its lease took a later turn | Its event named an earlier `seq`. | A slow deletion that finds the life gone adds an event for the whole life. |

An event for the whole life *before* the deletion would need no second one, but a deletion that failed would then hide that conversation's later turns for good.
What is left needs the broker: a delete on condition of the last position, and a refusal of plain deletes in a topic with a feed. Neither was built.

## The audit log

- `GET /v1/stream/NAME?call=commit` by an administrator had no line, and `DELETE ...?call=inspect` was logged as an inspect. The log heeded a parameter that this route ignores.
- A client with a node's certificate that is named like the HTTP server now has lines for changes and backups. So a change by HTTP has two. Reads stay hidden: the leader can't tell them from a browser's,
  and a secret would not help, since that certificate may also join as a node and copy everything.
- A line that a full disk had torn was continued in the next file, so neither had it whole. A torn last line also spoilt the next run's first.
- To count the lines that a kill takes, something must be stored before each call goes on. That would put a write on every administrator's read, and was not built.
- A copy of a provider's keys that could not be replaced would have brought a withdrawn key back at a restart during an outage. It is now removed.

## Replies

- A wrapper's own question, in a fixed thread, gave its "yes" to an interrupt that a stopped turn had left. The adapter drops the id of a single reply. Now the id must match.
- A remote resume counted as not sent if it raised before any event. Behind a proxy that buffers, it had run, and a handler that postpones on timeouts sent it again.
  Now only a refused connection, an unknown host, a 429, a 503 or a `Postpone` without a cause counts so.
