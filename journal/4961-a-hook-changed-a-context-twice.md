# 4961. A hook changed a context twice

**Found by** an independent test ([4777](4777-what-a-context-still-loses.md)). A hook counted three calls for two.

**Cause.** A step stores all that has changed while it ran, also by a hook beside it. Hooks run again in a replay.

**Fix.** A step names the hooks' calls that its changes include. A replay runs such a call, and undoes what it does to that step's places, between one `await` and the next.
Skipping the call would break a hook that pairs a start with an end. Subtracting its change from the step's fails where both add to one list.

**Test.** `test_a_hook_s_change_beside_a_running_tool_is_made_once`, `test_a_hook_s_change_beside_a_guardrail_is_made_once`.

**Afterwards.** This fix stayed when two others of its commit were undone ([5135](5135-three-guesses-undone.md)).
