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
