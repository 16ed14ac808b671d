# Messages left at a change of groups, within their `history`

**How it showed.** The simulator found it, in seed 13000025. A `history` of an hour was set to 320 ms, and then to 3.4 s before its stamps had been split. Two messages of 0.6 s could be read, and then went when a group was removed.
The next group started after them, and the model disagreed about a limit.

**Cause.** The late split showed that those messages had outlived the short history, but it was judged by the present one. The next change forgot the short era, and its successor took over what it would have removed.
Forgetting an era must change no record, and here it did.

**Fix.** A topic keeps the time before which messages have outlived any earlier history. A split drops such a part at once, as the operator had asked. The model has the same rule.
Keeping those messages would need all eras to be remembered, [and those piled up](602-eras-piled-up.md).

**Cost.** A topic's eras have one more field in each checkpoint.

**Test.** `a_change_of_groups_takes_no_message_that_a_late_split_has_left`, with the mutant `history-late-split-leaves-outlived-messages`. The seed passes, but other changes have since given it another story.
