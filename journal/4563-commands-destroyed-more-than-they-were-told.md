# Commands destroyed more than they were told

**Found by** independent tests: `a-purge-takes-another-user-s-channels`, `an-erased-prefix-takes-other-users-out-of-backups`, `an-erased-number-takes-the-feed-s-events` and `a-topic-is-deleted-without-a-yes`.

**Causes.** Any prefix was taken. The purge and the erasure each had their own idea of what a name covers, and only the purge spared the feed. `topic delete` asked only at a terminal.

**Fix.** `Names::cover` decides for both. It also judges an output by its conversation's name, since `ada/` covered the output `ada/7` of the conversation `ada`.
A prefix must end with a separator, as a token's must. `topic delete` needs a yes, and so does removing any group that has unread messages, unless the same change adds a group that keeps them.
The other commands that destroy something already name it exactly or need a flag: `channel skip`, `channel delete`, the two prunes, a salvage and a restore.

**Cost.** Scripts may need `--yes` or `--starts-with`. Removing a group without `--yes` first asks every shard for its unread channels.

**Tests.** `a_prefix_that_ends_inside_a_name_is_refused`, `no_change_of_a_topic_destroys_unread_messages_without_a_yes`, and those of `names.rs`.
