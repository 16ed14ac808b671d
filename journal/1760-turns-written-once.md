# Turns, written once

## The problem

The rules of a transcript, the worker and the stop each existed in Python (1,610 lines) and again in TypeScript (1,696). Steps, waits, parts, pages and lists would have been written twice.

About a third of that code dealt with two facts about the broker. An operator's skip left no record, and a stop and the end of its turn's pause were separate calls.
Hence tentative stops, unsettled turns, `unread` records, and a lease with conditions after every stop. Four known issues remained all the same ([764](764-an-old-backlog-used-up-the-headroom.md),
[849](849-readers-cannot-end-a-skipped-turn.md), [1055](1055-no-room-to-settle-a-parked-turn.md), [1191](1191-a-stopped-turn-is-parked-again.md)).

## Where the code runs

| Option | Verdict |
|---|---|
| Only the fold of records in Rust | Not built. The worker and the writers, where the races are, would stay doubled, and each token would still be an append made by Python. |
| Hand-written state machines, as in `client-core` | Not built. A worker has about twenty points at which it waits. |
| **`async` Rust, polled inside each exchange** | Chosen. `FuturesUnordered` is the whole executor, and a call is a queued request and a one-shot channel. It reads like the Python that it replaces, and builds for WebAssembly with no imports. |

The tasks use `Arc` and `Mutex` although one thread runs them, because a Python object may be dropped on any thread.

The host numbers its calls, and the machine requires rising ids. Mapping all ids in the bridge would cost every send a lookup. So turns take ids from 2^52 up, by `Machine::aside`.
Those say nothing about order, so turns' appends are not pipelined. That suits them: the old code had to repeat each append that was refused only because an unrelated caller's had been.
They lose the machine's throttle, and wait out an overload with a pause that doubles. A recorded history no longer has turns' calls.

No application's JSON is decoded in Rust. Text stays escaped, so half of a surrogate pair and an integer of 70 bits pass through, and server-sent events are made by concatenation.

## One step in the broker

| Option | Verdict |
|---|---|
| A command `stop turn` | Not built. The broker would have to parse transcripts. |
| A stop always ends the pause, and the worker parks again if it was another turn's | Not built. That loan would count as a last attempt, and wait behind others. |
| **An append with `effects`** | Chosen. It is one flag in the log's encoding, and no new command. |

The first unread message is always that of the paused turn. So `wake` names the messages whose pause it may end, and a stop needs no condition, and cannot be starved.
A worker suspends by an append that requires the last position: a stop or a reply before it refuses it, and one after it wakes the channel. After three refusals it suspends for one second without the condition.
A skip in a topic of turns is logged as an append of a `skip` record. The order of records then decides every status.

The limits on what is unread no longer apply to a borrower in a topic of turns. Such a topic keeps what is committed, so a borrower could always store without bound.

## What it costs

- Skipping a `skip` record appends another, so skipping until nothing is unread never ends. That is what brings a worker to a turn whose records were all skipped.
- A stop without an id that arrives just after a skip now ends the next turn. It used to be spent on the skipped one if it had lost three races.
- A turn that `4c8de10f` left both skipped and tentatively stopped, with no worker since, now reads as stopped and not as failed.

## Tests

The tests of races replaced methods of the old classes. They now hold up a second client's writes to its socket, by a pattern, while something else gets in first.
They exist only in Python, since both languages run this code. `transcript/stored` has a conversation that the broker and the library of `4c8de10f` wrote, with what that library read from it.
