# 2230. Writes beside a failing bucket were blind

**How it showed.** An independent test of the fix in [entry 2214](2214-a-failing-bucket-refused-a-turns-message.md) found four bugs. A stop ended no parking, a repeated one ended the next turn's, a message did not move its conversation in the list, and `max_bytes` did not hold.

**Cause.** Those writes took the path of a token that may not read, although the unfinished turns are on the disks.

**Fix.** Every such write reads the uncommitted records, as replies did, and a message is listed. The broker says how many bytes the history has, which bounds the conversation's size.
A message that may not fit by that bound is refused, and one that fits requires that no other has come between. So is a stop that may be a repeat, if it would clear failures.
A further test found the same of an interrupt: `a-repeated-interrupt-beside-a-failing-bucket-frees-a-poison-message`.

**Tests.** The cases `a-repeated-stop-beside-a-failing-bucket-frees-a-poison-message`, `a-stop-beside-a-failing-bucket-ends-no-parking`, `a-message-beside-a-failing-bucket-is-not-listed` and `a-failing-bucket-lifts-a-conversation-s-limit`, which are among the sole tests.

**Cost.** The size counts 64 bytes for each JSON value, so the bound is 33 times the stored bytes. By default, a conversation of over about 500 kB takes no message during an outage.
Senders that race wait for the bucket again after each loss, which is open: `senders-beside-a-failing-bucket-take-turns`.
