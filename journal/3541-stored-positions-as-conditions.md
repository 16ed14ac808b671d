# Stored positions as conditions

After a restore, a library's `expected_last` that named a lost message was met by the new message at that position. The broker could check a generation, but only HTTP sent one. The same held for `expected_unread`, `trim_through` and `skip`.

| Option | Verdict |
|---|---|
| The client remembers which positions it has seen | A stored position and a fresh one are equal, so it can't tell which the caller means. |
| A send's position counts as fresh | A client outlives a salvage, so it is not. |
| Send generation 0 for a bare position, and nothing else | Every loop of read and append fails for ever on a channel that has outlived a restore. |
| **That, and positions bring their answer's generation** | Such loops go on unchanged in Python and TypeScript. It costs nothing while the generation is 0. |

A bare position that is unmet on such a channel gives `NOT_HELD`, since a loop that retries `WRONG_POSITION` would spin. The client makes that change, so the log's outcomes stay as they were, and HTTP keeps its 412 with the end.
A skip with a generation is logged as an append, as those in topics of turns already are.

An A2A task's version is a position's text, and now has the generation too. Its store retries when the last record is still at the expected position, so it first asks whether that position was undone.

**Not covered:** a commit. Deliveries carry no generation, so to check bare commits would refuse every holder of an old channel. An application that commits a position from its own database must still drop it after a restore.
A delete takes no position.
