# Breaking batches, lines and replays

## What was tried

Three nodes with TLS and tokens were killed, stopped, paused for up to 11 s, singly and in pairs, and had shards split. Meanwhile five writers sent batches and four sent streaming bodies, with and without producers and quotas,
and a third of the bodies broke off. `send --lines`, `consume` and Python's `replay` ran too. One run of 70 s was before the changes of [4175](4175-what-batches-wait-for.md), and one of 90 s after them.
All 1.8M stored messages agreed with their answers. The checker caught a planted loss, repeat and swap, and a missing closure. An HTTP/2 caller that cancels its body neither closes its stream nor stores its batch.
Cold history, full disks, trims and expiry were not crossed with these. The scan of the index and Go's cache were only read.

## What was found

**A program that was busy for longer than its timeout failed its replay,** in Python and in TypeScript. The call for the page ahead was neither sent nor heard while the loop was blocked.
The core cannot tell that from an outage. So a call ahead that runs out of time is made once more, when the application asks for its page. A replay without a cluster now fails after two timeouts.

**`send --lines` failed under a quota of 2,000 a second,** which 280 lines a second had never reached. It now waits out a refusal that says when it passes, if no line is in doubt, and begins again with 16 lines at once.

**A producer's lines got `GAP` for a gap that had been filled.** Behind a quota's refusal each line is tried again by itself. Those whose turn had not come after 10 s kept their first verdict, and now get 503.

**`consume | head -1` commits 2,744 short lines, where it committed 206.** Neither is the one line that was read, and no writer to a pipe can know that. The manual says to use `-n`.

**A test of the Claude adapter hooked `read`,** which a replay no longer calls. It now deletes the transcript before the replay and after each of its messages, and requires that the early deletions overtake it.
The reproduction of a replay across a salvage, which got a third page, is as strict as before.
