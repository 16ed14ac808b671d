# A trace context failed an append within its quota

**Found by** an independent test of HTTP and quotas, as `a-trace-fails-an-append-within-its-quota`.

**How it showed.** An array that took half of a quota of stored bytes got 429 with a `traceparent`, and 204 without.

**Cause.** The server left the context out only after `MESSAGE_TOO_LARGE`.

**Fix.** It does so after every refusal that counts bytes, and before it waits. Under a quota an array in parts gets no context, since the first parts' copies could use up what the last ones need.

**Cost.** A traced append that is refused anyway is tried twice.

**Test.** `quotas::a_trace_context_is_left_out_if_the_quota_has_no_room_for_it`.
