# A time has come when most members' clocks have reached it

**Problem.** A leap counted "while more clocks were last heard to show it than are now heard not to", with a second rule for clocks that went back unseen (2650, 3150).
Both guessed at absent clocks. On real processes, two of three fast clocks were set right while one of those nodes was down, and 12 of 12 new streams ended five minutes early.
Two expected failures of the simulator had the same cause: three of seven nodes that returned first, and a node that heard too few of the clocks that had leapt.

| Option | Result |
|---|---|
| A third special case | Two running nodes can't tell one wrong clock from two corrected ones, so some run always ends early. |
| One offset between the log's time and the time of day | It would remove about 900 lines, but `Lead` is in stored logs, and times that are given while most clocks are wrong would be off. Not built. |
| Stop the log's time without a majority | Every lease and `ttl` would stop too. Not built. |
| **Count a silent clock as the worst, and take the majority's worst** | Nothing ends early. One slow clock beside an absent node delays times of day. |

**What the first prototype lacked.** These came from reading it.

- It sent the whole table in every heartbeat, which grows with the cluster. Now a node asks for it when it has not heard a majority for 1.5 s. Three right clocks send nothing.
- A word that was passed on counted as fresh on arrival, so a dead node could vouch for a time. Words now carry their age.
- A dead node's last word stood for 5 s against a clock that went out after it. It now stands for half a second. To drop it at once would log a lead, and count topics again, at each jump of one clock.
- Without a majority, the lag was 0. It is now unbounded, and the real lag is logged for that period once it is known. My first try kept the period in the clock, and failed its test: the read left the message out once the leap was followed. Now the leader finds it in the log, which passes ([3620](3620-breaking-the-clocks.md)).
- A node that had followed a leap ignored all peers that had not. One that followed alone and was then cut off could never have confirmed its time again, and so never have been followed. Their wall clocks now vote if they fit its bounds.
- `leapt_to` only rose, so it would have outlived a reboot with right clocks. It now belongs to one `powered_on_at`.

A turn that waited until a time of day was suspended for its delay plus the lead, which could now have been 35 years. It now looks again each minute.

`was_set_unseen`, `has_no_past` and `has_followed` are gone. The simulator's judge now excuses a late time of day, and a read that begins early, while the right clocks that are present are no majority. It excuses nothing early.

**The row about 0.8 s was the judge's fault.** It compared an entry's time with the true time, but a `ttl` counts from that time plus the entry's `Doubt`. In seed 16610008 they are 806 and 5 ms behind.
It now checks the time from which spans count, with the same limit. For an entry without doubt, that is the same check as before.
