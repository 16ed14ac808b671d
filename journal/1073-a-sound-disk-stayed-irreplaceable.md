# A sound disk that had crashed as it grew could never be repaired on a tight disk

**How it showed.** A tester of the fix in journal 1032 found it, in `crash-in-growth-blocks-a-repair`. A single node was killed as it admitted the second, and so marked its folder `irreplaceable` at its next start.
Much later its index was damaged. What it set aside got the mark and was never deleted, so half of its replicas stayed without room.

**Cause.** Nothing took the mark back when the witnesses had found the disk sound.

**Fix.** The node deletes the folder's mark once it serves and its own control log has other voters. Marks in `set-aside/` stay.

**Cost.** One idle thread while a folder has the mark.

**Test.** `disasters::a_sound_disk_that_crashed_as_it_grew_does_not_stay_irreplaceable`, with the mutant `sound-disk-stays-irreplaceable`.
