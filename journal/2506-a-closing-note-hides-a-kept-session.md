# A closing note hides a kept Claude session

**Found by** an independent test of the fix in [2504](2504-a-kept-batch-listed-a-remnant.md), which brought the fault in the listing back.

**How it shows.** A new session's messages meet an outage, and its `last-prompt` note is stored afterwards. It is not listed, and other servers load nothing.

**Cause.** The retries end while nothing of the session is stored, and the note alone looks like a remnant.

**Open.** No fix has been tried. A successful append could begin the retries again.

**Test.** `a-last-prompt-hides-a-kept-session` is expected to fail.
