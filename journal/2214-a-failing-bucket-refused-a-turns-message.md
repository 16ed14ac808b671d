# 2214. A failing bucket refused a turn's message

**How it showed.** An independent test of cold history sent to an old conversation while the bucket answered 503, and was refused.

**Cause.** Sends, stops and replies first load the latest turns, which may be in the bucket.

**Fix.** If that load fails or takes 2 s, and the channel has cold records, a message or a stop goes in unchecked, as from a token that may only send. A reply replays only the uncommitted records, which begin with the waiting turn and are on the disks. A message is still refused if storing it unchecked could make a wrong turn: an edit, a `reject`, or an id that may have been archived.

**Tests.** The cases `a-failing-bucket-refuses-stops-and-replies`, which is among the sole tests, and `a-failing-bucket-refuses-a-turn-s-message`.

**Cost.** During an outage a conversation can pass its limit of bytes.
