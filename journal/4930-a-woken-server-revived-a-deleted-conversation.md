# 4930. A woken server revived a deleted conversation

**This fix has been [undone](5150-the-refusal-of-late-messages-is-undone.md),** and the bug is open.

**Found by** an independent test, as `a-woken-server-revives-a-deleted-conversation`. A page repeated its message at another server, was answered, and its user deleted the conversation. The frozen server then stored its copy, and the tools ran again.

**Cause.** Only the conversation has the ids that tell a repeat, and "there is no such conversation" holds again after its deletion. The copy can be held up in two places: behind the call, as in a socket to a node, or before it, as a request that the server has yet to read.

| Option | Verdict |
|---|---|
| Put no call on the wire after its deadline | Not built. The case's call is made after the freeze, and a page repeats long before a deadline. |
| `not_after` on the append, as on a standby | Not built. It would have to be under a page's 5 s, so every slow failover would refuse first messages. |
| A tombstone with the deleted ids | Not built. A program that uses an id again after a deletion would lose that message unseen. No condition spans two channels, and a user's token could not read it. |
| Routes drop a request whose caller has hung up | Not built. Many proxies pass no hang-up on, and each router and adapter would need it. |
| **The append says how old its message can be, and the leader knows its latest deletions** | Chosen. It is in the shared engine, stores nothing, and its only mistake is a refusal that a repeat gets past. |

**The invariant.** A message whose id is its caller's is stored only if its conversation has not been deleted since the call was made. For 4 s after a freeze of 4 s or more, a call counts as made when the freeze began.

The time comes from the send's first inspect, and errs late by that inspect's delay, which is under about a second unless two in a row are slow. So a deletion that came before the call is not held against it. Each replica keeps hashes of its last 1,024 deletions in memory. A leader that has started later, or has forgotten, refuses what is over 5 s old.
The refusal is held back until the 4 s have passed, so the first repeat gets in.

**What failed.** At first the leader dated a deletion by the channel's end, and the sender excused one that it saw closed. A send from memory finishes such a deletion without an inspect, so five tests of the feed were refused. A deletion now dates from its point of no return.
A script that blocks, deletes and then sends would have been refused too, so a client's own deletion ends its doubt about that name.
The first form of the new tests deleted within milliseconds of a call that had made no inspect, which is inside that error. One of 22 runs failed, and its output was not kept. Those tests now wait, as a page does.

**Costs.** A send with its own id that races a deletion can be refused with `OVERLOADED`, where it began a new conversation. So can one from a process that was blocked or suspended while another deleted the conversation, or while its shard was split, moved or restarted. It waits up to 4 s for that answer.
A first message with its own id takes one inspect more if the client had already seen the empty conversation.

**What it does not cover.** A request that is held up outside a frozen process, as in a proxy, is a new call, and nothing tells it from one. So is one whose `authorize` takes over 4 s, or that is the first use of a client. A token that may only send learns no time, and a leader of `38686322` ignores the field.

**Tests.** The case, `test_a_woken_server_s_message_revives_no_deleted_conversation` and the two behind it, and `a_deletion_that_has_been_forgotten_is_never_denied`.
