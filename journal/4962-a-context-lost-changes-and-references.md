# 4962. A context lost changes and references

**Found by** an independent test ([4777](4777-what-a-context-still-loses.md)), and the last two by reading.

| Fault | Fix | Test |
|---|---|---|
| An ordinary object with a lock counted as a resource. | One of the application's classes is read like a dataclass. A library's is not, since its flags describe a connection that a replay lacks. A shared one is never set, since a pool's count can be equal by chance. | `test_a_change_beside_a_resource_comes_back` |
| An object in two places came back as two. | A change has links to the other places. | `test_an_object_that_a_context_has_twice_stays_one` |
| A Pydantic AI tool that asked stored nothing. | If it has changed `deps`, the question is its step's outcome. What can't be stored is left out, since the tool runs again. | `test_a_pydantic_tool_s_change_before_it_asks_comes_back` |
| A connection that a class opens at need failed the turn. | A property or a method without arguments that tests, sets and returns it counts as a `cached_property`. | `test_a_class_may_open_its_resource_at_the_first_use` |
| A list that a tool had replaced was refilled, though it might be a shared default. | A change says which it was. | `test_a_list_that_a_step_has_replaced_is_left_as_it_was` |
| A shared cache's large change hid all of a step's others. | Only the largest members count as lost. | `test_a_shared_object_s_large_change_hides_no_other` |

The first links passed every written test, and failed 58 of 300 seeds of `test_changes_model.py`. A link's source must be reachable without another link, and an equal object in another's place is a change. 3,000 seeds now pass.

**Cost.** A fresh object that holds a resource now fails the next attempt if one step has changed both its data and its resources. Its flags come back too, even one that describes its connection, as a dataclass's did.

**Afterwards.** The first row's fix was undone, with its cost, and that fault is open again ([5135](5135-three-guesses-undone.md)). The other five stay.
The seeds passed only because a replay knew that every object was fresh. Without that, about half fail by an older fault.

## Still open

**A connection that a tool itself puts in an empty place.** Two programs have the same first attempt. In one, the next tool opens it if it is `None`. In the other, it commits if it is not.
Leaving the place empty is right for the first, and silently wrong for the second. A stand-in that fails at its use would fail the first too, in the middle of a tool. So the turn fails before any effect.

**An object from a list whose data differ in the next attempt.** That index may have the same record with a newer field, or another record. A link could edit the wrong one, and failing would refuse every choice from a catalogue whose stock moves. It stays a copy.

A key that one step removes from a dict and adds again keeps its old place in the order.
