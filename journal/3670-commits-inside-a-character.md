# Commits inside a character

An event holds back the start of a split character, and its offset carries those bytes. A commit dropped them, so a successor that read plainly, by long-poll or natively never got them. [3591](3591-breaking-stored-positions.md) found it.

The options were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Every holder holds back, and a new hold looks the bytes up | A position cannot say whether the bytes were given. After a native holder they would come twice, and a native successor would never get them. At a closed stream's end they are either lost or repeated. Once they have left the history, every attach is refused. |
| Store the bytes with the group's position | It is exact over HTTP, but needs a new command and a field in every cursor, and a native successor still has no message to get them in. |
| Refuse the commit | It refuses two in three for Japanese text that is cut into blocks of bytes. |
| **Commit up to the message before the character's first byte, and say so** | A position keeps its one meaning for every kind of holder. It needs no history, since the messages that it looks at are uncommitted. |

3591 rejected this, because messages come again after an answered commit. The answer now names its position in `Stream-Committed`, and nothing up to there is delivered again.
The price is that a successor gets again the text of the message in which the character begins, as after any message that was handled and not committed. A closed stream's last offset carries no bytes, so it commits to the end.

Such a commit reads back one message at a time. If empty messages put the character's start more than 16 back, it commits nothing, and says so.

The case asked that the two holders' texts join exactly, which holds only if a commit can cover part of a message. It now asks for the exact position and for every byte after it.
The test is `http_holds::a_commit_inside_a_character_leaves_its_start_to_any_successor`.
