# The clients count queued calls apart from calls in flight

## The problem

The clients hide failovers, reconnects and overloads, so an application that saw a slow send could not tell whether the broker or its own client had held it up.

## What to count

Each client already counted its unanswered calls, to bound them. That one number would not answer the question, because it rises in both cases. So `stats` splits it
into the calls that a leader has been given, and those that still wait in the client.

| Option | Cost |
|---|---|
| Keep both numbers up to date | Every move of a call must adjust them: a write, an answer, a timeout, a throttle, and a closed session, which moves all of its calls at once. A missed one would drift for ever. |
| Count the calls in flight when asked | It walks the unanswered calls, of which there are at most 262,144 by default. A message's path gains only the check that counts a retry. |

We count when asked. Just after a shard is reopened, a call that is about to be written again already counts as in flight.

We left out latency histograms and an exporter. An application can time its own calls, and four plain numbers fit any metrics library without a new dependency.
