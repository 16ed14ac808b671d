# An event that ran on to message 501

**The problem.** `live_reads::readers_that_stop…` failed once on a busy machine. It asked a stream for 500 messages and got 501. Either the node had
sent something wrong, or the test expected something that is not promised.

**What we found.** The test was wrong. It takes whole events until it has 500 messages, wakes a second reader, and then takes the other 1,500. It compared
the first part with exactly 0 to 499, and so required an event to end there. But [a `data` event has one or more messages](../docs/build/http.md), and a reader
that is briefly behind gets all that fit in 64 KiB, which is three of this size. On an idle machine the reader keeps up, and each event has one.

To confirm this, we changed the writer for one experiment to send three messages at a time. The old test then failed in the same way, with messages 0 to 500 in
order and once each. The corrected test passed with the same writer.

**The options.** The node could send one message in each event, but that would cost every reader that is behind, only to suit a test. The test could drop
the surplus, but then those messages would go unchecked. We chose to let the reader continue from wherever the event ended. It must still get all 2,000 messages
in order and once each, and the test's load and limits are unchanged.
