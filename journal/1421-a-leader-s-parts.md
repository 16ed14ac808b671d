# A leader is made of parts with private state

**The problem.** `Leading` was `{&mut Leader, &mut State, Context}`, and nearly every file of `leader/` added methods to it, so each could change anything. Holds, follows, pools, sessions and reads called each other in a circle
that no import showed. A session's binding kept lists for holds, pools and pages, which those three changed from outside. Holds and follows each had their own copy of "from memory, or else from disk in the connection's turn".

| Option | Verdict |
|---|---|
| Make the fields private, and leave the logic in `Leading` | Not built. It adds getters and keeps the circle. |
| Parts that return events, as in quinn | Not built. Each delivery would go through a queue, and the order of output would change, so traces could not check the change. |
| **Parts whose methods take one `LeaderContext`, and any other part as an argument** | Chosen. The calls are the same and in the same order, and a signature says what a method touches. |

What had to move to end the circle:

- `Holds`, `Pools` and `Pages` keep their own lists by connection. Only `connections.rs` knows all that ends with a binding.
- `Holds` told follows and pools of changes. Now `watch.rs` and `answers.rs` tell each of them.
- A latecomer's admission evicted a session, which closed a connection. It now returns the session.
- `Reads` asked holds and follows whether a read was awaited. It now takes that question as a closure.
- Queries are data at the bottom, and are run at the top.

**One delivery path** has what both readers need: what may come next, the fetch, and the check of what the disk brought. I had expected to merge their waits too. But a hold lasts and has a window, while a follow is one call with a deadline,
which goes behind the log where a hold waits for the lease. One type would have been an enum of the two.

**The check** was the [traces](1310-a-shard-owns-its-state.md) of 300 seeds. In the first version 299 were the same. Reading for the cause, I found that I had merged "created, and no messages" into "nothing", which sent such a follow behind the log
if its channel's abandonment was due. Main had moved on by then, and with that mended all 300 were the same as main's.
