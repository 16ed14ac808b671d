# The conformance suite timed the disk

**How it showed.** On five busy cores, `compat/test` failed in two runs of two: 2 and 4 of the property tests passed
Vitest's default limit of 5 s. In a full CI run the slowest of them took 3.1 s, and their sizes are drawn at random.

**Cause.** Each makes hundreds of synced appends, one after another. None of them injects a fault or is about a time.
The suite names a limit for some of its tests, and leaves that of the others to whoever runs it.

**Fix.** The property tests' limit is 14 s. So is that of the test of pagination, which makes 102,400 assertions and
passed 5 s in one of nine runs on busy cores. All other tests keep theirs, and no assertion has changed.

**What failed.** A limit of 60 s for the file would have passed a long-poll that waits in vain for its 15 s and then
answers rightly. A second reader found 14 s for the file less strict too.
