# A reader abandoned a refused writer

**How it showed.** An independent test of adapters found it. A quota held a resumable stream's writer up for 24 s, and a reader with another subject ended the stream at 10 of 200 words (`a-reader-abandons-a-refused-writer`).

**Cause.** A writer's only sign of life was an append, which a quota refuses too.

**Fix.** Closes and reads pass a quota. A writer whose append is held up creates a closed, empty channel with a ttl of two heartbeats, and renews it by reading it. A reader that has missed two heartbeats looks for that beacon.

The first fix had the writer read the stream itself, and readers watch its time of activity. An independent test showed that anybody's GETs then kept a dead stream open (`a-poller-keeps-a-dead-stream-open`). Smaller pieces would do nothing at a quota of stored bytes.

**Cost.** None while a writer is well. One that dies while it is refused is abandoned a quarter later.

[2800](2800-a-full-topic-had-no-room-for-a-beacon.md) has replaced the beacon.

**Test.** "another server's reader waits for a refused writer" in `resumable-stream.test.ts`, and the test after it.
