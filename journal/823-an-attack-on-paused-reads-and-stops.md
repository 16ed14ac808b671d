# An attack on paused reads, stops and shared feeds

This checks the fixes of journals 765 and 800 to 806 on real processes, at `f3c57a9c`. "Before" is `d143c8d`.

**Three regressions showed.**

| What happened | Before | Cause |
|---|---|---|
| 72 readers each asked for a page until they had it, from disks whose reads take 0.5 ms. None was served in 60 s, in two runs, and status said healthy. | All were served in 24 to 28 s. | A paused read joined the back of the queue, so all finished together, after their deadlines (804). |
| One node's reads took 25, 100 or 1,000 ms. A holder's first message took 13 s, or had not come after 40 s. Status said healthy. | The node handed over, and the message came in 3 s. | Each part counted as progress, although the client got nothing until the last (804). |
| Chromium's `EventSource` gave up for good in 3 of 3 stops beside a slow caller. It came back over its HTTP/2 connection and got 503. | It reconnected. | The refusal bypassed the rule for `Last-Event-ID`, and the CORS headers (805). With `69a66757` it reconnects. |

**What held.**

- Four runs of 50 to 100 s checked event streams, pages, reads since a time, listings and a holder's backlog. In three, reads stalled at random for 110 ms, while nodes were killed, stopped, paused and emptied.
  Half of the event streams' readers were slow. Of 4.9 million messages that those streams carried, none was skipped or repeated. No page or listing was wrong.
- Six stops under appends over HTTP/2 and TLS left no stored append unanswered, where there had been 42. Nor did a node's removal. No append that got 503 was stored.
- `runnel dev` ends within 50 ms beside a slow caller, and keeps its data.
- Of 17 endings of a time, none with an offset other than zero was accepted.

**What remains.** HTTP/2 gets no `GOAWAY`, so about 24 requests in each stop had no answer and no effect. A cluster of one node has no other to go through:
six stops took 3 s each, and left 6 stored appends unanswered, where there had been 34.

**Changed tests.** Each is as strict as before.

| Test | Change |
|---|---|
| `host::jobs::tests::stalled_after` | Follows the new shape of `Purpose::Client`. |
| The store's `jobs.rs`, `reclaim.rs` and `rig.rs`, and the simulator's `audit/states.rs` | Gain an empty `so_far`, and a clock that stands still. So the simulator never pauses a read, and could not have found the first two regressions. |
| The mutant `bounds-queued-reads-are-a-stall` | Makes the same edit where the code has moved. |
| `scripts/mutants` | Also accepts the target `bins`. |

**Not tried.** A cut during a transfer over a narrow link. By the code, one of about 6 s can now outlast the transfer's patience, because the next pull comes up to 5 s later.
