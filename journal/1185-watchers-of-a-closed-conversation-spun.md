# Watchers of a closed conversation looped without waiting

**How it showed.** A tester of the clients found it by reading. After a conversation's channel was closed, a watcher gave 172 heartbeats in half a second in Python, and 42 in TypeScript. Each was a call to the broker.

**Cause.** A follow at the end of a closed channel is answered at once, and the watcher made the next one at once. Turns never closes that channel, but anybody who may send to it can.

**Fix.** At the end of a closed channel, a watcher waits for one heartbeat interval before it follows again. It does not end, since the conversation may be deleted and begin anew.

**Cost.** The deletion of a closed conversation is seen up to 2 s late.

**Tests.** `test_a_watcher_of_a_closed_conversation_waits_and_sees_its_deletion` in Python, and "a watcher of a closed conversation waits, and sees its deletion" in TypeScript.
