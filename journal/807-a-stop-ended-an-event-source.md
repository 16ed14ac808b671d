# A stopping node made an EventSource give up

**How it showed.** The tester of [805](805-a-stop-cut-http-requests.md) found it. In `stop-ends-an-event-source`, an `EventSource` that came back over an open connection got a 503, and so would never try again. The answer also lacked its CORS headers.

**Cause.** That fix refused late requests before the router, and so before the rules for both.

**Fix.** The refusal is made where the other refusals of streams are. The console's requests are no longer refused, so one of its actions can still end without an answer.

**Test.** `a_node_that_stops_answers_the_http_request_under_way_and_refuses_later_ones` now has such a reader. It cost nothing.
