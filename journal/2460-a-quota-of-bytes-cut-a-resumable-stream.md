# A quota of bytes cut a resumable stream

**How it showed.** An independent test of turns and adapters found it. Readers got 4,200 of 83,800 words (`a-byte-quota-cuts-a-resumable-stream`).

**Cause.** Merged chunks came to more than a minute's worth, and got `MESSAGE_TOO_LARGE`.

**Fix.** The writer puts such a piece back, and takes half as much from then on.

**Test.** "a piece that is too large for a quota is split" in `resumable-stream.test.ts`.
