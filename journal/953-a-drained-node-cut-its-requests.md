# A drained node cut its HTTP requests when all nodes stopped

**How it showed.** A tester of [947](947-nodes-that-stopped-together-counted-on-each-other.md) stopped all nodes at once. One had no replicas, and closed a connection without answering its append, in `stop-of-all-forgets-an-empty-node`.

**Cause.** A node ended its requests first only if one of its own shards needed it. Without shards it left them for later, and its peers did not wait.

**Fix.** A node that votes in no shard ends its requests first if it hears any peer that is stopping. Such a node beats only once a second, so both sides now allow for that. A first version did not, and its test failed about once in twenty runs.

**Cost.** If such a node stops at the same time as one other, its load balancer gets no notice. A peer that dies with requests under way holds up a stop for one more second.

**Test.** `stopping::a_drained_node_that_stops_with_all_others_answers_its_http_request_under_way`, with the mutant `http-drained-node-leaves-early`.
