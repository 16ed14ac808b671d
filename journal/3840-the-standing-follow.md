# 3840. The standing follow

## The problem

`tail`, the watchers of turns and the HTTP feed each made a follow for every message. The loop was written four times, in Python, TypeScript, `crates/turns` and `crates/http`,
with a fifth in `runnel tail`, and Go had none. A profile of a Python relay had no hot spot: a task, an `asyncio.wait` and two protobuf messages for each token. With a hold in the
tail's place, the same relay cost 40 to 51% less.

## Options

1. **A hold without a group.** It would reuse `Delivery` and `Credit`. But a hold is named by a fencing token that is in the log, comes back by `Reattach`, and takes part in invitations and pools.
   It has no generation, no redaction and no refusal for history that has gone. Each of those would have been a special case in `holds.rs`. Not built.
2. **A follow that is not ended by its answer.** Chosen. A call with a `window` gets answers marked `stands`, until its window or its wait runs out or its channel ends.
3. **A cache of standing follows behind the one-shot call.** No host would have changed, but the hosts' loops are most of the cost. Not built.

The invariant of the second: *after each answer, both ends turn the call into the follow that would go on from that answer* (`Follow::go_on_from`). So:

- The leader decides each push by the rules that it had: the lease, expiry, trims, generations, deletion and closure. It gained one function, `stand`.
- The client has no new failover. An unanswered follow was already sent again, moved in a split and rerouted after a salvage.
- **The call is the credit.** The next call is made when the application has taken all pages. It is checked for rights and room, and audited, like any follow, at least every 30 s.
  A frozen reader costs the leader one window of pushes and then nothing. A forgotten one costs one wait.
- A node of an earlier build ignores `window`, and gives one answer. The tail then calls again, as it used to.

Three things did not follow from the invariant:

- **Redaction** was decided once for each call. A topic can come to hold turns during 30 s of pushes, so it is decided again for each. Rights need no such check, since a renewal never narrows them.
- **The deadline.** A busy tail used to have 30 s and its timeout from its last message. Counted from the call, an outage near the end of a wait would have left it only the timeout. [Journal 3975](3975-a-tail-whose-reader-is-away.md) has the remedy.
- **Cancelling.** A dropped follow used to cost one answer, and would now cost a window. `Credit.ends_follow` ends it. It rides on `Credit` because workers already route that, and earlier nodes ignore it.

The HTTP feed lost its task. The reader at the feed's head polls the tail, and the tail's waker wakes all of the feed's readers.

## Measurements

`benchmark_relay.py`, in the debug profile at opt-level 2, on eight cores of a shared host, with uvloop. CPU for each token in µs. The plain server runs at the same time as its relay.

Each cell has three runs, made in pairs with the other column's. Steal was under 0.9 cores, and mostly under 0.2.

| | Before | After |
|---|---|---|
| Python relay | 222, 238, 252 | 133, 145, 142 |
| That over plain events | 2.80, 2.74, 2.77 | 1.59, 1.76, 1.57 |
| Node relay | 129, 140, 125 | 87, 87, 80 |
| That over plain events | 2.63, 2.57, 2.60 | 1.80, 1.94, 1.89 |
| Three nodes on three cores, with 50,000 tokens a second to browsers | 58, 60, 57 | 53, 59, 55 |
| Those tokens' p99 wait, in ms | 90, 91, 78 | 56, 56, 56 |
| The same nodes at 25,000 a second | 89, 99, 82 | 87, 86, 86 |

The targets were 1.5 times in Python, 2 times in Node, and 30 µs on the nodes. Pushing alone meets only Node's. [A flush interval](3841-a-writer-s-flush-interval.md) meets all three.

**I had expected the nodes to gain a fifth, and they gained little.** They use over two of their three cores at either rate, so what pushing saves seems to go into smaller batches, and shows as a shorter wait.
A profile at 50,000 a second gave, of 52 µs: 12 to the HTTP threads' kernel time, 10 to their own code, 26 to the engine and 3 to the log. The functions of `follows` themselves had 0.5.
A write to a socket for each token, beside its replication, leaves no way to 30 µs but fewer events. The debug profile's assertions inflate the engine's share. No release build was measured.

**A cost that I had not expected:** the Python relay's median wait rose from about 2 to 5 ms, and its p99 from 8.0 to 8.8. A writer's messages wait up to 5 ms for company, and each follow probably took them along at once.
Part of the gain would then be fuller packets. I did not measure that part by itself.

## What the simulator found

Adding 32,000,000,000,000 to a seed makes clients tail what they send to. It is a separate range so that the other seeds, and the bugs that they guard, keep their courses.
Beyond the test's seeds, 1,400 from fifteen families and crossings passed, with 425,000 pushes and 594,000 pages in their histories.

Seed 32000022000001 fails the judge, though not in a tail. All round trips take 796 ms from 63.7 s on, and node 1's clock steps 3,924 ms ahead at 66.4 s. A `read` since 72.974 s then gives a message that was
acknowledged at 69.346 s. The judge allows the round trip, and the read begins early by about the one wrong clock's error. The guarantees allow only the round trip, so that is a known issue.
I did not find out whether the stamp was late or the read's start was widened.

Two tests of generations had replaced `client.follow` to falsify a tail's first answer. A tail no longer calls that, so they now get the answer from a scripted node.
