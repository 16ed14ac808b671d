# 572. Each watcher of a conversation held its own copy

**How it showed.** In `many-watchers`, one user fills a conversation and watches it 60 times. The server grew by 1.4 GiB. TypeScript had the same design.

**Cause.** Each watcher parsed and kept the whole conversation. The route also encoded the whole snapshot at once, and Python's kept the snapshot for as long as the connection was open.

**Fix.** The watchers of one conversation in one `Turns` share its parsed messages and its finished turns, for as long as any of them is open. A watcher still reads every record itself, and takes
a shared part only if that equals what it has read. So watchers cannot delay each other or see anything stale, and it does not matter whether they began before or after the conversation filled.
The routes encode the snapshot in pieces of 64 KiB or one turn, as the connection takes them. The same case now grows by nothing that it can measure.

One transcript that feeds all watchers would also save their reads, but needs a queue for each, a rule for slow ones, and a way to make a newcomer's snapshot current.

**What remains.** A connection still costs about a page of records, the running answer, and [a few dozen bytes](655-watchers-of-many-tiny-turns.md) for each turn. Each *conversation* that is watched costs up to `max_bytes`, so an application
that lets one user have any number of conversations must limit that user's connections itself.

**Tests.** "Watchers share one copy of a conversation" and "A connection is given a large snapshot in pieces", in `test_turns.py` and `turns.test.ts`.

**Cost.** An application must not change a `content` that a watcher gave it. A watched conversation keeps its messages' bytes beside their parsed form.
