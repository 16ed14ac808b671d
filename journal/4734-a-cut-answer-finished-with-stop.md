# 4734. A cut answer finished with "stop"

**Found by** an independent test. A page's `onFinish` was told `stop` for answers that had ended with `length` and `content-filter`. Dynamic tools and the reasons of requests for approval did not reach it as the SDK gives them either.

**Cause.** The page made the reason up from the turn's status.

**Fix.** Any other reason is the answer's last part, and goes to `onFinish` and `metadata`.

**Cost.** None.

**Tests.** The programs "a cut answer", "a filtered answer" and "a dynamic tool", and the case `a-cut-off-answer-finishes-with-stop`.
