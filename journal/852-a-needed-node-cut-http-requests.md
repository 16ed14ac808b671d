# A single node that stopped left HTTP requests without an answer

**How it showed.** The attack of [823](823-an-attack-on-paused-reads-and-stops.md) found it. Six stops of a single node under load took 3 s each, and left 6 stored appends unanswered.

**Cause.** [805](805-a-stop-cut-http-requests.md) lets the requests under way end through the other nodes, after this one has stopped. A single node has no others, and one of two has no majority left.

**Fix.** If some shard has no majority without the node, its HTTP server closes first, and the node goes on until those requests have ended. The 3 s that they get are counted once, so a stop's limit is unchanged.

**Test.** `stopping::a_node_without_which_nothing_serves_answers_the_http_request_under_way_before_it_stops`, with the mutant `http-needed-node-stops-first`.

**Cost.** Such a node closes its HTTP port at once, so `/readyz` refuses the connection where it gave 503.
