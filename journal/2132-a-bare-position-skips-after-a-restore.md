# A stored position skips messages after a restore (open)

**How it showed.** An independent test of restores found it, with the case `a-stored-position-skips-messages-after-a-restore`. A read skipped 2 of 5 new messages.

**Cause.** A restored channel gives out lost positions again, and a bare position does not say which of the two messages it meant.

**Fix.** None yet. Three were weighed, and none was built.

- Refusing a bare position beyond a restore, as HTTP does, would for ever refuse the positions that new sends give, and the paging of earlier client libraries.
- A new life for each restored channel would refuse the offsets that are still right, which the guarantees keep.
- A gap in `seq` at a channel's first message after a restore breaks neither. But records, stamps, runs and clients all count messages by subtracting. It is the one to try.

**Cost.** None.

**Test.** The case, which is expected to fail.
