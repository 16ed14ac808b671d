# A client follows the members

## The problem

A client that had lost every connection tried only the nodes of the shards that it used, and the servers that it was configured
with. After years all of those may be gone. And a node that is connected may be as far behind as the client, which then
never looked further.

## The options

Only the last was built.

- **Stay connected to every member.** Simple, but a command that sends one message would open 200 connections.
- **Ask the control group for the description now and then.** It puts every client on three nodes, and fails when they are down.
- **Remember every address ever seen.** It helps only if a removed node's address is used again, and dials the dead for ever.
- **Look around when lost.** With no connection, try the servers and all present members, four a second. With a shard that has not
  opened for 2 s, try one more every 2 s. An ordinary failover is over sooner, and costs nothing.

## The choice

A node is who its `Welcome` says, so any address that answers is as good as another, even one that has passed to a new node.
`last_node` tells a removed member from one that the client has yet to hear of, so only the first is dropped.

A client that is away while every address that it knows goes out of use is lost, and its calls are refused with `UNAVAILABLE`.
A name that always leads to some member, given as a server, covers that.

The rules are in [protocol.md](../docs/reference/protocol.md#when-members-change), and the cases in
[`members.rs`](../crates/client-core/tests/machine/members.rs).
