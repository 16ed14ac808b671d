# One subject's holds outgrew a small node

**Found by** an independent test. A node of 2 GiB granted 3,672,000 holds and 896,000 follows, and then had 2,815 MiB.

**Cause.** The limits were counts that did not follow the node's memory, and a pinned record stays whatever its size.

**Fix.** Holds, follows and waiting calls are charged to their subject by their bytes. A hold or a follow is charged again when its record has been loaded or has grown, and ends if that does not fit.
Holds that return after a failover may take half as much again as new ones. The case now ends at 811,800 holds and 658 MiB.

An independent test then broke the first form twice. It charged every group's hold for the whole record, and so refused holds that fitted. Now a channel's oldest hold pays for it.
It also charged by the connection's subject, so one user's reads over HTTP had all others' refused. Now a call on a subject's behalf counts against that subject.
Plain reads over HTTP name no subject, because that field asks for redaction and their tails are shared. And any sender can make a holder's record large.
So whatever takes over 3 KiB gets only two thirds of the room, which leaves the rest to ordinary channels. One user can still use that part up for others' large records.

**Cost.** A node with under 8 GiB takes fewer holds than `--max-attachments` says, also from clients without a token. Each query takes one more lock when it begins and when it ends.

**Tests.** `holds_are_refused_at_the_memory_s_bound_and_give_it_back_when_they_end` and `inspects_follows_and_holds_of_large_records_keep_to_the_memory`, and three scripts beside them for the later finds, with the mutant `memory-holds-are-not-charged`.
