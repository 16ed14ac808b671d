# A token function that hung was never asked again

**Found by** an independent test of the libraries' fixes: `a-token-function-that-hung-is-never-asked-again`.

**Cause.** In Python no second call of a plain function ran beside the first, however long that had hung.

**Fix.** A call is given up after 30 s, and another is made on a new thread. That time doubles with each call that is given up, so a day of hung calls costs 12 threads, and any slow function gets its time in the end.

**Test.** `test_a_plain_function_that_hangs_is_called_again`.

**Cost.** A function that takes over 30 s may run twice at once.
