# The search for siblings of the earlier bugs

Someone who had written none of the fixes in entries 360 to 385 and 441 to 521 looked for variants that they miss. Entries 620 to 627 have what broke. These held:

| Tried | What happened |
|---|---|
| A send pipelined behind an append, for each of seven verdicts, with and without messages | It was stored only if the append was reported as ok. |
| An HTTP/2 upload that is cancelled, reset or cut off half way, with and without a length | Nothing was stored. |
| A holder's call over HTTP with `hold=0` | It was refused, and did not pass for an operator's. |
| 1 MB over an uplink of 1 Mbit/s, with TLS and through a relay | It arrived, with no reconnect. |
| Messages of 1 MB over a downlink of 1 Mbit/s, to a hold, a read and `runnel consume` | They arrived, and other shards opened meanwhile. |
| Deleting a conversation under a running turn, and sending to it again | The new turns ran, with no history of the old ones. |
| 60 conversations with racing stops, interruptions and postponements, while servers in both languages crashed and a node was killed every 6 s | All 9,230 turns of two runs ended, in order and with the right text. Watchers agreed with `read`. |

The HTTP routes, the command line's `send`, `consume` and `work`, and the pipelines, holds and sessions of Python and TypeScript were read for lost sends and false refusals, without a finding.
The repairs to storage, salvage and the bounds on connections were not attacked again.

Two things were seen, and fixed later in entries [653](653-a-conversation-lost-its-start.md) and [652](652-a-stop-relied-on-a-living-worker.md):

- Turns check their topic only in `Turns.open`. If an operator shortens its `history` later, finished turns leave the transcript, as that setting says.
- By reading, a stop that comes just before a postponed turn's suspension relies on the worker to end that. If the worker dies within those few calls, the user has to stop the turn again.
