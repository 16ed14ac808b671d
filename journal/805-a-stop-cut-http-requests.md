# A node that stopped left HTTP requests without an answer

**How it showed.** A tester of the operator's tools found it. In `stop-cuts-appends`, two rolling restarts left 53 to 86 appends unanswered, of which 18 to 40 had been stored. The docs say that no call fails.

**Cause.** The HTTP server took requests until the process ended, which waited only for live reads. A node that had been removed did not wait at all.

**Fix.** Once the node has stopped, the server closes its port and refuses new requests with 503. Those under way get 3 s, and go through the other nodes.
In the case, no stored append now lacks its answer. Five requests met a connection that was closing, and had no effect, as with any server that closes an idle connection.

**Test.** `a_node_that_stops_answers_the_http_request_under_way_and_refuses_later_ones`, with the mutant `http-stop-cuts-requests`.

**Cost.** A stop takes 20 ms more, and up to 3 s more beside a slow caller. To stay within the documented 20 s, handing shards over now gets 16 s instead of 20.
