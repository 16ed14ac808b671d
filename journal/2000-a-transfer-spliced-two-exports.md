# A transfer spliced two exports

**Found by** seed 6000047371309 ("the stats are wrong"), and then on real processes by an independent test of the core.

**How it showed.** After a rebuild or a zone's return, up to 138 of 8,000 channels with unread messages were gone. Others lacked a message or had one twice.
Status said healthy. The cases are `a-rebuild-splices-two-copies` and `a-restarted-sender-splices-a-transfer`.

**Cause.** A transfer's id names the receiver's request, and not a copy. The receiver repeats its pull of chunk 0 while that is on its way. A sender that had
restarted, or had dropped the export from its table of 64, then began a second export under the same id, with other chunk sizes and perhaps a later checkpoint.
The receiver checked only the id and the number.

**Invariant.** All chunks of an import are those of one export.

**Fix.** Each chunk after the first has the 64-bit digest of the one before it, where it had the transfer's id. The last chunk then stands for all of them.
A chunk that does not follow is refused, and the transfer starts again.

| Option | Why not |
|---|---|
| A larger table | A restart forgets too. |
| A random id for each export | It is right, but only while no two runs of a sender draw the same number, which a virtual machine's snapshot would. It also needs the engine to draw it. |
| A digest of the whole in `End` | It finds the splice only after the whole shard has been sent. |

**Transfers must also end.** With the check alone, a sender that is asked for over 64 exports in turns would forget each before its next pull.
Putting new exports off would make a restarted receiver wait for up to a minute behind its own abandoned ones. So the table now has one export for each space and
receiver, and a receiver's next transfer replaces its last. Only exports that have made their last chunk are limited to 64.

**The same mistake elsewhere** was looked for by reading:

- A backup's pages name the backup's id, which only a step on the connection that prepared it can pin. A restart ends that connection, and a released pin keeps its id. Each attempt draws a new id.
- A repair's copies are whole messages with their own checksums and positions.
- A listing goes on from a name, and promises no snapshot.

The first version broke restores of shards above one chunk, whose loader makes chunks too. An existing test of restores showed that.

**Cost.** Each side hashes every chunk once more. A sender may have more than 64 exports under way, each with a checklist of up to 8 MiB. The protocol between nodes has changed.

**Tests.** `no_chunk_is_joined_to_one_of_an_export_that_the_sender_has_forgotten` and `hundreds_of_exports_that_are_asked_for_in_turns_all_end_whole`.
[Entry 2001](2001-nothing-compared-replicas.md) is about the replicas that are wrong already.
