# An outage left a queued message unlisted

**How it showed.** An independent test of these fixes found it. A message behind a waiting turn did not move its conversation up (`an-outage-leaves-a-queued-message-unlisted`).

**Cause.** [2411](2411-an-outage-hid-conversations-from-a-list.md) left a failed entry to the worker, which comes only with the reply.

**Fix.** The sender of such a message goes on trying in the background. If it ends first, the worker still does it.

**Test.** The case.
