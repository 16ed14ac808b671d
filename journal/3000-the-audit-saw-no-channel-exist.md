# The audit saw no channel exist

**Found by** the audit's own plant `expire_late`, which its judge missed in three of four runs.

**Cause.** The audit reads the `.proto` files with a parser of its own, which took a nested message's fields for those of the message around it. `376ae386` nested `Doubt` in `ChannelInfo`, so field 2 became `width`, and `exists` was false in all 13,549 inspects of a record.
From then on the rule "an idle channel goes within 10 s" could not fail. The plant, which looks for a channel that is gone, took living ones with an unread message, and the rule rightly excuses those. Both guesses of [2513](2513-a-late-suspension-and-a-weak-plant.md) were wrong: they were made without looking at the planted event.

**Fix.** The parser keeps a stack of blocks, and stops at two fields with one number. A new rule, with the plant `deny_existence`, holds `exists` against the last position. With the old parser it fails at the first inspect of a living channel.
