# A change of `history` during a pass left a split unmeasured

**How it showed.** A tester of [1044](1044-changes-of-history-wait-for-the-last.md) found this regression before it was released. After two changes half a second apart, a channel that held 41 kB refused sends under every limit up to 75 kB.
`a-second-split-is-not-measured` shows that.

**Cause.** A pass meets a busy channel twice, and may now split it at an earlier message the second time. The measuring began after the pass's last split, so it found nothing.

**Fix.** The last split counts only if it is before the new one.

**Test.** `a_split_for_a_change_that_comes_during_a_pass_is_measured`, with the mutant `history-second-split-is-not-measured`.
Its last send comes just before the first change, so that the channel is unsaved and the pass meets it twice. With a pause there, the mutant survived.
