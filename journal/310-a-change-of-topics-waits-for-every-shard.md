# A change of topics was answered before every shard had it

**How it showed.** Six nodes were cut three from three. In `recreated-topic-loses-sends`, deleting and creating a topic were both ok, and 56 of
120 later sends vanished when the cut ended. In `new-group-misses-messages`, 56 of 120 were reclaimed before a new group could read them.

**Cause.** The control group answered when the nodes that it could hear had the new description, or after a second. A shard on the other side
went on under the old topic. Even a node that had heard might fail before its shards had logged the change.

**Options.** A shard cannot know that its topics are old, and must take sends while the control group is down, so a lease on the topics
is out. A version in each call fails when the client is as stale as the leader. That leaves making the change wait.

**Fix.** The description has a `topics_version`. Each shard's leader logs every new one, and reports it in its beats once it is applied and its fence has
passed. When all shards have, the control group logs those topics as confirmed, so that its next leader knows too. See `leader/topics.rs`.

- Every outcome of a change waits, refusals and retries included, since `TOPIC_EXISTS` is how a retry learns of success.
- `describe` shows the confirmed topics, since scripts look before they change. It does not wait, because operators need it when a shard is down.
- A shard logs a new version even if the topics equal its own. Otherwise, after a change and its reversal, a leader that had heard of only the
  change could still apply it.
- A new name waits too. Sparing it would need a record of every name that some shard may still know.

**Tests.** The simulator's `topics::` scripts, with the mutants `topic-change-*`.

**Cost.** While any shard has no leader that the control group's leader hears directly, changes of topics end as unknown, though they take effect in the
other shards. A change takes two more commits. The description and the beat each have a new field.
