# An AG-UI request that got 409 had approved its tool

**Found by** an independent test. With `when_busy="reject"`, a request with a reply and a new message got 409, and the refund was made.

**Cause.** The reply was stored before the message was refused.

**Fix.** Once a reply is stored the response is 200, and a refusal is a `RUN_ERROR` with the code `partly_refused`.

**Test.** `test_a_request_whose_reply_is_stored_gets_no_http_error`.
