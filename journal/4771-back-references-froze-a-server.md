# A context with back-references froze its server

**Found by** an independent test. With five orders and five products that referred to each other, one tool's call took 5 s of CPU. With six of each, the turn had not ended after two minutes.

**Cause.** Watching the context walked every path through it.

**Fix.** A snapshot and a fingerprint read each object once.

**Cost.** A change to an object that the context has in over eight places is stored for the nearest eight.

**Test.** `test_objects_that_refer_to_each_other_are_not_read_by_every_path`, `test_a_change_comes_back_beside_a_reference_to_its_owner`.
