# A watcher of a closed conversation missed its parking

**How it showed.** A tester of [1185](1185-watchers-of-a-closed-conversation-spun.md) closed a conversation with an unfinished turn, which workers then parked. A watcher that took 20 ms for an event never showed `parked`, in Python or in TypeScript.

**Cause.** A watcher inspects the channel only after 2 s of silence. At the end of a closed channel it also follows again after 2 s, and that wait begins before its consumer has the event. So the follow always came first.

**Fix.** A watcher also inspects after each follow that reaches the end of a closed channel. The guide now says not to close a conversation's channel.

**Cost.** One inspect every 2 s for each watcher of a closed conversation with an unfinished turn, as for an open one.

**Tests.** `test_a_slow_watcher_of_a_closed_conversation_sees_its_parking` in Python, and "a slow watcher of a closed conversation sees its parking" in TypeScript.
The case is `a-watcher-of-a-closed-conversation-misses-its-parking`.
