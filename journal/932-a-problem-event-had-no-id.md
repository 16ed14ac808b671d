# An EventSource could forget its offset after a `problem`

**How it showed.** A reader of the HTTP code suspected it, and a test confirmed that the event had no id. No browser was tried. A reconnect that met a 503 or 504 got a response whose only event was a `problem`.

**Cause.** By the HTML standard, each response begins with an empty last id, and every event stores that in the `EventSource`. A reader that keeps to this would next come back without `Last-Event-ID`, at the offset of its URL.
It would repeat messages, or skip some if that offset was `now`, and a holder would attach again. A `problem` after other events was harmless, because it takes their id.

**Fix.** That lone `problem` repeats the request's `Last-Event-ID`. And a response that has begun always writes its first step, which has an id, before it can end with a `problem`.

**Test.** `a_node_that_stops_answers_the_http_request_under_way_and_refuses_later_ones`, with the mutant `sse-problem-has-no-id`. No test aims at the moment between a response's head and its first step.

**Cost.** None.
