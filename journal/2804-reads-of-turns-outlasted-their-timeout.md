# Reads of turns outlasted their timeout

**How it showed.** A review of the guarantees found an exception to "every call ends by its deadline". A read, a list, a trim or a deletion had the client's timeout for each of its steps, and so could take many times that.

**Fix.** Each has one deadline, as writes have, and the exception is gone. A conversation that is too large for that is read in pages.
`open`, `watch`, `delete_all` and `reindex` stay series of calls, since a folder has no limit on its size.

The exception had named running turns and A2A tasks. Each call that they make does end by its deadline, and they then make another. A handler's `step` takes no timeout, and ending it with an error would fail the turn or repeat its tool. A stop, the loss of the loan or the handler's own cancellation ends that wait. The wait of A2A's caller is as `a6452b6b` documented it.

**Test.** `test_all_steps_of_a_call_share_its_deadline`.
