# An AG-UI run ends at a long back-off

**Problem.** Since [a death never parks](3440-a-death-never-parks.md), a poison turn is `postponed` for minutes and then hours. AG-UI has no event for that, so its page showed a running answer for as long, and so did the next message's.

| Option | Result |
|---|---|
| End at any `postponed` | A rate limit's `Postpone` would become an error, and so would an innocent turn's back-off of up to 32 s. |
| End when `until` is far off | The same for a long `Postpone`, and it trusts the server's clock. |
| Fail the turn | A reader would decide for all others, and an operator could no longer resume it. |
| **End the run if the channel backs off for over a minute** | It costs one `inspect` when a turn becomes `postponed`. With the defaults, the first such back-off is of 2 to 9 minutes. |

Only the last was built. The turn stays, so running the agent again attaches to its answer. A run that is queued behind it ends in the same way.
