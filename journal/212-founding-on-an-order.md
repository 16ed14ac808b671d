# Founding a cluster on an operator's order

## The problem

[Entry 130](130-founding-only-once.md) kept emptied founders from founding a second cluster by holding back growth until one founder had been
restarted with `--join`. So adding nodes took a restart of another node, and an edit of its command line that had to stay for good. On
Kubernetes it took a second rollout, which a waiting new pod could itself hold up.

That entry rejected `runnel cluster init` as a step too many. I now think that one step at the founding is cheaper than a restart at the
moment when a cluster is short of capacity.

## The options

An empty disk, the same command line and silence are all that a first start has too. So a node that founds by itself will also found again,
and only an order that is not repeated can tell the two apart. Only the last option was built.

| Option | What speaks against it |
|---|---|
| Keep most of the control group on the founders until one has `--join` | Emptying them all would then be outside the promises, but they would still found a second cluster while the first one serves. |
| `--peers` waits for the order too | It breaks every existing command line and script. It would also not remove the rule of entry 130, because a single node must stay one command, and so must still be restarted before it grows. |
| **Nodes with `--join` wait for the order. `--peers` and a single node still found by themselves, under the old rule.** | There are two ways to found, and `--peers` keeps its restart. The documents, the deployment files and `runnel dev` use only the new way. |

## How it works

No node gained a way to found. A node with `--join` already took a description from any member that called it, so the
[command](../crates/node/src/init.rs) greets the founders as a node would, writes the description of their present disks, and hands it to one of them.
That is why it needs a node's certificate, and not a token. It also lets the command say exactly what is wrong, which a node could only log.

- **It follows each node's `--join`, and every node named must answer and be empty.** An operator who runs it against one emptied member of a
  cluster that is out of reach is refused.
- **It hands the description only to the founder with the lowest address.** Of several commands at once, exactly one succeeds.
- **A cluster that exists is a refusal, and not a success.** A command that is safe to repeat would end up in start-up scripts, and be
  repeated on the day that the disks are empty.

Admission needed no change, since a founder with `--join` already passed every request on.
