# A batch hid its failed lines, and stored behind them

**Found by** an independent test. A batch with a line of over 1 MiB got 207, which libraries take for success, and its stream was closed over the hole.

**Fix.** It gets 422, which no stock client repeats. A 5xx is repeated by proxies, and 409 by the stock producer. A stream's lines stop at its first failure, and all lines at one that cannot be parsed.

**The options for stopping.** One round trip for each line would not store 10,000 lines of a stream in time. The client's own pipelines would let one caller's refusal block another's request.
So a request's lines of one stream are a chain, in which each names the one before it in `previous`, and the client keeps nothing. If the shard has forgotten an outcome, the line is made again.
Chains replace the runs of one producer. And `Writer::judge` replaces the four layers of retries, so a line without a producer is now repeated after a wrong forecast, as a POST is.

**Cost.** The status is a break. **Test.** `a_stream_s_lines_stop_at_its_first_failure`.
