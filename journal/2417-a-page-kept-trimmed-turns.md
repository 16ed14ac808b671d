# A page kept trimmed turns

**How it showed.** An independent test of turns and adapters found it. A page that was reconnecting during a trim went on showing them (`a-page-keeps-trimmed-turns`).

**Cause.** A snapshot that resumes did not say where the conversation begins.

**Fix.** It has `first`, and `applyEvent` drops what is before that.

**Test.** "a reader that was away during a trim" in `turns.test.ts`.
