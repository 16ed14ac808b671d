# 812. A raised limit still refused

**How it showed.** A tester of the broker's calls found it, in `raised-limit-still-refuses`. After a thousandfold raise of `max_channels` or `max_topic_unread_bytes` had been answered, 16 of 20 sends were still refused.

**Cause.** A shard's log said only that a limit had been reached. That stood until the leader's next beat, and for longer while the leader had no sum of all shards.

**Fix.** The log now says which value was reached, and a send is refused only if the present limit is no higher. So a limit that is lowered goes on refusing.
When a topic's limits are removed, its leaders also withdraw what they have said, or it would count against a later limit.

Clearing the flag with each change would not do. A leader judges by its node's description, so its verdict on the old limit can follow the new one in the log.

**Test.** `topics::a_limit_that_was_reached_refuses_nothing_once_it_is_raised_or_set_anew`, with the mutants `channel-raised-limit-still-refuses` and `channel-removed-limit-stays-reached`.

**Cost.** The command `Full` and the summary have three numbers in place of three flags. If a limit is raised to a value that the topic has passed too, sends can be accepted until the next beat.
