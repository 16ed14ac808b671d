# A far caller's batch got 408

**Found by** an independent test. Over HTTP/2 and a round trip of 300 ms, a batch of 7 MB got 408. `38686322` stored it in 4 s.

**Cause and fix.** Since [4697](4697-a-streaming-body-was-no-ordinary-writer.md) a request has a window of 64 KiB, and the waits for it counted against the body's 30 s. Each window that has arrived now excuses up to 0.6 s. A larger window would multiply what 256 unread requests may buffer.

**Cost.** That batch still takes about 35 s. A slow body of 8 MiB may keep its room for 107 s over HTTP/2, and a silent one for 30 s as before.

**Tests.** `a_far_caller_s_waits_for_its_window_do_not_count`, and the case `a-far-caller-s-batch-is-too-slow-over-http2`.
