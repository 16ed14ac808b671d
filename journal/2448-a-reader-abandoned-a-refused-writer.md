# A reader abandoned a refused writer

**How it showed.** An independent test of adapters found it. A quota held a resumable stream's writer up for 24 s, and a reader with another subject ended the stream at 10 of 200 words (`a-reader-abandons-a-refused-writer`).

**Cause.** A writer's only sign of life was an append, which a quota refuses too.

**Fix.** Reads have no quota, and a follow that does not go on from another renews a channel's time of activity. A writer whose append is held up makes one in place of each heartbeat. A reader that hears nothing inspects the channel, and counts the silence from the latest change of that time.
Readers' own follows of an open stream no longer renew it, or a page that kept reloading would keep a dead stream open.

Smaller pieces would do nothing at a quota of stored bytes, and a second channel for heartbeats would count against `max_channels`.

**Cost.** One inspect for each resume, and one for each reader and 2.5 s of silence. A reader of `a6452b6b`, or one over HTTP, puts an abandonment off with each new read.

**Test.** "another server's reader waits for a refused writer" in `resumable-stream.test.ts`.
