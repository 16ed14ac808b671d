# Offsets inside a character

Events held back the start of a split character, and plain reads did not. Both gave the same offset, so a reader that changed modes there got those bytes twice or never. Stock clients change from a plain read to events.

| Option | Verdict |
|---|---|
| Plain reads stay exact, and events begin with the rest | An `EventSource` turns the rest into U+FFFD. |
| Give offsets only between characters | Text whose messages all end inside one would never be shown. |
| Every mode holds back, and looks the bytes up again | Bytes that never become a character force a look-up at every read. They can have left the history. A closure moves no position, so the final offset would give them twice. |
| **Every mode holds back, and the offset carries the bytes** | It needs no look-up, and is exact for any bytes. |

The price is that undeclared Latin-1 can have its last byte wait for the next append. A declared charset is not held back in plain reads. Nor is anything for a holder, whose commit covers whole messages.
Those readers get an empty mark, which tells events to add nothing. Events still look back for CRLF, and from an offset that a write or `now` has given.
