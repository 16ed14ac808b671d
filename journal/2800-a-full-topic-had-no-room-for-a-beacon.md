# A full topic had no room for a beacon

**How it showed.** An independent test of [2448](2448-a-reader-abandoned-a-refused-writer.md) found it. At `max_channels`, a reader abandoned a resumable stream whose writer was waiting out a quota.

**Cause.** The writer's sign of life was a second channel, which a limit, a long name or a narrow token could refuse.

**Fix.** The beacon is gone. No quota charges an append without messages that cannot grow its record. That also lets a writer at its quota keep a channel with `abandon_after` open.
A writer that is held up raises its producer's epoch with such appends. A reader abandons as that producer, one epoch above the last that it knows, so the log's order decides: a heartbeat since then gives it `STALE_EPOCH`, and it waits again.

| Option | Why not |
|---|---|
| A hold or a lease | The topic `streams` has no groups. |
| The broker's `abandon_after` | Its time runs on through an outage. |
| Exempt every append without messages | New producers would add 32 KiB to each channel, beyond every quota. |

**Cost.** A writer that dies while it is refused is abandoned after up to twice `abandonAfter`. Each stream's record has a producer.

**Test.** `a-full-topic-has-no-room-for-a-beacon`, and "another server's reader waits for a refused writer" with the test after it.
