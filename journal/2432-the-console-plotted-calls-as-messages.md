# The console plotted calls as messages

**How it showed.** A test of the console in a real browser found it. At 50 messages a second, the plot had 4 commits.

**Cause.** Clients merge commits, and `commits_total` counts calls.

**Fix.** `committed_messages_total` counts the messages that commits pass. The plot and the dashboard use it. It costs two look-ups of a cursor for each commit.

**Test.** `metrics::one_commit_counts_every_message_that_it_passes`.
