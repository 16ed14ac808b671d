# A writer went on across a salvage

**Found by** an independent test. A writer stored "You should ", "not " and "pay.", a salvage undid the second, and its `flush` was ok.

**Cause and fix.** A forgotten session ended holds and calls in flight, but no writer. Now a writer that has stored something fails as unknown then, before it sends more.

**Cost.** The client cannot tell a salvage from having been away for so long that it was forgotten, so a writer fails then too. **Test.** `a_writer_that_has_stored_something_sends_no_more_to_a_shard_that_has_forgotten_the_client`.
