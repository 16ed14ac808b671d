# Steps, waits, parts and tokens

## The problem

An agent was built on `4c8de10f` as a new user would. SIGTERM restarted every running answer, and an approved refund ran twice. A turn could wait for a person only by polling, and 600 postponements stored 2.5 MB.
Typed events had to be lines of JSON in the text, and AG-UI's failed the turn at token 7,097. A token cost a Python server 360 µs, where plain server-sent events cost 54.

## Deploys and steps

Draining is the default, because a deploy that repeats tools is wrong whether or not its operator has read about an option. In Python, cancelling `serve` still hands over at once, as asyncio expects.
uvicorn ends the lifespan only after its connections, so `router` also chains a handler for SIGTERM. Otherwise it would take new turns for as long as that wait lasts.

A step is a record by the loan's producer, so the fence that guards `end` guards it too. Before the function runs, the worker awaits an `extend`. That costs a round trip, and keeps a server that has woken from a freeze from beginning a step.
A name that is used twice raises. Numbering repeats automatically would depend on the order of concurrent calls, and returning the first result would be a silently wrong answer in a loop.

## Waits

The trial proposed `raise Wait(state)`. `await turn.wait(name)` was chosen instead, because it composes with steps and lets a turn ask several questions.
It ends the attempt by cancellation, since agent frameworks catch a tool's exceptions. It first lets the other running steps finish, or an approval beside a parallel tool would run that tool twice.
A timeout needs no record: a `start` on a waiting turn means it. A late reply is judged by its record's time, so an approval cannot count after its deadline just because no server was running.

## Parts

One rule merges chunks: neighbours with a `text` and otherwise equal fields. A fixed set of types would have tied Runnel to one framework's.
A large answer goes ahead of its `end` in `piece` records, and `keeps` lets a record hold only what is new, which also ends the quadratic cost of postponements.
Times are the turn's, and not each part's, so that `parts` equals what was yielded and can be given back to a model.

## Tokens

A token needs the model's own wake-up, one JSON escape and a share of one write to the reader. Plain server-sent events pay the first two and a whole write, so they are about the floor for unmerged tokens.

- A chunk waits in the host's batch, and causes no exchange unless the core has said that the attempt is idle.
- After a chunk has been stored, the next ones wait for a tick that all of a client's attempts share. So a tick is one frame to each node, whatever the number of answers.
- The core gives finished server-sent events. The host parses no follow and encodes no event.

`benchmark_costs.py` ran alternately with the libraries of `aa363ec6` and `d9cacf02`, three times each, on an AMD EPYC with no stolen CPU. Both used the later broker.
Each measurement had four cores for its three nodes, its server and its load. These are the ranges of the server's CPU for a token, at 50 tokens a second:

| | Python | TypeScript |
|---|---|---|
| Plain server-sent events | 86 to 103 µs | 80 to 100 µs |
| Turns before | 392 to 412 µs | 336 to 393 µs |
| In the core, with no merging | 160 to 200 µs | 184 to 218 µs |
| Merged for 50 ms | 97 to 102 µs | 110 to 124 µs |
| **Merged for 100 ms** | **79 to 83 µs** | **114 to 117 µs** |

The first default was 50 ms, on the guess that the core would leave little else. It missed the goal of 100 µs in two runs of three.
A profile at 50 ms had 58% in the interpreter, 16% in the kernel and 16% in the core, so fewer writes were the gain left. The price is that a token other than the first waits up to 100 ms.

An answer of 100,000 chunks of text takes 0.49 to 0.58 s from its message to its end in Python, and 0.37 to 0.50 s in TypeScript.

## Under faults

In one run of 70 s, 40 conversations made 2,243 turns, each with two steps and a wait, while old turns were trimmed. Servers got SIGTERM eight times, SIGKILL twice and a freeze of 5 s four times, and a broker was killed.
Every answer was right. Five of 4,486 steps ran twice, each of them once on a server that was killed or frozen during the run.
