# Appends are rows too

## The problem

HTTP's streams and turns' chunks are appends, and those had their channel's name once in their head and again in each message. With a name of 40 bytes, one token's append had 82 bytes of names in each log.

## The choice

`AppendRow` is a row's head, followed by an append whose channel is empty and whose messages are nameless. That saves 74 bytes for one message with such a name, and 36 for each further one. These are counted from the encoding.
It is applied by the same `apply_append`, which counts each message at its size with the name.

| Not a row | Why |
|---|---|
| An append with effects | It may need the name to clear verdicts, and no stream consists of those. |
| One without messages, or unpaid | It is a heartbeat, a close or a refusal, and should bind no handle. |
| One that might be too large with its names | Whether it is refused must not depend on a handle. |

A shorter form that leaves the repeated terms to the handle was not built. The terms would become state that a leader must know before it is applied, and the links between zones already leave them out.

Appends do not use open records. A topic without groups changes its stats with every message, and a producer's table may grow.

The property test of rows now has appends with producers, closes and abandonments. The simulator's model gives each such row its name back, and replays it as a plain append.
