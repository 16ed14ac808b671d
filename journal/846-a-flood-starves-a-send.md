# A flood starves a send

**How it showed.** A conversation got 400 records a second, over a round trip of 10 ms. Plain and interrupting sends, in both clients, neither returned nor failed until the flood ended 4 s later.
At 5 records a second they are ok.

**Cause.** `send` requires the last position that it has read, so that racing senders cannot all pass its checks. It tries again without bound, and holds its server's lock on the conversation meanwhile.

**Fix.** None yet. To drop the condition would let racing senders pass `max_bytes`.

**Test.** `flood-starves-a-send`, which is expected to fail.
