# An answered follow keeps a dead holder's lease, and renewing in steps is worse

**The bug** ([4519](4519-four-bugs-that-stay-open.md)) stays open. A follow renews its lease for its whole wait, and no command shortens a lease, so one of 2 s lapsed after 33 s.

**Tried and taken back.** With renewals in steps while the follow waited, that lease lapsed after 3.2 s. But an independent test, `a-lease-lapses-while-its-follow-waits`, made one round of syncs take 4 s, and all 12 live holders lost their leases. That breaks a promise, where the bug only delays a loan.

**What would fix it** is a command that takes a renewal back, which needs a new format.
