# Turns in any language

## The problem

Only Python and TypeScript could answer turns. A port needs the native protocol and a pool, and a stop that Go posted to a node was easy to get wrong.

## Where it runs

| Option | Verdict |
|---|---|
| Inside the nodes, as a webhook | Not built. Brokers would dial applications, hold transcripts in memory, and restart answers at each of their own deploys. |
| A fourth host of the bridge | Not built. It would repeat the sockets, TLS and tokens that the Rust client has. |
| **A command that runs the engine beside the Rust client's machine** | Chosen. A client without turns pays one test of an `Option` for each output. |

The engine needed two additions. The note `Died` fails the loan, so a message that kills its handler is parked as one that kills a library's server is. A second wait under an answered name is refused, which the libraries had checked themselves.
The routes are written a third time, but only pass fields on.

## What a handler speaks

Lines of JSON were chosen over server-sent events, because every standard library's encoder writes them. The last line is required: a server that speaks HTTP/1.0, as Python's `http.server` does, ends a response in the same way when it is killed.

A step needs an answer, since its caller must know that it still has the turn, and that the result is stored.

| Option | Verdict |
|---|---|
| A line with no answer | Not built. A handler that had been taken over would begin its next side effect. |
| Answers in the request's body | Not built. Many servers and proxies do not read and write at once. |
| A step ends the response, and the handler is called again | Not built. It posts the history once for each step, and restarts the answer each time. |
| **A POST back to a secret URL** | Chosen. It costs a flag where the handler is on another machine. |

An unreachable handler postpones the turn and counts as no failure, or an outage would park every conversation. Connections are not kept, since one that the handler had just closed would pass for its death.
`--authorize` needs a 204, because the example's own handler, like many, answers every path.

`--history` is 100 by default. [The libraries](1761-conversations-of-any-length.md) give all of it only because their handlers have always had that.

## Results

With 30 answers of 150 tokens at 50 a second, each with one reader, the command took 47 and 49 µs of CPU for a token. One answer of 100,000 tokens at full speed took 3 µs each.
That was a development build on two cores of a busy machine, and leaves out the handler's own CPU.

In one run of about 50 s, 30 conversations made 1,019 approved refunds through two of these servers and the example's handler. One broker was killed, and then a second for 14 s.
One server was frozen for 7 s and later drained, and the other was killed. Every answer was right, and no refund ran twice.
