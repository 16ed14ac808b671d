# Go took an abandoned channel for a finished one

**Found by** an independent test of the client libraries, as `go-takes-an-abandoned-channel-for-whole`.

**How it showed.** `Next` and `Inspect` gave the same for an answer that was cut off as for a whole one. So did `runnel consume`.

**Cause.** `channelFrom` dropped the form's `abandoned`, and `consume` never asked.

**Fix.** `ChannelInfo.Abandoned` has it. At a channel's end `consume` inspects it, and prints the note that `tail` does.

**Tests.** `TestAnAbandonedChannelDiffersFromAFinishedOne` and `closure::consume_says_whether_its_channel_was_abandoned`.
