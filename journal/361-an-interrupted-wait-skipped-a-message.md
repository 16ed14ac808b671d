# An interrupted wait skipped a message

**How it showed.** In `interrupted-next`, a signal's handler raised during a blocking `hold.next()`. A message was skipped 51 times of 52, and later commits covered it.

**Cause.** The client's loop had taken the message already, and the thread never returned it. The search for siblings found two more bugs.
Python's iterators were generators, which an exception ends, so after an interrupt or a timeout `tail`, `replay`, `channels` and a blocking hold
seemed to have reached their end. And a signal inside `concurrent.futures.wait` could leave a lock held that the loop needs.

**Fix.** An interrupted call is undone on the loop before any later call starts. A message or an end goes back to the front of its hold, where
a suspension still holds it back. A hold, loan or membership is let go of. The iterators are objects that outlast an exception, and a waiting thread releases its lock whatever happens.
Rust takes a message only in the poll that returns it, and TypeScript checks its signal just before it takes one, so neither had the bug.

**Tests.** `test_an_interrupted_wait…` and the four tests after it in `clients/python/tests/test_threads.py`.

**Cost.** One task for each page of `replay`, `tail` and `channels`. An exception that strikes the application's own code, once `next` has returned, is still the application's to handle.
