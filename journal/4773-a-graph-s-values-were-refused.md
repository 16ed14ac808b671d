# A graph's values that had worked were refused

**Found by** an independent test. A dataclass whose `__post_init__` set a logger failed its turn, and so did a private attribute with a lock, and any zoned time in the hour that is repeated in autumn.

**Cause.** Attributes that are no fields had to be storable. Python finds a time in that hour unequal to every time of another zone, so the check of its stored form failed.

**Fix.** Such an attribute is left out, and reading it raises. A time is not compared.

**Cost.** LangGraph alone would make the attribute again, by calling the constructor. Such attributes are encoded twice.

**Test.** `test_a_resource_that_is_no_field_is_left_out`, `test_a_time_in_the_hour_in_which_clocks_change_is_stored`.
