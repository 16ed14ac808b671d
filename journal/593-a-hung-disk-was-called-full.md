# Status called a hung disk full

**How it showed.** In seed 12452117 at b01cabf, a full disk hung and then got room. Status went on saying `disk_full`, whose remedy could not help.

**Cause.** The thread that measures the room hangs with the disk, and a full disk came first among the causes. The order could not simply be changed, because writes that wait for room stall too.

**Fix.** The store counts the writes that are waiting for room, which takes no IO. A stalled disk is `disk_full` if there are any, and `slow_disk` otherwise.

**Tests.** `a_stalled_disk_is_called_full_only_if_its_writes_wait_for_room`, and one more step in `a_running_node_outlasts_a_program_that_takes_all_of_its_disk_and_then_its_reserve`.

**Cost.** A disk that is both hung and full is called full only once it works again.
