# Watching needs only `read`, and `consume` can be limited to a group

## The problem

A page that only showed an answer needed `consume`. With that token it could attach for any group, displace the agent that held the channel, and commit past
messages that nobody had handled. For the same reason, an audit service could move the agents' position. Issue 19 asks for both to be closed.

## The options

They were argued and not measured. A check is one more comparison for each grant in all of them.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What `read` allows | `read`, `inspect`, `list`, and a `follow` without a fencing token | Only `read` and `follow`. `runnel tail` and a `HEAD` both inspect, and neither call changes anything. |
| A `consume` grant without a group | It is for every group. | It is for `default`. That is the safer default, but it would take rights from every token that has been issued, and operators' tools would need a grant for each group. |
| How a grant names groups | One optional `group` | A list. A token can repeat the grant, and one name keeps the comparison of two tokens at a renewal simple. |
| Whether a reader puts off a TTL | It does, like any reader. | It does not. The Durable Streams protocol says that reads renew a TTL, and the writer chose that TTL. |

A `follow` with a fencing token looks like a read, but it renews a lease, so it needs `consume`. Over HTTP the same goes for a `GET` with a holder's offset,
even if it names no group. Each has a mutant.

A `group` that is empty or `null`, or that stands in any other kind of grant, spoils the token. Otherwise an issuer's unset variable would grant every group.
A renewal that changes the group counts as fewer rights and closes the connection, as [entry 122](122-rights-never-shrink-on-a-connection.md) requires.
