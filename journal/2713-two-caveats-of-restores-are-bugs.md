# Two caveats of restores are bugs (open)

A review of the documents found both. Each now has a case that is expected to fail, and no fix has been built.

**`many-leaders-undo-a-deletion`.** A shard remembers when its last 32 terms began (2138). After more, a backup can't show that it descends from one of folders, so the newest channels count as lost and not as deleted. `cluster erase` names that backup.
A longer list only moves the limit, and every checkpoint writes it. A full fix stores every term's start outside the summary, and sends those with each copy of the shard.

**`a-stored-position-meets-an-append-s-condition`.** A library's `expected_last` from before a restore is met by the new message at that position. The broker has `expected_generation`, and HTTP uses it.
The rule of 2708 would refuse every conditional append to a restored channel until the libraries' appends take and give a generation, and turns and the adapters pass it.

**A second reader** found no small fix for either, and has built none.
To refuse a bare `expected_last` is possible, but today's answer is `WRONG_POSITION`, which tells a program to read and try again. After a restore that loop would never end, so the refusal needs a code of its own, and positions from `inspect` and `append` must bring their generation.
To record only the terms that begin with a restart of all nodes would spare clusters that merely fail over, but not a single node, which the case has.
