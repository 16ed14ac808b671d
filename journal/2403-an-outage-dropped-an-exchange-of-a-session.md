# An outage dropped an exchange of a session

**How it showed.** An independent test of turns and adapters found it. After 31 s without a majority, the Claude store resumed a session without its second exchange (`an-outage-drops-an-exchange-of-a-session`).

**Cause.** A kept batch was written only ahead of its descendants. The next `query` builds on a `load`, which left it out, so it never had any.

**Fix.** A load never leaves out what the store was given. It writes the kept batches first, or fails, and it fails too if one was too large to keep. A listing writes them as well, for `continue_conversation`. The store also tries them every 2 s, since the next run may be on another server.
One that another server begins before then cannot know of the batch, and a process that ends loses it. The SDK has reported a `mirror_error` in both cases.

**Test.** `test_a_load_writes_the_batches_that_were_given_up_or_fails`, and the three that follow it.
