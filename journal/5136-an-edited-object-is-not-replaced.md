# 5136. An object that a tool has edited and replaced is not replaced in a replay

**Found by** `test_changes_model.py`, after [5135](5135-three-guesses-undone.md). A tool marks a cart as paid, moves it to `order` and puts an empty one in its place. The replay has the order, and the old cart too. `12d643ee` does the same. [5360](5360-a-place-is-judged-as-its-step-found-it.md) has fixed it.

**Cause.** The digest of a replaced object is taken when the step ends, so it has the step's own edit, which a new context lacks. That fits 160 of the 163 seeds that fail.
In the other three a list does not match, probably because an earlier change of the same step has edited an object in it.

Of 1,000 seeds, 471 keep the right data through nine steps, and 5 did at `12d643ee`. Two of those five (51 and 533) now fail, and have not been looked into.

**A fix to try.** Take the digest from the step's first snapshot, and judge all of a step's places before changing any. A shared object that a step edits and then drops matches only by today's digest, so that alone would break another case.

**Tests.** `test_an_object_that_a_tool_edits_and_then_replaces_is_replaced` and `test_a_replayed_context_has_the_same_data_and_the_same_objects_twice` are expected failures.
`test_a_step_s_changes_have_all_data_and_all_links` runs the same seeds with every change taken as due, as the earlier test did by saying that nothing was shared.
