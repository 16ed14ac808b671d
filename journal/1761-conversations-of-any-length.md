# Conversations of any length

## The problem

Every send, turn and reconnection read the whole conversation. In a trial of `4c8de10f`, the first token took 16 ms in a new conversation and 662 ms after 5,000 turns, and each connection was sent 11 MB.
Listing a user's conversations asked every shard, in 170 to 490 ms, and gave no order or titles. An active conversation never lost an old turn.

## Checkpoints

| Option | Verdict |
|---|---|
| A cache of transcripts in each server | Not built. Any server gets any turn, so it would often be cold, and a deploy empties it. WebAssembly's memory never shrinks. |
| A summary in every `end` | Not built. The ids in it are 1 to 5 kB, which would double a typical turn's bytes. |
| **A checkpoint every 24 records** | Chosen. Loading is an inspect and one read of about 32 records. |

A conversation may always have a queue, so a checkpoint cannot wait for rest. It names the queued turns, and a reader goes back to the oldest one's message.
A property test checks that a reader from any checkpoint agrees with one from the start.

`send` ignores an id that the conversation has, however old. A window would have weakened that. So a checkpoint with 512 hashes becomes their archive, and a send with its own id reads all archives at once.
That is 13 reads of 5 kB at 5,000 turns: the one cost that still grows, at about 14 bytes a turn.

**`history` and `last` are off by default.** A default of 50 would make the constant cost automatic, but existing handlers would silently lose context, and existing pages their older turns.

A page resumes from the cursor of its oldest unfinished turn. A position in every event would also save resending a running answer, but costs bytes for each token, and needs an output that may have expired.
The cursor has the generation, so a page gets a whole snapshot after a restore.

## Lists

| Option | Verdict |
|---|---|
| Ask all shards at once | 92 ms in that trial, and a call to every shard for each sidebar |
| An index in a third topic | Not built. Existing tokens do not cover it. |
| An index in `TOPIC.output` | Not built. It would have to stay unread to outlast that topic's hour, which looks like a backlog. |
| **An index beside the conversations, committed as it is appended** | Chosen. It expires with them, and no worker is lent it. |

Titles in the index would save a read for each conversation, but would outlast deleted and expired ones, and the list has to check for those anyway. So an entry points at the record with the title.
The entry is written after the message, to keep it off the first token's path. A first turn's worker writes it again, in case the sender died in between.

## Trimming

A `trim` record is a checkpoint of the past, and its append moves the point up to which the channel's messages count as aged. Reclaiming and erasure needed no change.
It needs `admin`, like a deletion. Otherwise any consumer, which may mark a topic as one of turns, could destroy its history.

## Results

The method is that of [entry 1762](1762-steps-waits-and-tokens.md#tokens). Each cell is the range of three runs, in milliseconds.

| Earlier turns of 2 kB | Python: first token | CPU | TypeScript: first token | CPU |
|---|---|---|---|---|
| 5, before | 14 to 16 | 10 to 11 | 22 to 26 | 36 to 41 |
| 5,000, before | 391 to 397 | 347 to 362 | 208 to 225 | 184 to 209 |
| 5 | 13 to 14 | 6 | 29 to 30 | 52 to 55 |
| 5,000, all given to the handler | 180 to 210 | 148 to 179 | 169 to 199 | 166 to 204 |
| 5,000, with `history` of 5 | 19 to 22 | 6 | 26 to 35 | 13 to 15 |

With a bound, Python's CPU is the same at 5,000 turns as at 5, but the first token is about 7 ms later. The archives of ids add a round trip. The rest was not traced.
TypeScript's first turns in a new process became slower. The likely cause is that V8 is still compiling a module that grew from 1.2 to 2.2 MB. Its last row had 20 turns to warm up, and the others one.

A page with `last` of 5 opens in 5 to 11 ms, where the whole 11 MB take 198 to 255 ms.
The first 50 of 1,000 conversations are listed in 5 to 7 ms through Python, and in 5 to 9 ms through TypeScript. The slowest of all 108 lists took 18 ms.
