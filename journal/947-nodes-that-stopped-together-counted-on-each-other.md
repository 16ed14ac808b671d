# Nodes that stopped together counted on each other

**How it showed.** The attack of [855](855-an-attack-on-stops-under-http-load.md) found it. When all three nodes got SIGTERM at once, some HTTP appends were stored and never answered. `stop-of-all-cuts-appends` shows that.

**Cause.** A node lets its last requests end through the others, unless it [is needed](852-a-needed-node-cut-http-requests.md). Each counted the others as serving, so all three stopped first.
Callers over HTTP/2 also got no GOAWAY, so they could not tell which of their last requests had been taken.

**Fix.** Beats say that a node is stopping, and its peers then no longer count on it. So each closes its HTTP server and ends its requests while all still run.
Beats also say that a node still has requests. A peer that is needed stays for those, because a slow request can outlast the second for which it would linger. A server that closes sends GOAWAY.

Always closing the HTTP server first would have been simpler. But a load balancer then has no time to notice an ordinary restart, and a slow request would still lose its majority.

**Tests.** `stopping::nodes_that_all_stop_at_once_answer_the_http_request_under_way`, with the mutants `http-stopping-peers-count` and `http-stopping-peers-leave-early`,
and `a_server_that_closes_tells_its_callers_to_go_away_and_keeps_the_answers_under_way`, with `http-no-goaway`.

**Cost.** Beats have two more fields, and a node that ignores them does as before. A node can stay up to 3 s longer for a peer, within the same 20 s.
A node that has already handed over and left its cluster cannot ask others to stay, so stopping those just then is still like a failure of the majority.
