# 5150. The refusal of late messages is undone

**Found by** an independent test ([5120](5120-a-test-of-late-messages-and-watches.md)). The fix of [4930](4930-a-woken-server-revived-a-deleted-conversation.md) refused plain sends in three ways. In the worst, a server that blocks often could send nothing after the nodes had restarted, though nothing had been deleted.

**Cause.** A server can't know how old a request is, so that fix guessed it from its own freezes, and compared the guess with times of different leaders.

| Case | The repair that was weighed | Why it was not built |
|---|---|---|
| `a-blocking-script-s-own-deletion-refuses-its-send` | Carry a freeze's `deleted` over to the next. | It is small, but widens `a-woken-server-s-own-deletion-lets-its-late-message-in`. |
| `a-server-that-blocks-often-refuses-every-message` | Date a call from the latest freeze only. | A request that waits through two freezes then gets in, and a blocked server is still refused after a restart. |
| `a-failover-between-unequal-clocks-refuses-sends-after-a-deletion` | Give the first inspect slack too. | Any slack is a guess at the step between two leaders' times, and lets in what it covers. |

**Fix.** The mechanism is gone: `Append.not_deleted_since`, the replicas' lists of deletions and the engine's record of freezes. No released build had that field. Refusing plain sends is worse than the leak, which takes a frozen server, a repeat and a deletion together.
The fix of [4931](4931-new-fields-changed-a-fingerprint.md) stays, for `not_after` and `removes`.

**Cost.** The leak of 4930 is open again, as in `12d643ee`, and its test and cases are expected to fail. Two tests of the mechanism's own limits went with it.
A stop that is held up in the same way stays open too, as `a-woken-server-s-stop-ends-a-new-conversation-s-turn`.

**What is left to try.** Only the page knows when its message was made. It could name the life of the conversation that it has seen, which needs no clock, though a first message has none to name.

**Tests.** The three cases above, and `test_a_deleted_conversation_s_name_and_ids_are_free_at_once`.
