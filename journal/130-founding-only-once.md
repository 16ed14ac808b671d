# Founding only once

## The problem

The first node of a cluster that grew from one named nobody. Emptied and cut off for half a second, it founded a second cluster
and acknowledged sends that were then lost. [An earlier entry](093-one-command-line-for-every-start.md) called that something that can't be made right, but
it breaks promise 10 with one lost disk and one partition.

`--peers` had the same flaw, further off. Once a cluster has outgrown its three founders, they can all lose their disks with no
shard losing two replicas. [Three tests](../crates/runnel/tests/processes/refounding.rs) showed a second cluster acknowledging a send: with a node that named nobody,
with one that was its own only peer, and with three founders that had been drained.

An empty disk, the same command line and silence are all that a first start has too. So no waiting can tell them apart. Something
outside the disk must differ, and only an operator can make it so.

## The options

Only the last was built.

| | Against it |
|---|---|
| Listen for longer | A partition can be longer. |
| Found only on an order, such as `runnel cluster init` | A step more for every new cluster and every script that makes one, though many never grow. |
| Every founder must have `--join` before the cluster grows | More than is needed, since founding takes all of them. And a dead one would stop growth for good. |
| The first of `--peers` must, since it alone founds | It may be the dead one. |
| Any one founder must, before any node joins | To replace a dead node of three, one of the other two would have to restart, and be vouched for, while nothing is served. |
| **Any one must, before a second node joins three or more, or a first joins fewer** | One restart in a cluster's life, which the operator may first hear of when a newcomer waits. |

With one member that is no founder, every shard still has two replicas on founders, so to empty them all is beyond the promises anyway.

## How

Nothing new is replicated or sent. Only a founder that runs with `--join` passes a request on to the control group, and a joiner asks
every member in turn. Once two members are not founders, that must have happened, so any member passes it on. The one newcomer that
needs no such founder is taken only by the control group's leader, since four that ask at once would otherwise each be the first.

A node notes in its identity that it has had `--join`, and won't start without it again. That catches the operator who gives the flag
once by hand and leaves the unit file as it was, at the next restart. It can't if that restart is also the one with an empty disk.

## What it broke

A first node's `--join` may name only itself. With a damaged identity it then put off its peers' calls for two seconds, in favour of a cluster that it had
named, and gave up after the same two. It mostly won that race, and `one_node_grows_to_three_and_can_then_be_lost` once saw it lose and stop. A node
that names no other now takes the first call. The test is unchanged.
