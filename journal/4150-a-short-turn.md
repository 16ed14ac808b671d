# 4150. A short turn

## The problem

A turn loaded its conversation three times: in its sender, in its worker, and again for the handler's history. A trace of the frames at `388f9cfb` gave 20 calls, with 13 before the first chunk.
After 5,000 turns it gave 46 and 39, since the sender read nine archives of ids and the worker read the whole history.

## The least that the promises need

| Call | Why | In sequence before the first token |
|---|---|---|
| Append the message | It is stored. | 1 |
| Append to the index, and inspect the conversation | `send` returns listed, and no name outlasts a deletion. | |
| Borrow | One turn runs at a time. | 2, after the broker's offer |
| Create the output | A watcher takes an absent output for expired, and no chunk may create one. | 3 |
| Append `start` | It fences the old server, and loses to an earlier stop. | 4 |
| The watcher's follow of the output | | |
| Append the chunk | | 5 |
| Close the output, and append `end` | | |
| Lease and commit the output, and commit the conversation | The answer's second copy expires, and only after `end`. | |

## The choice

A client remembers what it has read. **An entry is a function of records that the broker has given, and nobody acts on it before the broker has confirmed its position and its generation.**
Loads, watchers' pages and loans' deliveries all feed it. A worker's own copy does not, since that has estimated times and the output's text.

| Change | Confirmed by | Calls saved |
|---|---|---|
| A send appends at once. If it knows that others have written, it first reads one page. | `expected_last` with the generation | 2, or 1 |
| A worker starts at once, if the loan's only record is a new message. A first turn needs no entry, since the loan delivers all of it. | The same, on `start` | 2 |
| Any other load takes the entry, and reads what it lacks. | Its inspect | 17 after 5,000 turns |
| The archived ids stay with the entry. | The append | 9 after 5,000 turns |
| A worker does not list a message that its own client has listed. | The answers to the sender's calls | 2 |
| A worker with nothing unfinished does not read on after `end`. What it misses stays uncommitted. | | 1 |
| It releases the output while it commits the conversation. | | None, but the next turn waits two round trips less |

Memory can let a message in, but never keeps one out: a repeat, a refusal or a lost race goes to the old path. A trim or a copy's records drop the entry, as they give a watcher a new snapshot.

| Calls; before the first chunk; round trips in sequence | Before | After |
|---|---|---|
| One client | 20; 13; 9 | 13; 7; 5 |
| Three clients | 20; 13; 9 | 16; 8 to 10; 6 |
| One client, after 5,000 turns | 46; 39; 27 | 13; 7; 5 |

`test_the_calls_of_a_turn` asserts the calls. The round trips are counted from the source. A conversation outside any folder has two calls fewer. Every eighth turn adds a checkpoint.
A server that did not run the previous turn, and has no watcher there, still inspects and reads.

## Not built

- **Creating the output beside `start`** would save one round trip of five. A watcher of an earlier release would sometimes find no output, and show no text until the end.
- **Closing and committing the output in one append, after `end`,** would save two calls. But watchers take the closure as proof that they have every chunk, and a sweep spares an open output for 20 minutes.
- **Leaving out the inspect after the index** would let a name outlast its conversation's deletion.

## Checks

A restore ends a client, but a salvage does not, and gives a remembered position to other records. `test_other_records_at_a_remembered_position_mislead_nobody` does that, and a deletion.
It failed for each of three planted faults: a `start` without the generation, a load that ignores it, and a send without `expected_last`. The seeded model noticed none of those three, since it has no salvage and sends no stale parent.
