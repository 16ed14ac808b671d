# A busy host kept the disks full

**How it showed.** With four times as many runnable threads as cores, `consuming-wedges-full-disks` and `checkpoint-outgrows-disk` still failed after
[345](345-room-is-counted-when-it-is-promised.md). The compact thread ran for 2 s and waited for 50 s, so sends came back long after the delete.

**Cause.** The threads that compact and tidy had a niceness of 10, which is a tenth of a normal thread's share. Only they give room back. The tidy thread also reports the room.

**Options.** An unprivileged thread cannot raise its priority again. A second pair of threads for full disks would wait for the locks that the first pair holds during a merge.

**Fix.** All of a node's threads have the same priority.

**Test.** `reserve::the_threads_that_make_room_have_no_lower_priority_than_the_rest`.

**Cost.** On a node with no idle core, a merge now competes with the engine as an equal, so messages can wait longer. That was not measured, and the
figures in `docs/performance.md` are from before it.
