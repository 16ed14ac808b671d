# Many idle connections still made a rightful machine stop as replaced

**How it showed.** [1035](1035-an-idle-caller-hid-a-node-from-itself.md) left it. With 64 idle connections ahead of it, a marked machine's call to itself timed out.

**Cause.** With every place taken, the node waited for its oldest caller.

**Fix.** It hangs up on that caller. A node says all that it has to at once, and calls again if it is cut off.

**What lost.** To repeat a call that has timed out. Any number of tries is beaten by more connections, and with no limit a replaced machine would never stop while its successor's address drops packets.

**Cost.** A second file descriptor for each caller.

**Test.** `founding::tests::more_idle_connections_than_a_node_answers_at_once_do_not_hold_up_a_call`, with the mutant `idle-callers-fill-every-place`.

**Corrected since,** by [1121](1121-a-flood-hid-a-node-from-itself.md). A flood could still crowd the call out.
