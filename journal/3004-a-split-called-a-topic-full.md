# A split called a topic full that was not

**Found by** an independent test of the core, as `a-split-calls-a-topic-full-that-is-not`. The fix in [2654](2654-a-recount-forgot-the-last-count.md) caused it.

**How it showed.** A topic at 75% of `max_topic_unread_bytes`, most of it in one channel beside 200,000 small ones, refused every send for the 10 s of the recount after a split.

**Cause.** Each half guessed that it had half of the bytes. The one with the backlog found all of it while the other still had its guess, and a full topic stays full until the recount ends.

**Fix.** That part of 2654 is undone: a half guesses its channels, but not its bytes. A refusal now rests only on bytes that are there.

**Open.** So bytes are counted short after a split again, as in `a6452b6b`. To let a half's guess go below zero would keep the sum right only until the first half ends its recount, and the gap until the second does would still make the topic full.
The halves would have to drop their guesses together, and they share no log.

**Tests.** The case, `a_split_counts_no_backlog_twice`, and the expected failure `a_backlog_counts_from_the_moment_of_a_split`.
