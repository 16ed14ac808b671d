# Two inspects differed

**How it showed.** Three tests of rights failed, which compare a channel before and after refused calls.

**Cause.** The Rust client passed on the `time` of [2424](2424-a-fast-server-clock-trimmed-new-turns.md). The other libraries copy only the fields that they know.

**Fix.** It leaves the time out.

**Test.** `stream_access::a_token_to_read_watches` and the two others, unchanged.
