# Ordinary contexts and results failed their turns

**Found by** an independent test. A turn failed after its approval if a tool had used a `cached_property` with a connection, a deque or a new `Counter`. A result nested 70 deep failed it at once, and a time came back without its zone.

**Cause.** Those changes counted as lost, and a value's tree was twice as deep as the value.

**Fix.** Deques, counters, ordered dicts and zones are stored. A cached property that can't be stored is made again. A value that is too deep counts as one that can't be stored.

**Cost.** A deque that turns share is now set back as a list is ([4777](4777-what-a-context-still-loses.md)).

**Test.** `test_a_value_comes_back_equal`, `test_a_cached_property_is_no_change`, `test_a_time_keeps_its_zone`, `test_a_value_that_is_too_deep_for_a_step_is_not_stored`.
