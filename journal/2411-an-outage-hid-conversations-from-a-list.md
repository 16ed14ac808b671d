# An outage hid conversations from a list

**How it showed.** An independent test of turns and adapters found it. With the index's shard down for 20 s, 11 of 12 answered conversations were in no list (`an-outage-hides-conversations-from-a-list`).

**Cause.** The sender and the worker each tried once.

**Fix.** A worker lists in the background until it succeeds, and only then commits its output. A sweep lists the conversation of each output that it commits, and a server now sweeps at its start. So the duty outlasts the worker, unless the turn was stopped before it had an output.
Leaving the conversation unread until it is listed would have been durable too, but thousands of them would then take loans all through an outage. The cost is an append and an inspect for each turn, and a listing of all shards at each start.

**Test.** `test_a_new_server_lists_what_a_dead_one_has_answered_and_not_listed`, and the case.
