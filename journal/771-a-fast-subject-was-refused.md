# 771. A fast subject was refused on a disk that got no fuller

**How it showed.** The reviewer who fixed [660](660-the-share-refused-a-steady-load.md) left it as a failing test. A subject that wrote more than eight times the room above the margin in one minute got `DISK_FULL`,
however much of that had been reclaimed.

**Cause.** A count was cut to what the disk had lost only at the end of each minute.

**Fix.** Before a subject is refused, its count for the minute under way is cut too. The limit is what the disk has lost since its best in that minute, and what has just been admitted and may not be written yet.
Counting from the start of the minute instead would let a filler take all the room that a delete had just given back.

**Tests.** `shares::a_fast_subject_is_not_refused_on_a_well_filled_disk_that_gets_no_fuller` among the hostile tests, with the mutant `bounds-the-minute-under-way-counts-in-full`.
`a_subject_that_fills_room_which_has_just_come_back_is_refused_in_time` guards the other side.

**Cost.** None was found. Data that is waiting to be reclaimed still counts, since it does take the room.
