# Five faults of the console

An operator's trial found them. All figures are from three nodes with 120 shards on a shared machine of 32 cores, at loads of 29 to 41, through Chromium. The old build is the release build of `91586223`, and the new one a `dev` build. Steal was not recorded.

**A shard was "down" for a second when a node returned.** The nodes of a survey answer at different moments, so a handover can fall between two answers. Entry 2434 held problems back by their cause. That left out the cause `Unknown`, which an election among sound nodes has, and the verdict was made from the shards' states, which nothing held back.

| Option | Verdict |
|---|---|
| Ask again within the survey, which would help `cluster status` too | Not built. Every status of a real outage would wait, and the last look can meet another shard's handover. |
| Add `Unknown` to the passing causes | Not enough. A returning node is handed shards for longer than 3 s, so the cause lasts although no shard's trouble does. |
| Time a shard's problem by its shards, and show them as being checked meanwhile | Chosen. A fault such as a node that is down is still shown at once. |

The old build raised the alarm in 1 of 12 returns, with the cause `Unknown`, and the new one in 0 of 12. That sample proves little, so the rule has a unit test. `cluster status` still takes one survey, and says to ask again.

**A search by prefix was slow on an idle cluster.** After each call a node rested for 25 times the call's length, nearly all of which is a wait for Raft. The rests exist for the sake of messages, so they now shrink with the node's traffic, and are whole from 20,000 messages a second on. That threshold is a guess, and the cost to a node below it was not measured. A credit for bursts was rejected, since an open search repeats itself and would use it up.
With three topics of 3,000 channels, three searches took 8.0, 5.9 and 6.9 s before, and 0.9 s each after.

**A suspended channel with nothing unread was listed nowhere,** since only unread channels have an index. A second index would be a stored format, for a page that is seldom open. The search has "Only suspended" instead, to which the counts link. It reads every page of the topic on those nodes whose census has a suspended channel, so a large and busy topic takes long. That was not timed.

**Bad tokens.** The form dropped every character that a header can't hold, which could leave nothing, and "Sign out" appeared only after the first picture. The form now gives a reason, and the button is there whenever a token is.

**A channel that does not exist** says so, and has no state and no "Resume". "Suspend" stays, since a name can be suspended before its first send.
