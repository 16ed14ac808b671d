# What the TypeScript client spends its time on

## The problem

One process must hold 4,000 conversations at 200 messages a second on 15% of a core: 750 µs a message. I expected Protocol Buffers
in JavaScript to be the cost, and `bigint` to be a large part of that. All figures are CPU time on a machine that was busy with other work.

## The generator

| | Encoding a send and a commit, decoding two answers and a delivery, µs, three runs |
|---|---|
| `protoc-gen-es`, which interprets a schema | 16.2, 11.5, 10.8 |
| `ts-proto`, which writes code for each message | 9.7, 3.9, 8.5 |

Both use the same runtime package, and both come from npm with `buf`, so neither needs `protoc`. `ts-proto` is faster, and its plain
objects let the compiler check a `switch` over events. The other was only generated and timed, never built into the client.

All 64-bit fields are `bigint`. As `number`, the decoder would throw on a cluster's id and on `NEVER`. Positions, tokens and times
become numbers where they reach the application, and never becomes `Infinity`.

## The guess was wrong

The first run took 14.0%, or 698 µs a message, and at full speed a message took 51 µs. So at 200 a second the work itself is under
a tenth of the cost. The profile is flat, with writing to sockets on top. The process wakes three times for each message, presumably to cold caches;
a loop that only keeps the benchmark's pace takes 1.7%.

| Reading sockets | Two pairs of runs, side by side |
|---|---|
| As streams (`35be3b2`) | 13.4%, 12.3% |
| With `onread`, into one buffer | 13.0%, 11.6% |

The second is kept: a small gain, and at full speed none. Fewer wake-ups would need sends to wait for each other, which
spends the wait that matters most on a target that is met. Later runs took 9 to 11%, and the machine's load probably explains more of that
than the change does.
