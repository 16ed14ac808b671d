# An empty node forgot that it had been called

**How it showed.** `an-emptied-node-that-is-removed-at-once-joins-again` failed now and then in CI, and in 7 of 18 runs on a loaded machine.

**Cause.** A node that looks for its cluster prefers those that it names, and for 2 s threw away the descriptions of members that called it. A dial times out after 1.9 s. If the removal had ended by then, nobody called again, and the first description that the node took had no member at its address. So it never got to the check of [2706](2706-a-removal-names-its-process-and-its-time.md).

**Fix.** It keeps the last such description that has its address. It takes that after the 2 s, or as soon as a named node turns out to be of the same cluster. The time of the removal then decides as before.

To have the removal record the address lost. Every new node at a removed one's address would then depend on a comparison of clocks.
An empty node with `--join` that no member has ever reached is still a new node.

**Test.** The case.

**Open.** An independent test of this fix found `a-slow-new-node-is-stopped-as-removed`, which is expected to fail. A member that has missed the removal calls a new node, and fails before it has outvoted that node's slow clock. The removal then seems later than the node's start. The fix stays, since that takes three faults and harms no data.
