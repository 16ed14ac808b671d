# 574. A test of the Python client awaited a `release` that was not due

**How it showed.** `test_calls_that_a_stalled_socket_never_took_are_refused` timed out once, on an overloaded machine. Its output was not kept, so this cause was found by experiment.

**Cause.** The test was wrong. The client sends `release` if it has awaited more than eight calls *at once*, and the test expected one if the socket had taken more than eight *in all*.
The socket takes between 4 and 10 of them, as the kernel's buffers grow. If the process is held up while it makes the sends, the first ones time out before the last are taken. Their outcomes have
then been dropped by the later calls' `awaited`, and no `release` is needed. With that delay put in by hand, 10 sends were taken, at most 6 were awaited at once, and the test timed out.

**Fix.** The test expects a `release` exactly if a call's `awaited` shows that one is due. It still forbids any other request, and its limits and timing are unchanged. It passes with the same delay.
