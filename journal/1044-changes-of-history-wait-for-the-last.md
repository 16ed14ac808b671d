# Changes of `history` wait for the last of them

**How it showed.** A tester of the recent fixes changed a topic's `history` once a second for 20 s, with 100,000 channels. The first call was answered after 21 s. Other topics did not wait.

**Cause.** Each change begins the pass through the topic's channels anew, and [a call is answered only when no shard has a pass to make](920-a-shorter-history-was-answered-early.md).
So the bound of two rounds in [955](955-the-first-shards-took-every-turn.md) does not hold for this setting.

**Not fixed,** and not yet tried. A call whose `history` has been replaced could be answered at once, but old messages might then be read after its answer. Letting each pass end would need a count of passes in the beats.

**Test.** `changes-of-history-wait-for-the-last` is expected to fail.
