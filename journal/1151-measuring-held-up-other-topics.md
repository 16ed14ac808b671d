# Measuring one long channel held up other topics

**How it showed.** A tester of [1042](1042-messages-that-had-gone-still-counted.md) shortened the `history` of a channel with 3,000,000 messages, on disks that take 5 ms for a read. That measures about 200,000 messages a second.
The change of a topic with a handful of messages timed out too: `MESSAGES=3000000 LIMIT_MIB=0 READ_US=5000 reproductions/run measuring-keeps-old-messages`.

**Cause.** A pass gave up its turn only between pages, and a page's channels may have any number of messages.

**Fix.** A pass that has measured 32,768 messages in its turn pauses, if another topic has a pass to make. It keeps the split's sum so far, and puts its pinned channels back among its names, so that a waiting pass still pins nothing.
It does not yield while a page is with the disk, since only the pass that has the turn is given results.

**Cost.** While another topic of the shard has a pass, measuring waits for that one's turns, and so for two ticks or more after every 32,768 messages.
The long channel's own call still waits for all of its measuring, and its old messages stay until then. So that call can still time out.
With `MESSAGES=1500000`, the large topic's call took 7.3 s and the small one's 0.1 s, against 7.4 s and 6.5 s before. That is one run each, on a busy machine with 32 cores, and this one of the debug build.

**Test.** In `history`: `a_change_of_history_does_not_wait_until_another_topic_s_long_channel_has_been_measured`, which also checks the count, with the mutant `history-measuring-keeps-its-turn`.
