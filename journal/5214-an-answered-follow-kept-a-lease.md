# An answered follow kept a dead holder's lease

**Found by** an independent test ([4519](4519-four-bugs-that-stay-open.md)). A lease of 2 s lapsed after 33 s.

**Cause.** A follow renewed its lease for its whole wait, and no command shortens a lease.

**Fix.** It renews in steps while it waits. In the case the lease now lapses after 3.2 s. A command that takes a renewal back would have needed a new format.

**Cost.** A waiting follow takes an entry in each quarter of its span plus half a second. It no longer carries a lease through an outage that is longer than its span, as the manual has always said.
With over 1,024 follows of leases in a shard, or on full disks, a follow still renews once for its whole wait. Steps are charged to nobody, and a crowd's would make others' late.

**Test.** `a_waiting_follow_keeps_a_lease_only_until_it_is_answered`.
