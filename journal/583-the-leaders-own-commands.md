# The leader's own commands were not counted against the disk

**How it showed.** By reading. Without headroom all commits are refused, so all loans run out together. Each recall rewrote a record and up to 9 KB of unread keys.

**Cause.** Only calls were rationed. Recalls, the ends of dead workers' loans, renewals and the empty entries behind a `reattach` ([441](441-a-deposed-leader-took-a-holder-back.md)) were not.

**Fix.** On full disks, `Leading::propose` reads each entry and promises whatever room its commands have not, so no source can be forgotten. It proposes an empty entry at most
once in a tick. Recalls and the ends of loans draw on a second ration, and wait when that is spent. A call that would save an overdue loan meanwhile is refused.

**Test.** `index_room::without_headroom_loans_that_end_write_nothing_until_there_is_room`.

**Cost.** On full disks, loans end late, and a read can wait 25 ms longer. A worker's death costs no attempt if its channel is lent again before its end is logged.
Acquittals are counted but do not wait, and a leader remembers at most 4,096.
