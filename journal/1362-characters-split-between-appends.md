# 1362. Characters that are split between appends

A writer that relays text in chunks of four bytes made a live reader see U+FFFD, and a split CRLF was two line feeds (`live-reader-gets-a-split-character`).
Each event is decoded alone.

| Option | Why not |
|---|---|
| Refuse such an append | The stock producer then loses all that follows, text in other encodings is refused, and neither a native send nor CRLF is covered. |
| Hold whole messages back until one ends at a boundary | Chunks can stay misaligned for ever, and each CR would wait for the next message. |
| Carry the held bytes in the offset | Every parser of offsets would have to know. |

So a character belongs to the message in which it ends, and an LF after a CR is left out. A response carries up to three bytes from step to step. One that begins
with a continuation byte or an LF reads the messages before its offset. No other response pays anything, and readers still share an event unless bytes are carried into it.

A reader that changes from plain reads to events inside a character gets that character's first bytes twice, once raw and once in the whole character.
