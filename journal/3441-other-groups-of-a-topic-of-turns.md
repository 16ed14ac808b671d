# Other groups of a topic of turns

A second group, such as one for billing, reads conversations as a plain topic. Three things forgot that only `default` answers turns. Building an application on the docs showed the first two.

- A skip for any group wrote a `skip` record, which failed the user's running turn. Now only a skip for `default` does.
- `pool_members` was the largest of the topic's pools, so billing's pool silenced the alert for no servers. It now has the label `group`. Counting only `default` would have left other groups without an alert.
- `due_turns` came from the census, which counts a channel if any group has it unread, suspended or parked. Counting by group would change the stored statistics and need a recount of
  every topic. So with a second group the figure comes from the walk that the metrics already make for `oldest_due_age_seconds`.

I read the other calls that name a group. A hold, a commit, a `fail`, a holder's suspension, a death and an append's effects change only that group's cursor, and readers of turns look only at `default`.
What billing has not read still counts against the topic's limits, and outlasts a trim, as in any topic.

The node's own `pool_members` had the same name as the one by topic, which OpenMetrics forbids. It is now `pool_memberships`.
