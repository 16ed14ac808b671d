# Expiries just before a handover were not counted

**How it showed.** `a_form_ends_a_channel_on_time_in_a_quiet_shard_unless_it_is_unread` failed in a full run on a busy machine, because `deaths_total` stayed short. It did so in 2 of 24 runs on one starved core, both with handovers.

**Cause.** A leader counted expiries once a second, and its successor began from its own first tick. Those in between were counted by nobody.

**Fix.** A leader also counts as it resigns, and its successor begins as soon as it leads.

**Test.** `expiries_just_before_a_handover_are_counted`, with the mutant `channel-expiries-uncounted-at-a-handover`.

**What is left.** Expiries while a shard has no leader are still missing from this metric. To count those, an expiry would have to write to the log, which the design avoids.
