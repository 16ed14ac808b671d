# A closing note hides a kept Claude session

**Found by** an independent test of the fix in [2504](2504-a-kept-batch-listed-a-remnant.md), which brought the fault in the listing back.

**How it shows.** A new session's messages meet an outage, and its `last-prompt` note is stored afterwards. It is not listed, and other servers load nothing.

**Cause.** The retries end while nothing of the session is stored, and the note alone looks like a remnant.

**Fix.** A successful append begins the retries again, and a listing counts a kept batch that begins its session. No deleted session returns by that, beyond what the same run's next message would bring back.

**Test.** `test_a_closing_note_lets_a_kept_session_be_listed_and_written`, and the case `a-last-prompt-hides-a-kept-session`.
