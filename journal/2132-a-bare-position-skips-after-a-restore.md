# A stored position skips messages after a restore

**How it showed.** An independent test of restores found it, with the case `a-stored-position-skips-messages-after-a-restore`. A read skipped 2 of 5 new messages.

**Cause.** A restored channel gives out lost positions again, and a bare position does not say which of the two messages it meant.

**What no broker can know.** Take a channel that was restored at 1 and has since got 2 to 6. One reader stored 4 before the restore, and another after it. Their requests are equal, and only the first must be refused.
That follows from two promises: a restored message keeps its position, and `seq` has no gaps. So a full fix gives up one of those, or refuses both readers.

| Option | Result |
|---|---|
| A new life for each restored channel | Every offset that is still right fails, and positions inside messages, on which turns rest, point nowhere. |
| A gap in `seq`, or a new life from the first new message on | Records, stamps, runs, turns and all earlier client libraries count messages by subtracting, and take another life for a deletion. |
| Refuse both readers in the broker | Earlier libraries page with bare positions, so none could replay a restored channel again. |
| Refuse both in today's libraries | Sends and deliveries give no generation, so an application could not name it. |
| **Refuse what is certainly old, and both readers where there is a way out** | Chosen. |

**Fix.** The broker refuses a bare read from beyond the end of a life that is older than the generation. That tells every reader, of any library, that returns before the channel has grown past it.
`runnel read --from` takes a bare position to be from before any restore, as HTTP does, and has `--generation`. The libraries show a page's generation, and take it.

**What is left.** A library's read from a bare position that the channel has passed again. The way on is a position that carries its generation in every answer and in its text, after which the libraries can refuse a bare one too.

**Cost.** A script that reads an older channel from a position of after the restore needs the flag.

**Test.** `restores::a_read_from_a_lost_position_is_refused_and_one_from_a_kept_or_new_position_is_not`. The case `a-library-s-bare-position-skips-messages` is expected to fail.

**Since then.** [2708](2708-a-bare-position-counts-as-an-old-one.md) has the fix.
