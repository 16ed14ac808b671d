# A lagging group kept a trimmed title

**How it showed.** An independent test of turns and adapters found it. A list gave the start of a trimmed message (`a-lagging-group-keeps-a-trimmed-title`).

**Cause.** It took a record for untrimmed if the broker still gave it, and the broker keeps what any group has yet to read.

**Fix.** In a topic with further groups, a list reads the end of each conversation for its title. That costs about three more calls for each.

**Test.** `test_a_title_goes_with_its_trim_although_another_group_has_yet_to_read_it`.
