# 5360. An edited object was not replaced, since its place was judged too late

**Found by** `test_changes_model.py` ([5136](5136-an-edited-object-is-not-replaced.md)).

**Cause.** A replay makes a change where it finds the value that the step found. Both sides of that comparison were taken at the wrong moment: the stored digest after the step's edits, and the replay's after the step's earlier changes.

**Fix.** The digest comes from the step's first snapshot, and a replay judges all of a step's places before it changes any.
A shared or saved object has the step's edits when it comes again, so the digest of a dropped object at the step's end counts too.
That one keeps its name and form. The first version changed them, and an independent test showed that a turn which waited through the upgrade then lost its changes. It also told one date in two places from two equal ones, which a stored value does not.

**Tests.** `test_an_object_that_a_tool_edits_and_then_replaces_is_replaced` and `test_a_shared_object_that_a_step_has_edited_and_dropped_is_dropped`.
163 of the model's 300 seeds failed. Now 2,000 pass, so its variant that took every change as due is gone.
