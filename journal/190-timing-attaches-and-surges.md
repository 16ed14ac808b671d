# Timing a frozen agent's attach, and a surge of resumed channels

These two choices were made by reasoning. The options that lost were not built.

## An attach whose own agent is frozen

`neighbours` freezes five agents for 20 s, and reported a longest attach of 20.1 s. Without the freeze it was 66 ms. An agent that is frozen with an
attach in flight cannot take the answer, however quickly the broker gave it.

| Option | What it would hide |
|---|---|
| Drop every attach that overlaps a freeze | A frozen agent delaying other agents' attaches, which is what the scenario is looking for. |
| Drop the frozen agent's own attaches | An attach that had already waited for seconds before the freeze, or that is never answered after it. |
| **Subtract the time for which the attach's own agent was frozen** | Only a delay of the broker that falls wholly within the freeze, which no client could see. |

We subtract. An attach whose agent is killed is not excused at all, since another agent repeats it at once. The test pauses all nodes, lets attaches wait for
3 s, and then freezes their agents for 15 s. The longest attach must include the first wait and not the second. It fails without the subtraction.

## The time until a surge has resumed

`wake_p99_ms` measures the first waiting message of each channel, at the 99th percentile. A broker that starved 1,000 of 100,000 channels, or sent one
message of five to each, would look good by it. `wake_backlog_max_ms` is the longest wait for a channel's last waiting message, and is infinite if one never comes.

The generator ends its 100,000 pauses one at a time, so a delivery can arrive before its channel's turn. Such a channel used to give no sample. Now the
delivery ends the pause, and `wakes` counts the samples, so a reader of the report can see that every channel was measured.

The surge's channels are additional to Tidewell's and get no other traffic. Taking them from the talking channels, as `neighbours` does, would have
given them more than five waiting messages, and would have lowered the rate of the other channels. They are suspended during the warm-up, because that
sends 25,000 more messages a second, which would otherwise compete with the surge for the worst window.
